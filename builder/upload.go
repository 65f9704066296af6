package builder

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"

	"github.com/tollgate-relay/tollgate/internal/ingest/stream"
	"github.com/tollgate-relay/tollgate/internal/payload/delta"
)

const (
	// maxRequests is far above the one bid and the slot's blobs that a relay asks for at a time.
	maxRequests = 256
	// maxRemembered bounds the names of sent pieces. Forgetting costs a resend.
	maxRemembered = 1 << 18
)

var errAnswered = errors.New("the bid has been answered")

// producer returns a bid's pieces, given the name of its slot's fork.
type producer func(fork string) ([]Piece, error)

// offer is a bid or a blob that awaits its answer.
type offer struct {
	id       uint64
	slot     Slot
	isBid    bool
	produce  producer
	answered func(Answer, error)
	pieces   []Piece // set and read by the uploader alone
	// shared are blobs that the relay has from other builders.
	shared atomic.Pointer[map[stream.ShortName]bool]

	produceOnce sync.Once
	produced    []Piece
	unproduced  error

	mu       sync.Mutex
	finished bool
	failure  error // why the payload could not be produced
}

// payload produces only once, though the relay may ask for the bid's root and then for its upload.
func (o *offer) payload(fork string) ([]Piece, error) {
	o.produceOnce.Do(func() { o.produced, o.unproduced = o.produce(fork) })
	return o.produced, o.unproduced
}

// finish reports the outcome. If the payload could not be produced, that error
// says more than the relay's complaint about the aborted upload.
func (o *offer) finish(answer Answer, err error) {
	o.mu.Lock()
	o.finished = true
	if o.failure != nil {
		answer, err = Answer{}, fmt.Errorf("produce the payload: %w", o.failure)
	}
	o.mu.Unlock()
	o.answered(answer, err)
}

func (o *offer) isFinished() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.finished
}

// request is the relay's call for a whole upload or, with missing, for the
// pieces at those positions.
type request struct {
	bid     *offer
	fork    string
	missing []int
}

// uploader sends payloads one at a time, and remembers what the relay has had.
type uploader struct {
	conn     *stream.Conn
	requests chan request
	sent     sentPieces
	progress progress
	terms    Terms
	coder    delta.Coder
}

// sentPieces has the latest slot for which the relay has had each piece.
type sentPieces struct {
	mu     sync.Mutex
	newest Slot
	slots  map[Hash]Slot
}

func (s *sentPieces) add(slot Slot, pieces ...Piece) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.slots == nil || len(s.slots) > maxRemembered {
		s.slots = make(map[Hash]Slot)
	}
	if slot > s.newest {
		s.newest = slot
		// Blobs for the next slot may be sent while bids for this one still are.
		maps.DeleteFunc(s.slots, func(_ Hash, sentFor Slot) bool { return sentFor+1 < slot })
	}
	for i := range pieces {
		s.slots[pieces[i].Name] = slot
	}
}

func (s *sentPieces) has(slot Slot, name Hash) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	sentFor, sent := s.slots[name]
	return sent && sentFor == slot
}

func newUploader(conn *stream.Conn, terms Terms) *uploader {
	return &uploader{conn: conn, terms: terms, requests: make(chan request, maxRequests)}
}

func (u *uploader) enqueue(wanted request) {
	select {
	case u.requests <- wanted:
	default:
		u.abort(wanted.bid, ErrBacklog)
	}
}

func (u *uploader) run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case wanted := <-u.requests:
			if !wanted.bid.isFinished() {
				u.upload(ctx, wanted)
				u.coder.Learn()
			}
		}
	}
}

func (u *uploader) pieces(r request) (pieces []Piece, err error) {
	if r.missing == nil {
		if r.bid.pieces, err = r.bid.payload(r.fork); err == nil && u.terms.Deltas && r.bid.isBid {
			r.bid.pieces = u.coder.CodeAndBundle(r.bid.slot, r.bid.pieces, func(name Hash) bool { return u.sent.has(r.bid.slot, name) })
		}
		return r.bid.pieces, err
	}
	for _, position := range r.missing {
		if position >= len(r.bid.pieces) {
			return nil, fmt.Errorf("the relay asked for piece %d of %d", position, len(r.bid.pieces))
		}
		pieces = append(pieces, r.bid.pieces[position])
	}
	return pieces, nil
}

func (u *uploader) upload(ctx context.Context, wanted request) {
	u.progress.update(beganUpload)
	defer u.progress.update(wroteUpload)
	pieces, err := u.pieces(wanted)
	if err != nil {
		u.abort(wanted.bid, err)
		return
	}
	shared := wanted.bid.shared.Load()
	skip := func(name Hash) bool {
		return wanted.missing == nil && (u.sent.has(wanted.bid.slot, name) || shared != nil && (*shared)[stream.ShortName(name[:])])
	}
	write := stream.WriteUpload
	if u.terms.Deltas {
		write = stream.WriteUploadInRuns
	}
	// An upload fails only if its bid was answered or the connection ended,
	// and the reading goroutine reports both.
	if write(chunkWriter{ctx, u, wanted.bid}, pieces, skip) == nil {
		u.sent.add(wanted.bid.slot, pieces...)
	}
}

func (u *uploader) abort(bid *offer, cause error) {
	bid.mu.Lock()
	bid.failure = cause
	bid.mu.Unlock()
	// Should this not get through, the relay's deadline ends the upload.
	_ = u.conn.Queue(stream.Record{Kind: stream.KindAbort, ID: bid.id})
}

// chunkWriter sends each write as a chunk, until the bid is answered.
type chunkWriter struct {
	ctx context.Context
	*uploader
	bid *offer
}

func (w chunkWriter) Write(chunk []byte) (int, error) {
	if w.bid.isFinished() {
		return 0, errAnswered
	}
	w.progress.update(sentChunk)
	if err := w.conn.Write(w.ctx, stream.Record{Kind: stream.KindChunk, ID: w.bid.id, Body: chunk}); err != nil {
		return 0, err
	}
	return len(chunk), nil
}

package submission

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"io"
	"math"
	"slices"
	"sync"

	"github.com/tollgate-relay/tollgate/internal/payload"
)

const (
	// trustedBytes is the most that is allocated on a sender's word, before
	// the bytes arrive. It covers a blob with its proofs.
	trustedBytes = 256 << 10
	// readAheadBytes spares small pieces a read each. Large ones bypass it.
	readAheadBytes = 32 << 10
)

// SplitSSZ cuts an SSZ submission into pieces.
func SplitSSZ(fork Fork, body []byte) (payload.Payload, error) {
	return ReadSSZ(fork, bytes.NewReader(body), nil, nil, nil)
}

// ReadSSZ cuts an SSZ submission into pieces, and hashes each while the next is arriving.
// arrived, unless nil, is given each piece at once. The frame comes last. sight may be nil too.
func ReadSSZ(fork Fork, from io.Reader, recent *RecentBlobs, sight *Foresight, arrived func(payload.Piece)) (payload.Payload, error) {
	r, _ := readers.Get().(*reader)
	defer r.release()
	r.from.Reset(from)
	r.fork, r.pieces, r.recent, r.arrived = fork, make(payload.Payload, 1), recent, arrived
	prefix, err := r.from.Peek(PrefixSize)
	outerLayout := layoutOf(prefix)
	r.err = cmp.Or(err, fork.checkLayout(outerLayout))
	// The requests come last, so their size is not known until the input ends.
	outerFixed, outer := r.open("submission", outerLayout, math.MaxInt)
	if r.err == nil && outer[0]+outer[1] > payload.MaxBytes {
		return nil, ErrTooManyPieces
	}
	innerFixed, inner := r.open(fork.String()+" execution payload", fork.executionLayout(), outer[0])
	frame := Sections{fork: fork, layout: outerLayout, Whole: outerFixed, execution: innerFixed, extraData: r.take(inner[0])}
	r.transactions(inner[1])
	frame.Withdrawals = r.take(inner[2])
	if fork >= Gloas {
		r.accessList(inner[3])
	}
	blobs, foreseen := r.blobs(outer[1], sight.blobsFor(fork, outerLayout.fixedSize+outer[0]+outer[1]))
	if frame.Requests = fork.noRequests(); foreseen == 0 {
		frame.Requests = r.rest()
	}
	if r.err != nil {
		return nil, r.refusal()
	}
	r.pieces[0] = r.piece(frame.Frame())
	pieces, err := Checked(r.pieces, blobs)
	if err != nil || foreseen == 0 {
		return pieces, err
	}
	sight.Foreseen(pieces)
	return pieces, r.confirm(pieces[len(pieces)-blobs:], blobs-foreseen)
}

// reader takes a submission apart in the order of its bytes. After an error it reads nothing more.
type reader struct {
	fork    Fork
	from    *bufio.Reader
	blob    []byte
	pieces  payload.Payload
	recent  *RecentBlobs
	arrived func(payload.Piece)
	err     error
}

var readers = sync.Pool{New: func() any {
	return &reader{from: bufio.NewReaderSize(nil, readAheadBytes), blob: make([]byte, blobSize)}
}}

func (r *reader) release() {
	r.from.Reset(nil)
	*r = reader{from: r.from, blob: r.blob}
	readers.Put(r)
}

func (r *reader) piece(data []byte) payload.Piece { return r.passOn(payload.NewPiece(data)) }

func (r *reader) passOn(piece payload.Piece) payload.Piece {
	if r.err == nil && r.arrived != nil {
		r.arrived(piece)
	}
	return piece
}

// open reads the fixed part of a container of total bytes, and returns its variable fields' sizes.
func (r *reader) open(what string, l layout, total int) (fixed []byte, sizes []int) {
	if fixed = r.take(l.fixedSize); r.err == nil {
		if sizes, r.err = l.sizes(fixed, total); r.err != nil {
			r.err = r.fork.WrongLayout(what, r.err)
		}
	}
	if r.err != nil {
		return nil, make([]int, len(l.offsetsAt))
	}
	return fixed, sizes
}

func (r *reader) take(size int) (data []byte) {
	if r.err == nil {
		data, r.err = ReadBytes(r.from, size)
	}
	return data
}

func (r *reader) rest() (data []byte) {
	if r.err == nil {
		data, r.err = io.ReadAll(io.LimitReader(r.from, payload.MaxBytes))
	}
	return data
}

// nextBlob returns bytes that the following call overwrites.
func (r *reader) nextBlob() []byte {
	if r.err == nil {
		_, r.err = io.ReadFull(r.from, r.blob)
	}
	return r.blob
}

func (r *reader) refusal() error {
	if errors.Is(r.err, io.EOF) || errors.Is(r.err, io.ErrUnexpectedEOF) {
		r.err = errBadOffset
	}
	return Malformed("submission", r.err)
}

func (r *reader) transactions(size int) {
	count := 0
	if first, err := r.from.Peek(min(size, offsetSize)); err != nil {
		r.err = cmp.Or(r.err, err)
	} else if len(first) == offsetSize {
		count = min(readOffset(first), size) / offsetSize
	}
	if count >= payload.MaxPieces {
		r.err = ErrTooManyPieces
		return
	}
	_, sizes := r.open("transactions", allVariable(count), size)
	for _, size := range sizes {
		r.pieces = append(r.pieces, r.piece(r.take(size)))
	}
}

// accessList puts the list's pieces before the transactions', which it follows in SSZ.
func (r *reader) accessList(size int) {
	run := r.take(min(size, accessListRun))
	if r.err == nil && rlpListSize(run) != size {
		r.err = errNotAList
	}
	runs := payload.Payload{r.piece(run)}
	for left := size - accessListRun; left > 0 && r.err == nil; left -= accessListRun {
		runs = append(runs, r.piece(r.take(min(left, accessListRun))))
	}
	r.pieces = slices.Insert(r.pieces, 1, runs...)
}

// blobs reads a blobs bundle, but for the last few if they are known: it has only foreseen those.
func (r *reader) blobs(size int, known []payload.Piece) (count, foreseen int) {
	_, sizes := r.open("blobs bundle", allVariable(3), size)
	if count = sizes[2] / blobSize; sizes[2]%blobSize != 0 {
		r.err = errors.New("the last blob is cut short")
	}
	r.err = cmp.Or(r.err, checkBundle(r.fork, sizes[0], sizes[1], count))
	commitments, proofs := r.take(sizes[0]), r.take(sizes[1])
	if r.err != nil {
		return count, 0
	}
	proofBytes := r.fork.ProofsPerBlob() * PointSize
	row := func(i int) (commitment, itsProofs []byte) {
		return commitments[i*PointSize:][:PointSize], proofs[i*proofBytes:][:proofBytes]
	}
	last := lastKnown(known, count, row)
	for i := range count - len(last) {
		if blob := r.nextBlob(); r.err == nil {
			commitment, itsProofs := row(i)
			r.pieces = append(r.pieces, r.passOn(r.recent.Piece(commitment, itsProofs, blob)))
		}
	}
	for _, piece := range last {
		r.pieces = append(r.pieces, r.passOn(piece))
	}
	return count, len(last)
}

// ReadBytes reads exactly size bytes from a sender that may never send them.
func ReadBytes(from io.Reader, size int) ([]byte, error) {
	if size <= trustedBytes {
		data := make([]byte, size)
		_, err := io.ReadFull(from, data)
		return data, err
	}
	data, err := io.ReadAll(io.LimitReader(from, int64(size)))
	if err == nil && len(data) < size {
		err = io.ErrUnexpectedEOF
	}
	return data, err
}

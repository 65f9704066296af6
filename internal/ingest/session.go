package ingest

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ingest/silence"
	"github.com/tollgate-relay/tollgate/internal/ingest/stream"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/web"
)

const (
	// maxBatch keeps short the time for which one builder has the backend to itself.
	maxBatch = 64
	// recordCost is what screening and answering a trace takes of a core.
	recordCost = 10 * time.Microsecond
)

// session is one authenticated builder's stream. Its bids have no goroutines of their own.
type session struct {
	api      *API
	conn     *stream.Conn
	request  *http.Request
	builder  auction.PublicKey
	source   string
	sender   string
	network  uint64
	listed   bool
	receipts bool
	// findsRoots is set if the client can be asked for a bid's root.
	findsRoots bool
	// replacing is set if its welcome let bids have a sequence.
	replacing bool
	// consent is what its welcome said of firm bids, if the client may go by that, as a gateway does.
	consent   consent
	share     share
	account   string // the key to the share
	place     *web.Claim
	endStream func()
	end       context.CancelCauseFunc
	evict     func(error) // end, unless the builder is listed
	records   int
	toldLead  time.Duration
	batch     []*Offer // read, and not yet handed over

	waiting silence.Waiting
	// chunks counts those that have come for its uploads.
	chunks atomic.Int64
	// told is the last list of auctions that it was sent.
	told atomic.Pointer[stream.Auctions]

	mu      sync.Mutex
	uploads map[uint64]*io.PipeWriter // those asked for, by bid
	// unchecked are the replaceable bids that wait for the goroutine which is checking.
	unchecked []*Offer
	signer    signer
	checking  bool
}

func (a *API) openStream(w http.ResponseWriter, r *http.Request) error {
	socket, ok := upgrade(w, r, stream.Subprotocol)
	if !ok {
		return nil
	}
	ctx, end := context.WithCancelCause(a.lifetime)
	defer end(nil)
	client := web.ClientOf(r)
	s := &session{api: a, conn: stream.NewConn(socket), request: r, sender: client.Sender(), network: client.Network(), end: end, uploads: make(map[uint64]*io.PipeWriter)}
	defer s.conn.Close()
	hello, err := s.greet(ctx)
	if s.endStream != nil {
		defer s.endStream()
	}
	if s.place != nil {
		defer s.place.Release()
	}
	if err == nil {
		web.Widen(r)
		defer a.sessions.add(s)()
		if s.listed {
			defer web.Reserve(r)()
		}
		a.mux.Log.Debug("stream ended", "builder", s.source, "cause", s.run(ctx, hello))
	}
	return nil
}

func (s *session) run(ctx context.Context, hello stream.Hello) error {
	s.conn.LimitBacklog(s.share.backlog)
	s.receipts, s.findsRoots = hello.Receipts, hello.FindsRoots
	if hello.WatchTop {
		go func() {
			// A stream that has not agreed to be ended may have bids on it, and its client does not reconnect.
			s.end(s.api.top.follow(ctx, follower{listed: s.listed, leaves: hello.EndOnNewTerms}, func(key auction.Key, frame []byte) error {
				return s.conn.Write(ctx, s.api.auctions().Named(key).Record(), stream.Record{Kind: stream.KindTop, Body: frame})
			}))
		}()
	}
	return s.conn.Serve(ctx, func(record stream.Record) error { return s.handle(ctx, record) }, func() { s.handOver(ctx) })
}

func (s *session) handle(ctx context.Context, record stream.Record) error {
	if s.records++; s.records%maxBatch == 0 {
		if err := web.Pay(s.request, maxBatch*recordCost); err != nil {
			return err
		}
	}
	switch record.Kind {
	case stream.KindBid:
		if err := s.admit(ctx, record); err != nil {
			s.answer(record.ID, stream.Saved, err)
		}
	case stream.KindBlob:
		if err := s.offerBlob(ctx, record); err != nil {
			s.answer(record.ID, stream.Taken, err)
		}
	case stream.KindTransactions:
		if err := s.offerTransactions(ctx, record); err != nil {
			s.answer(record.ID, stream.Taken, err)
		}
	case stream.KindChunk:
		if s.receipts {
			s.send(stream.Record{Kind: stream.KindReceipt, ID: record.ID})
		}
		// Chunks still come for a while after their bid has been answered.
		if upload := s.upload(record.ID); upload != nil {
			_, _ = upload.Write(record.Body)
			s.chunks.Add(1)
		}
	case stream.KindAbort:
		if upload := s.upload(record.ID); upload != nil {
			upload.CloseWithError(auction.Refuse(auction.BadPayload, "the builder aborted the upload"))
		}
	default:
		return fmt.Errorf("unexpected record of kind %#02x", record.Kind)
	}
	return nil
}

// admit adds a bid to the batch, which is handed over once it is full or its message has been read.
func (s *session) admit(ctx context.Context, record stream.Record) error {
	offered := stream.SplitBid(record.Body)
	trace, err := eth.ParseSignedTrace(offered.SignedTrace)
	if err != nil {
		return err
	}
	if offered.RootSigned {
		trace.ParentRoot = offered.ParentRoot
	}
	if builder := trace.Builder; builder != s.builder {
		return auction.Refuse(auction.BuilderNotAllowed, "the bid is from %s, but the stream is %s's", builder, s.source)
	}
	inFlight, err := s.takePlace(offered.Sequence != 0)
	if err != nil {
		s.api.backend.TurnedAway(&Offer{Trace: trace, ParentRoot: offered.ParentRoot, Sender: s.sender, Authenticated: true}, err)
		return err
	}
	id, slot, bid := record.ID, trace.Slot, &silence.Worth{Slot: trace.Slot, Value: trace.Value}
	s.waiting.Add(bid)
	namesRoot, success := offered.ParentRoot != auction.Hash{}, stream.Saved
	if offered.Sequence != 0 {
		success = auction.Stored
	}
	offer := &Offer{
		Trace: trace, ParentRoot: offered.ParentRoot, Trustless: offered.Trustless, Sender: s.sender, Network: s.network, Authenticated: true, Sequence: offered.Sequence,
		MakesDeltas: offered.MakesDeltas, Pessimistic: offered.Pessimistic, Void: offered.Void, Standby: offered.Standby, FindRoot: s.rootFinder(id, slot),
		Fetch: func(ctx context.Context, arrived func(payload.Piece)) (payload.Payload, error) {
			ctx, cancel := silence.Watch(ctx, s.chunks.Load, func() bool { return s.api.sessions.waitsElsewhere(s, bid) })
			defer cancel()
			s.tellShared(id, slot)
			return s.fetch(ctx, id, slot, arrived)
		},
		Answer: func(err error) {
			inFlight.Release()
			s.waiting.Remove(bid)
			if err == nil && !s.listed {
				_ = s.place.Renew(web.Served, 1) // so that logins, which are free, cannot displace it
			}
			if refusal, refused := errors.AsType[*auction.Refusal](err); refused && (refusal.Code == auction.Outbid || refusal.Code == auction.NotNeeded) && !namesRoot {
				s.tellAuctions()
			}
			s.answer(id, success, err)
		},
	}
	if offer.Sequence != 0 {
		s.replace(ctx, offer)
		return nil
	}
	if s.consent != (consent{}) {
		s.api.needConsent(offer, s.consent)
	}
	if s.batch = append(s.batch, offer); len(s.batch) == maxBatch {
		s.handOver(ctx)
	}
	return nil
}

func (s *session) takePlace(replaceable bool) (*web.Claim, error) {
	if replaceable && !s.replacing {
		return nil, errMayNotReplace
	}
	if s.consent != (consent{}) && !s.api.consentOf(s.builder).covers(s.consent) {
		s.end(errNewTerms)
		return nil, errConsentGone
	}
	return s.share.bidsInFlight.Take(s.account, 1, s.evict)
}

func (s *session) handOver(ctx context.Context) {
	if len(s.batch) > 0 {
		s.api.backend.Bid(ctx, s.batch...)
		clear(s.batch)
		s.batch = s.batch[:0]
		s.tellLead()
	}
}

func (s *session) answer(id uint64, success auction.Code, err error) {
	answer := stream.Answer{Code: success}
	if err != nil {
		answer = stream.AnswerOf(s.api.mux.RefusalOf(err))
	}
	if _, named := (&auction.Refusal{Code: answer.Code, Detail: answer.Detail}).BeatenOn(); answer.Code == auction.Outbid && !named {
		answer.Detail = "" // Nearly every answer is this one, and the code says it all.
	}
	s.send(answer.Record(id))
}

// send never blocks. It cuts off a builder that has stopped reading.
func (s *session) send(record stream.Record) {
	if err := s.conn.Queue(record); err != nil {
		s.end(err)
	}
}

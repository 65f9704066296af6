package api

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"sync"
	"unique"

	"github.com/tollgate-relay/tollgate/internal/eth"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/protocol/auction"
	"github.com/tollgate-relay/tollgate/internal/stream"
)

// maxQueuedAnswerBytes is how far a builder may fall behind in reading answers
// before it is cut off.
const maxQueuedAnswerBytes = 1 << 20

// session is one authenticated builder's stream.
type session struct {
	api     *API
	conn    *stream.Conn
	builder builderID
	source  string
	sender  string

	mu      sync.Mutex
	uploads map[uint64]*io.PipeWriter // those asked for, by bid
}

func (a *API) openStream(w http.ResponseWriter, r *http.Request) error {
	socket, ok := upgrade(w, r, stream.Subprotocol)
	if !ok {
		return nil
	}
	conn := stream.NewConn(socket, maxQueuedAnswerBytes)
	defer conn.Close()
	sender := senderOf(r.RemoteAddr)
	hello, ok := a.greet(conn, sender)
	if !ok {
		return nil
	}
	s := &session{
		api: a, conn: conn, builder: unique.Make(hello.Builder), source: hello.Builder.String(), sender: sender,
		uploads: make(map[uint64]*io.PipeWriter),
	}
	a.log.Debug("stream ended", "builder", s.source, "cause", s.run(hello.WatchTop))
	return nil
}

func (s *session) run(watchTop bool) error {
	ctx, cancel := context.WithCancel(s.api.lifetime)
	defer cancel()
	if watchTop {
		go func() {
			_ = s.api.top.follow(ctx, func(frame []byte) error {
				return s.conn.Write(ctx, stream.Record{Kind: stream.KindTop, Body: frame})
			})
		}()
	}
	return s.conn.Serve(ctx, func(record stream.Record) error { return s.handle(ctx, record) })
}

func (s *session) handle(ctx context.Context, record stream.Record) error {
	switch record.Kind {
	case stream.KindBid:
		if err := s.admit(ctx, record); err != nil {
			s.answer(record.ID, err)
		}
	case stream.KindChunk:
		// Chunks still come for a while after their bid has been answered.
		if upload := s.upload(record.ID); upload != nil {
			_, _ = upload.Write(record.Body)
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

// admit hands a bid to the backend, which answers in its own time.
func (s *session) admit(ctx context.Context, record stream.Record) error {
	trace, err := eth.ParseSignedTrace(record.Body)
	if err != nil {
		return err
	}
	if trace.Builder != s.builder.Value() {
		return auction.Refuse(auction.BuilderNotAllowed, "the bid is from %s, but the stream is %s's", trace.Builder, s.source)
	}
	if err := s.api.bidsInFlight.take(s.source, 1); err != nil {
		return err
	}
	id, slot := record.ID, trace.Slot
	fetch := func(ctx context.Context) (payload.Payload, error) { return s.fetch(ctx, id, slot) }
	go func() {
		err := s.api.backend.Bid(ctx, Offer{Trace: trace, Source: s.source, Sender: s.sender, Authenticated: true, Fetch: fetch})
		s.api.bidsInFlight.giveBack(s.source, 1)
		s.answer(id, err)
	}()
	return nil
}

func (s *session) answer(id uint64, err error) {
	answer := stream.Answer{Code: stream.Saved}
	if err != nil {
		answer = stream.Answer(*s.api.refusalOf(err))
	}
	if answer.Code == auction.Outbid {
		answer.Detail = "" // Nearly every answer is this one, and the code says it all.
	}
	s.send(answer.Record(id))
}

func (s *session) send(record stream.Record) {
	if s.conn.Queue(record) != nil {
		s.conn.Close()
	}
}

package gateway

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/builder"
	"github.com/tollgate-relay/tollgate/internal/base/guard"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/submission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ingest/wholebody"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/web"
)

// readLimit is what a relay allows for an upload.
const readLimit = 2 * time.Second

var errAnswered = auction.Refuse(auction.Unavailable, "the bid has had its answer")

// submitBlock serves the standard endpoint.
func (g *Gateway) submitBlock(w http.ResponseWriter, r *http.Request) error {
	start := time.Now()
	b := &bid{gateway: g, body: web.NewBody(w, r, g.memory)}
	defer b.body.Release()
	defer b.sendBlobsAhead()
	err := b.submit(r, wish{came: g.stalls.earliest(start)})
	if err == nil {
		// Reading ends the request, and another relay may still want the payload.
		_, _ = b.pieces()
		g.metrics.answered(builder.Saved, start)
		return nil
	}
	reply := wholebody.RewordHTTP(g.mux.ReplyTo(err))
	if reply.Reason == builder.Stored {
		_, _ = b.pieces()
	}
	g.metrics.answered(reply.Reason, start)
	b.refuse(w, r, reply)
	return nil
}

// bid is one request to the standard endpoint.
type bid struct {
	*wholebody.Bid
	gateway *Gateway
	account *account
	body    *web.Body
	// early is set if the body is read whether or not a relay wants it.
	early bool

	// The body is read at most once, by whoever wants it first.
	once    sync.Once
	payload payload.Payload
	err     error
}

func (b *bid) submit(r *http.Request, w wish) (err error) {
	if b.Bid, err = wholebody.Open(r, b.body, b.gateway.mux); err != nil {
		return err
	}
	if b.account, err = b.gateway.accountFor(b.Trace.Builder); err != nil {
		return err
	}
	if wholebody.ExpectsCancellations(r) {
		w.notFirm = wholebody.ErrNoCancellations
		w.sequence, w.numbered, w.unreadable = wholebody.Sequence(r)
	}
	b.account.arrivals.note(b.Trace.Key(), w)
	// A bid goes on though its sender hangs up, as it would at a relay.
	ctx := b.body.Context()
	best, err := b.account.await(ctx)
	if err != nil {
		return err
	}
	flaw := b.Check(best.network)
	if _, unknownFork := best.network.ForkAt(b.Trace.Slot); flaw != nil && (!w.numbered || unknownFork != nil) {
		return flaw
	}
	if wholebody.IsDehydrated(r) {
		return answerFor(flaw, b.submitDehydrated(ctx, w, flaw))
	}
	return answerFor(flaw, b.submitWhole(ctx, w, flaw))
}

func (b *bid) submitWhole(ctx context.Context, w wish, flaw error) (err error) {
	o := &offer{account: b.account, trace: b.Trace, trustless: b.Trustless, pessimistic: b.Pessimistic, pieces: b.pieces, flaw: flaw}
	if err := b.gateway.obey(ctx, o, w); err != nil {
		return err
	}
	defer b.gateway.waiting.Add(b.Trace.Builder.String(), b.Bid)()
	b.early = b.account.earlyReads.try(func() { _, _ = b.pieces() })
	if o.sequence != 0 && o.trace.Signature == (eth.Signature{}) {
		if o.trace.Signature, err = b.signature(); err != nil {
			return err
		}
	}
	return o.forward(ctx)
}

// signature reads a body that has it last. A relay would otherwise fetch every replaceable bid to find it.
func (b *bid) signature() (eth.Signature, error) {
	if _, err := b.pieces(); err != nil {
		return eth.Signature{}, err
	}
	framed, err := eth.TraceFromPrefix(b.payload.Frame())
	return framed.Signature, err
}

func (b *bid) pieces() ([]builder.Piece, error) {
	b.once.Do(b.read)
	return b.payload, b.err
}

func (b *bid) read() {
	ctx, cancel := context.WithTimeout(context.Background(), readLimit)
	defer cancel()
	b.gateway.metrics.read.Inc()
	b.err = guard.Run(func() (err error) {
		b.payload, err = b.Read(ctx, nil, nil, nil)
		return err
	})
}

func (b *bid) sendBlobsAhead() {
	if b.err != nil || b.payload == nil {
		return
	}
	if sorted, err := submission.Sort(b.Fork(), b.payload); err == nil {
		b.gateway.sendAhead(b.account, b.Trace.Slot, sorted.Blobs)
	}
}

// refuse answers at once, and then skips the rest of the body. On the builder's own machine
// that is cheaper than the new connection which a relay makes it open.
func (b *bid) refuse(w http.ResponseWriter, r *http.Request, reply web.ErrorReply) {
	controller := http.NewResponseController(w)
	_ = controller.EnableFullDuplex()
	if b.body.Context().Err() != nil || reply.Reason == auction.TooLarge {
		w.Header().Set("Connection", "close")
	}
	reply.Write(w)
	_ = controller.Flush()
	if b.early {
		_, _ = b.pieces()
	}
	b.once.Do(func() { b.err = errAnswered })
	if !drain(r) || b.body.Context().Err() != nil {
		// Hang up, or the rest of the body would be taken for a new request.
		panic(http.ErrAbortHandler)
	}
}

package gateway

import (
	"cmp"
	"context"
	"sync"

	"github.com/tollgate-relay/tollgate/internal/base/guard"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/hydration"
	"github.com/tollgate-relay/tollgate/internal/ingest/wholebody"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/web"
)

const (
	// cacheBytes bounds one builder's cache. Half of it is more than ultra sound lets a builder send in a slot.
	cacheBytes = 256 << 20
	// heldOverhead stands for a bid's goroutine, so that memory bounds the number of bids too.
	heldOverhead = 16 << 10
)

// heldBid is one whose body cannot wait in its socket: it is dehydrated, and later
// bids may name its items, or it came over TCP, and later bids lie behind it.
type heldBid struct {
	offer
	// made is for a block that is put together when a relay asks. Bids that only wait cannot take that room.
	memory, made *web.Claim
	// newBlobs are known only for a dehydrated bid.
	newBlobs []payload.Piece
}

// hold starts a bid, which the caller must release.
func (g *Gateway) hold(a *account, trustless, pessimistic bool, flaw error) *heldBid {
	key := a.builder.String()
	return &heldBid{offer: offer{account: a, trustless: trustless, pessimistic: pessimistic, flaw: flaw}, memory: g.memory.Claim(key, nil), made: g.made.Claim(key, nil)}
}

func (b *heldBid) release() {
	b.memory.Release()
	b.made.Release()
}

func (b *heldBid) claim(bytes int) error { return b.memory.Renew(web.Builder, heldOverhead+bytes) }

// hydrateFrom feeds the builder's cache at once, and makes the block only if a relay asks for it.
func (b *heldBid) hydrateFrom(dehydrated *hydration.Bid) error {
	if b.trace, b.flaw = dehydrated.Trace, cmp.Or(b.flaw, b.account.cache.Feed(dehydrated)); b.flaw != nil {
		return b.claim(0)
	}
	b.newBlobs = dehydrated.NewBlobs()
	b.onDemand(func() (payload.Payload, error) {
		pieces, err := b.account.cache.Pieces(dehydrated)
		if err != nil {
			return nil, err
		}
		return pieces, b.made.Grow(pieces.Size())
	})
	return b.claim(dehydrated.Memory())
}

func (b *heldBid) cutFrom(fork eth.Fork, body []byte) (err error) {
	if b.trace, err = eth.TraceFromPrefix(body); err != nil {
		return err
	}
	b.onDemand(func() (payload.Payload, error) { return wholebody.Cut(fork, body) })
	return b.claim(cap(body))
}

func (b *heldBid) onDemand(produce func() (payload.Payload, error)) {
	b.pieces = sync.OnceValues(func() ([]payload.Piece, error) {
		var pieces payload.Payload
		if err := guard.Run(func() (err error) { pieces, err = produce(); return err }); err != nil {
			return nil, err
		}
		return pieces, nil
	})
}

// submitDehydrated reads the rest of a body that Open has begun, and takes the bid to its answer.
func (b *bid) submitDehydrated(ctx context.Context, w wish, flaw error) error {
	held := b.gateway.hold(b.account, b.Trustless, b.Pessimistic, flaw)
	defer held.release()
	dehydrated, err := b.readDehydrated(ctx)
	if err != nil {
		return err
	}
	if err := held.hydrateFrom(dehydrated); err != nil {
		return err
	}
	if err := b.gateway.obey(ctx, &held.offer, w); err != nil {
		return err
	}
	defer b.gateway.sendAhead(b.account, b.Trace.Slot, held.newBlobs)
	return answerFor(held.flaw, held.forward(ctx))
}

func (b *bid) readDehydrated(ctx context.Context) (*hydration.Bid, error) {
	b.once.Do(func() { b.err = errAnswered }) // nothing else may read it
	ctx, cancel := context.WithTimeout(ctx, readLimit)
	defer cancel()
	defer b.body.Release()
	b.gateway.metrics.read.Inc()
	body, err := b.ReadAll(ctx)
	switch {
	case err != nil:
		return nil, err
	case b.body.IsSSZ:
		return hydration.ParseSSZ(b.Fork(), hydration.V1, body)
	}
	return hydration.ParseJSON(b.Fork(), body)
}

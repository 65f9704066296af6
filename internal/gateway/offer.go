package gateway

import (
	"context"

	"github.com/tollgate-relay/tollgate/builder"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

// offer is a bid on its way to the relays, whatever form it came in.
type offer struct {
	account                *account
	trace                  eth.SignedTrace
	trustless, pessimistic bool
	// sequence is zero for a firm bid.
	sequence uint64
	pieces   func() ([]payload.Piece, error)
	// onConsent is set if it is firm only because its builder is listed for that.
	onConsent bool
	// flaw is set if the gateway itself must refuse the bid.
	flaw error
}

// forward sends even a flawed bid's trace if it may lower an earlier bid, or its builder would be held to that one.
func (o *offer) forward(ctx context.Context) error {
	if o.flaw == nil {
		return o.send(ctx)
	}
	if o.mayLower() {
		o.pieces = func() ([]payload.Piece, error) { return nil, o.flaw }
		_ = o.send(ctx)
	}
	return o.flaw
}

func (o *offer) send(ctx context.Context) error {
	signed := o.trace.Encoded()
	return o.account.forward(ctx, builder.Bid{
		Trace: signed.Trace, ParentRoot: signed.ParentRoot, RootSigned: signed.ParentRoot != auction.Hash{}, Trustless: o.trustless, Sequence: o.sequence, Pieces: o.pieces,
		Pessimistic: o.pessimistic,
	}, o)
}

// sendAhead follows a bid's answer. Any sooner, its blobs would race its own upload, or slow the bid that beats it.
func (g *Gateway) sendAhead(a *account, slot auction.Slot, blobs []payload.Piece) {
	if g.config.PrivateBlobs || len(blobs) == 0 {
		return
	}
	open := a.streams()
	for _, s := range open[:min(len(open), a.sendTo)] {
		s.sendAhead(slot, blobs)
	}
}

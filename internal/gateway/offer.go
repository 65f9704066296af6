package gateway

import (
	"cmp"
	"context"
	"errors"
	"time"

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
	// untilSlot is how early it came, if its sender expects to replace it.
	untilSlot time.Duration
	// flaw is set if the gateway itself must refuse the bid.
	flaw error
}

// forward sends even a flawed replacement's trace, or its builder would be held to a bid that it lowers.
func (o *offer) forward(ctx context.Context) error {
	if o.flaw != nil && o.sequence == 0 {
		return o.flaw
	}
	signed := o.trace.Encoded()
	return o.account.forward(ctx, builder.Bid{
		Trace: signed.Trace, ParentRoot: signed.ParentRoot, RootSigned: signed.ParentRoot != auction.Hash{}, Trustless: o.trustless, Sequence: o.sequence, Pieces: o.pieces,
		Pessimistic: o.pessimistic, Void: o.flaw != nil,
	}, o)
}

// answerFor returns a bid's flaw, if it has one, unless its builder must send it again.
func answerFor(flaw, outcome error) error {
	if refusal, is := errors.AsType[*auction.Refusal](outcome); is && isPassing(refusal) {
		return outcome
	}
	return cmp.Or(flaw, outcome)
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

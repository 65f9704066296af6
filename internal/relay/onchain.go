package relay

import (
	"context"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

// URLs implements serve.Backend.
func (r *Relay) URLs() []string {
	if builder := r.rosterFile.Load().OnChainBuilder; builder != nil {
		return builder.URLs
	}
	return nil
}

// sawBlock reveals the payload of a block that came by the chain, since its proposer need not send it.
func (r *Relay) sawBlock(ctx context.Context, block *eth.SignedBlock) {
	if r.onChain.CheckOwnBid(block) != nil {
		return
	}
	unthrottled := func(_ context.Context, check func() error) error { return check() }
	_, err := r.deliver(ctx, block, node.Deliver{Seen: true}, unthrottled)
	r.slots.BlockAnswered(ctx, block.Slot, block.BlockHash, true, err)
	if err != nil && ctx.Err() == nil {
		r.log.Warn("no envelope for a block seen on the chain", "slot", block.Slot, "root", block.Root.String(), "reason", err)
	}
}

func (r *Relay) publishEnvelope(ctx context.Context, signed []byte, p payload.Payload) (auction.Verdict, string) {
	block, err := eth.ParseBeaconBlock(r.network, signed, true)
	if err == nil {
		err = r.onChain.CheckOwnBid(block) // a peer may have asked
	}
	if err != nil {
		return auction.Unreachable, err.Error()
	}
	contents, err := eth.SignEnvelope(r.network, r.setup.BuilderKey, block, p)
	if err != nil {
		return auction.Unreachable, err.Error()
	}
	return r.beacon.PublishEnvelope(ctx, block, contents)
}

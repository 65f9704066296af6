package validation

import (
	"context"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

// earlyLimit is as long as admission lets a bid wait for a new parent hash.
const earlyLimit, earlyPoll = 500 * time.Millisecond, 5 * time.Millisecond

// awaitFit returns the attributes of a block that fits none of those tried, or nil. A builder's beacon node may be the
// first to have a new head. If that keeps the parent hash, admission has taken the bid for one of the old auction.
// The wait holds its sender's turn, so it counts from the bid's arrival, or those of a queue would add up.
func (p *Pipeline) awaitFit(ctx context.Context, trace *eth.SignedTrace, pieces payload.Payload, tried []*eth.Attributes, since time.Time) *eth.Attributes {
	for {
		others := slices.DeleteFunc(p.Announced(trace.Key()), func(a *eth.Attributes) bool { return slices.Contains(tried, a) })
		// BuiltOn names the first if none fits.
		if at := p.Validator.BuiltOn(*trace, pieces, slices.Concat(tried[:1], others)); at > 0 {
			return others[at-1]
		}
		if tried = slices.Concat(tried, others); time.Since(since) >= earlyLimit || !wait.For(ctx, earlyPoll) {
			return nil
		}
	}
}

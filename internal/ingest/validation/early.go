package validation

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

// earlyLimit is as long as admission lets a bid wait for a new parent hash.
const earlyLimit, earlyPoll = 500 * time.Millisecond, 5 * time.Millisecond

// vainWaits has the senders that have waited in vain for attributes on a slot and parent. The zero value is empty.
type vainWaits struct {
	mu sync.Mutex
	of map[waiter]bool
}

type waiter struct {
	sender  string
	builder auction.PublicKey
	key     auction.Key
}

func (v *vainWaits) has(w waiter) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.of[w]
}

func (v *vainWaits) add(w waiter) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.of == nil {
		v.of = map[waiter]bool{}
	}
	if !v.of[w] {
		maps.DeleteFunc(v.of, func(old waiter, _ bool) bool { return old.key.Slot+1 < w.key.Slot })
		v.of[w] = true
	}
}

// awaitFit returns the attributes of a block that fits none of those tried, or nil. A builder's beacon node may be the
// first to have a new head. If that keeps the parent hash, admission has taken the bid for one of the old auction.
// The wait holds its sender's turn, so it counts from the bid's arrival, and a sender waits in vain only once in an auction.
func (p *Pipeline) awaitFit(ctx context.Context, job Job, pieces payload.Payload, tried []*eth.Attributes) *eth.Attributes {
	trace := &job.Offer.Trace
	who := waiter{job.Offer.Sender, trace.Builder, trace.Key()}
	for {
		others := slices.DeleteFunc(p.Announced(trace.Key()), func(a *eth.Attributes) bool { return slices.Contains(tried, a) })
		// BuiltOn names the first if none fits.
		if at := p.Validator.BuiltOn(*trace, pieces, slices.Concat(tried[:1], others)); at > 0 {
			return others[at-1]
		}
		if tried = slices.Concat(tried, others); time.Since(job.Arrived) >= earlyLimit || p.vain.has(who) || !wait.For(ctx, earlyPoll) {
			p.vain.add(who)
			return nil
		}
	}
}

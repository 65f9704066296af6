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

// await gives what a bid needs time to be announced. A builder's beacon node may be the first to have a new head,
// or the first right one. If the parent hash is known, admission has taken the bid for one of another auction.
// The wait holds its sender's turn, so it counts from the bid's arrival, and a sender waits in vain only once in an auction.
func (p *Pipeline) await(ctx context.Context, job Job, builder auction.PublicKey, isAnnounced func() bool) {
	who := waiter{job.Offer.Sender, builder, job.Offer.Trace.Key()}
	for !isAnnounced() {
		if time.Since(job.Arrived) >= earlyLimit || p.vain.has(who) {
			p.vain.add(who)
			return
		}
		if !wait.For(ctx, earlyPoll) {
			return
		}
	}
}

// awaitSuited is SuitedTo, for a trace whose proposer may yet be announced. No signature has shown its builder yet.
func (p *Pipeline) awaitSuited(ctx context.Context, job Job) ([]*eth.Attributes, []eth.Registration, error) {
	trace := &job.Offer.Trace
	namesProposer := func(a *eth.Attributes) bool { return a.Proposer == trace.Proposer }
	p.await(ctx, job, auction.PublicKey{}, func() bool { return slices.ContainsFunc(p.Announced(trace.Key()), namesProposer) })
	return p.SuitedTo(trace)
}

// awaitFit returns the attributes of a block that fits none of those tried, or nil.
func (p *Pipeline) awaitFit(ctx context.Context, job Job, pieces payload.Payload, tried []*eth.Attributes) (fit *eth.Attributes) {
	trace := &job.Offer.Trace
	p.await(ctx, job, trace.Builder, func() bool {
		others := slices.DeleteFunc(p.Announced(trace.Key()), func(a *eth.Attributes) bool { return slices.Contains(tried, a) })
		// BuiltOn names the first if none fits.
		if at := p.Validator.BuiltOn(*trace, pieces, slices.Concat(tried[:1], others)); at > 0 {
			fit = others[at-1]
		}
		tried = slices.Concat(tried, others)
		return fit != nil
	})
	return fit
}

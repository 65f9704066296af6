package repairer

import (
	"context"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/core/repair"
	"github.com/tollgate-relay/tollgate/internal/core/timetable"
)

// turns says when copies may move. Audits never wait: they cost little, and only they can show that a bid is at risk.
type turns struct {
	mu              sync.Mutex
	burst, delivery timetable.Hold
}

// Yield holds back, for a burst of bids, the copies of bids that are not at risk. It never blocks for long.
func (r *Repairer) Yield(pause time.Duration) { r.extend(&r.turns.burst, pause) }

// MakeWay holds all copies back, for the delivery of a block. It never blocks for long.
func (r *Repairer) MakeWay(pause time.Duration) { r.extend(&r.turns.delivery, pause) }

func (r *Repairer) extend(hold *timetable.Hold, pause time.Duration) {
	r.turns.mu.Lock()
	defer r.turns.mu.Unlock()
	hold.Extend(time.Since(r.start), pause)
}

// untilTurn returns how long work of some risk must wait before it asks again, or zero.
func (r *Repairer) untilTurn(risk repair.Risk) time.Duration {
	if r.config.UntilLull != nil {
		r.Yield(r.config.UntilLull())
	}
	r.turns.mu.Lock()
	defer r.turns.mu.Unlock()
	now := time.Since(r.start)
	if risk > repair.Short {
		return r.turns.delivery.Left(now)
	}
	return max(r.turns.delivery.Left(now), r.turns.burst.Left(now))
}

// AwaitTurn returns once work that is in no hurry may go on, or ctx ends.
func (r *Repairer) AwaitTurn(ctx context.Context) { r.awaitTurn(ctx, repair.Short) }

func (r *Repairer) awaitTurn(ctx context.Context, risk repair.Risk) (waited bool) {
	for ; ; waited = true {
		if left := r.untilTurn(risk); left <= 0 || !wait.For(ctx, left) {
			return waited
		}
	}
}

// risks is the number of them. Each has its own workers, so that no copy waits behind one that is held back.
const risks = repair.LastCopy + 1

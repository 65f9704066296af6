package terms

import (
	"context"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/hedge"
	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
)

// An auction judges no bid until a quorum has said what its proposer asks.

// lookUpRegistration settles an auction, unless that is dropped first.
func (a *Auctions) lookUpRegistration(t *terms) {
	var fixing sync.WaitGroup
	fixing.Go(func() {
		asked, _ := insist(a, t, func(ctx context.Context) (*eth.Terms, error) {
			ctx, cancel := context.WithTimeout(ctx, lookupLimit)
			defer cancel()
			return a.registry.Terms(ctx, t.key.Slot, t.attributes.Proposer)
		})
		t.asked.Store(asked)
	})
	var binding *eth.Registration
	confirmed := a.inherit(t)
	if !confirmed {
		binding, confirmed = insist(a, t, func(context.Context) (*eth.Registration, error) { return a.confirm(t) })
	}
	if fixing.Wait(); confirmed && t.asked.Load() != nil {
		t.atOpening = binding
		t.unheardOf.Store(!a.isRegistered(t))
		close(t.settled)
		a.awaitRegistration(t)
	}
}

// inherit lets a slot's later auction go by an earlier one's look-up, since a late reorg leaves its bids no time for another.
func (a *Auctions) inherit(t *terms) (confirmed bool) {
	if a.Chosen == nil || !a.Chosen(t.key.Slot, t.attributes.Proposer) {
		return false
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, earlier := range a.open {
		if at := earlier.confirmedAt.Load(); at != nil && earlier.key.Slot == t.key.Slot {
			t.confirmedAt.Store(at)
			return true
		}
	}
	return false
}

// insist asks a quorum for as long as the auction is held.
func insist[T any](a *Auctions, t *terms, ask func(context.Context) (*T, error)) (_ *T, answered bool) {
	for pause := lookupRetry; a.holds(t); pause = min(2*pause, 5*lookupRetry) {
		// A look-up that one voter refuses, as while a roster changes, may go on to wait out another that is dead.
		lookups := []int{1, 2, 3, 4}
		if t.key.Slot < a.Newest() { // a relay that starts opens these too, but no bid waits for them
			lookups = lookups[1:2]
		}
		answer, err := hedge.First(context.Background(), lookups, lookupOverdue, func(ctx context.Context, n int) (*T, error) {
			if n > 1 && !a.awaitTouch(ctx) {
				return nil, ctx.Err()
			}
			answer, err := ask(ctx)
			if err != nil && a.holds(t) {
				wait.For(ctx, pause) // or the next would follow at once
			}
			return answer, err
		})
		if err == nil {
			return answer, true
		}
		a.logger.Debug("could not read what the proposer asks from a quorum", "slot", t.attributes.Slot, "error", err)
	}
	return nil, false
}

// awaitTouch holds a spare look-up back while gossip is late too, since it would only join the queue that both are in. It reports whether ctx is live.
func (a *Auctions) awaitTouch(ctx context.Context) bool {
	const poll, limit = 50 * time.Millisecond, 3 * time.Second
	for start := time.Now(); a.InTouch != nil && !a.InTouch() && time.Since(start) < limit; {
		if !wait.For(ctx, poll) {
			return false
		}
	}
	return true
}

func (a *Auctions) confirm(t *terms) (*eth.Registration, error) {
	ctx, cancel := context.WithTimeout(context.Background(), lookupLimit)
	defer cancel()
	start := time.Now()
	binding, err := a.registry.Confirm(ctx, t.key.Slot, t.attributes.Proposer)
	if err == nil {
		t.confirmedAt.Store(&start)
	}
	return binding, err
}

// confirmAgain reports whether a quorum has been read within refusalAge, or can be now.
func (a *Auctions) confirmAgain(t *terms) bool {
	if time.Since(*t.confirmedAt.Load()) < refusalAge {
		return true
	}
	_, err, _ := t.lookups.Do("", func() (any, error) { return a.confirm(t) })
	return err == nil
}

// awaitRegistration keeps asking about a proposer that has none, since Screen cannot.
func (a *Auctions) awaitRegistration(t *terms) {
	for a.holds(t) && !a.isRegistered(t) && a.Newest() == t.key.Slot {
		time.Sleep(refusalAge / 4)
		a.confirmAgain(t)
	}
}

func (a *Auctions) isRegistered(t *terms) bool {
	_, registered := a.registry.Get(t.key.Slot, t.attributes.Proposer)
	return registered
}

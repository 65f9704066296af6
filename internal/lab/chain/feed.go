package chain

import (
	"cmp"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// forEver is the length of an event that the script does not end.
const forEver = 100 * 365 * 24 * time.Hour

// feed walks through the plan as one region sees it.
type feed struct {
	plan   *Plan
	region string

	// passed is the latest step of the real chain, and upcoming the rest of its slot.
	passed   step
	upcoming []step

	lags, stalls, forks []window
	// minority is the head while the feed is on forks[0].
	minority *block
}

// window is when a regional event is in force.
type window struct {
	from, until time.Time
	by          time.Duration
}

func (w window) contains(t time.Time) bool { return !t.Before(w.from) && t.Before(w.until) }

func newFeed(plan *Plan, region string) *feed {
	f := &feed{plan: plan, region: region, passed: plan.Slot(0).lastStep()}
	f.lags, f.stalls, f.forks = f.windows(Lag), f.windows(Stall), f.windows(MinorityFork)
	return f
}

func (f *feed) windows(kind Kind) (windows []window) {
	for _, e := range f.plan.script.Events {
		if e.Kind == kind && e.Region == f.region {
			from := f.plan.network.SlotStart(e.Slot).Add(e.At.Duration)
			windows = append(windows, window{from, from.Add(cmp.Or(e.For.Duration, forEver)), e.By.Duration})
		}
	}
	slices.SortFunc(windows, func(a, b window) int { return a.from.Compare(b.from) })
	return windows
}

// next returns the region's next step, timed as the region gets it.
func (f *feed) next() step {
	st := f.nextUndelayed()
	delay := f.plan.script.FeedLag[f.region].Duration
	for _, lag := range f.lags {
		if lag.contains(st.at) {
			delay += lag.by
		}
	}
	st.at = st.at.Add(delay)
	for _, stall := range f.stalls {
		if stall.contains(st.at) {
			st.at = stall.until
		}
	}
	return st
}

func (f *feed) nextUndelayed() step {
	for {
		if len(f.upcoming) == 0 {
			f.upcoming = f.plan.Slot(f.passed.slot() + 1).steps
		}
		if st, turns := f.turnBefore(f.upcoming[0].at); turns {
			return st
		}
		before := f.passed
		f.passed, f.upcoming = f.upcoming[0], f.upcoming[1:]
		if f.minority == nil {
			return f.passed
		}
		if f.passed.slot() != before.slot() {
			f.minority = f.plan.newBlock(f.minority, before.slot(), "minority")
			return f.onMinority(f.passed.at)
		}
	}
}

// turnBefore returns the reorg onto or off a minority fork, if one is due.
func (f *feed) turnBefore(deadline time.Time) (st step, turns bool) {
	if len(f.forks) == 0 {
		return st, false
	}
	switch fork := f.forks[0]; {
	case f.minority == nil && fork.from.Before(deadline) && f.passed.head.parent != nil:
		f.minority = f.plan.rival(f.passed.head, 1, "minority "+f.region)
		return f.onMinority(later(fork.from, f.passed.at)), true
	case f.minority != nil && fork.until.Before(deadline):
		f.minority, f.forks = nil, f.forks[1:]
		return step{at: fork.until, head: f.passed.head, opens: f.passed.opens}, true
	}
	return st, false
}

func (f *feed) onMinority(at time.Time) step {
	slot := f.passed.slot()
	return step{at: at, head: f.minority, opens: f.plan.newParent(slot, f.minority, f.plan.usualProposer(slot))}
}

// slot is the one being bid for.
func (st step) slot() auction.Slot { return st.opens.Attributes.Slot }

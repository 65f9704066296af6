// Package register is the max-register CRDT that holds one auction's best bids.
//
// A plain max-register would keep only the best bid, and relays would disagree
// for as long as that bid was still on its way to some of them. So each bid
// becomes visible at a time by which every relay should have it, and the register
// keeps a short staircase: each step is higher than the last, and visible later.
//
// An auction has one register for its firm bids, and one for each builder's replaceable ones (lanes.go).
package register

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Step is a stored bid and the times at which it starts to be served.
type Step struct {
	Bid *auction.Bid
	// VisibleAt is network time, and the same at every relay.
	VisibleAt time.Duration
	// Deadline is local monotonic time. Once it has passed the bid is served
	// whatever VisibleAt says, so that a wrong clock cannot hide a saved bid.
	Deadline time.Duration
	// NewAt is the monotonic time before which this relay cannot have voted for the bid, in any run.
	NewAt time.Duration
	// Lowered is set once that is known of a replaceable bid.
	Lowered *Lowering
	// PassedOver is set while a replaceable bid may not be sold.
	PassedOver bool
	// Batched is set for a cut that came in a batch, by which gossip passes it on.
	Batched bool
	// MergedAt is the monotonic time at which it came to this relay.
	MergedAt time.Duration
}

// covers reports whether there is no moment at which other would be served over s.
func (s Step) covers(other Step) bool {
	return s.VisibleAt <= other.VisibleAt && compare(s, other) >= 0
}

// Compare orders bids as an auction does. Nil is below every bid.
func Compare(a, b *auction.Bid) int {
	switch {
	case a == b:
		return 0
	case a == nil:
		return -1
	case b == nil:
		return 1
	}
	if byRank := a.Rank.Compare(&b.Rank); byRank != 0 {
		return byRank
	}
	return cmp.Or(a.ID.Compare(b.ID), cmp.Compare(a.Sequence-1, b.Sequence-1), a.CompareInLane(b)) // a firm bid's wraps round to the highest
}

// compare orders the steps of one staircase. Those of firm bids all have the same sequence.
func compare(a, b Step) int { return compareTo(a, b.Bid) }

func compareTo(s Step, bid *auction.Bid) int {
	if inLane := s.Bid.CompareInLane(bid); inLane != 0 {
		return inLane
	}
	if byRank := s.Bid.Rank.Compare(&bid.Rank); byRank != 0 {
		return byRank
	}
	return s.Bid.ID.Compare(bid.ID)
}

// Register is a staircase, lowest step first. The zero value is empty.
type Register struct {
	steps []Step
	// floored is set once no step below the lowest is of any use.
	floored bool
	// tops has each step that was the best when it came. It only grows, so copies may share it.
	tops []Step
	// batched is the latest of a lane's cuts that came in a batch.
	batched   *auction.Bid
	changedAt time.Duration
	// owner names a lane.
	owner auction.PublicKey
}

// Covers reports whether a step would change nothing that will be served.
func (r *Register) Covers(step Step) bool {
	return r.floored && compare(r.steps[0], step) > 0 || slices.ContainsFunc(r.steps, func(held Step) bool { return held.covers(step) })
}

// Merge adds a step and reports whether that changed what will be served.
// Merging is commutative, associative and idempotent.
func (r *Register) Merge(step Step) (changed bool) {
	if r.Covers(step) {
		return false
	}
	if len(r.steps) == 0 || compare(step, r.steps[len(r.steps)-1]) > 0 {
		r.tops = append(r.tops, step)
	}
	r.steps = slices.DeleteFunc(r.steps, func(held Step) bool {
		if !step.covers(held) {
			return false
		}
		// The step answers for those it replaces, so it is due when they were.
		step.Deadline = min(step.Deadline, held.Deadline)
		return true
	})
	at, _ := slices.BinarySearchFunc(r.steps, step, compare)
	r.steps = slices.Insert(r.steps, at, step)
	return true
}

// Forget drops the steps that win at no moment from the horizon on.
func (r *Register) Forget(horizon time.Duration) {
	for len(r.steps) > 1 && r.steps[1].VisibleAt <= horizon {
		r.steps = r.steps[1:]
	}
	r.floored = r.floored || len(r.steps) > 0 && r.steps[0].VisibleAt <= horizon
}

// Reaches returns the time from which the winner is a given bid or a better one.
func (r *Register) Reaches(bid *auction.Bid) (at time.Duration, found bool) {
	i := sort.Search(len(r.steps), func(i int) bool { return compareTo(r.steps[i], bid) >= 0 })
	if i == len(r.steps) {
		return 0, false
	}
	return r.steps[i].VisibleAt, true
}

// IsStaircase reports whether no step covers another, as Merge ensures.
func (r *Register) IsStaircase() bool {
	for i := 1; i < len(r.steps); i++ {
		if compare(r.steps[i-1], r.steps[i]) >= 0 || r.steps[i-1].VisibleAt >= r.steps[i].VisibleAt {
			return false
		}
	}
	return true
}

// Top returns the best stored bid, visible or not, or nil.
func (r *Register) Top() *auction.Bid {
	if len(r.steps) == 0 {
		return nil
	}
	return r.steps[len(r.steps)-1].Bid
}

// Winner returns the best step that is visible as of a moment of network time, or is past its deadline. Its Bid is nil if none is.
func (r *Register) Winner(asOf, now time.Duration) Step {
	for _, step := range slices.Backward(r.steps) {
		if step.VisibleAt <= asOf || step.Deadline <= now {
			return step
		}
	}
	floor, _ := r.Floor(AllSteps) // for a clock that has been put back
	return floor
}

// Outdated reports whether a bid that beats the given one is past its deadline.
func (r *Register) Outdated(bid *auction.Bid, now time.Duration) bool {
	i := firstAbove(r.tops, bid)
	return i < len(r.tops) && r.tops[i].Deadline <= now
}

// FirstToBeat returns the first step that came with a better rank than the given one.
func (r *Register) FirstToBeat(rank *auction.Rank) (step Step, found bool) {
	if i := sort.Search(len(r.tops), func(i int) bool { return r.tops[i].Bid.Rank.Beats(rank) }); i < len(r.tops) {
		return r.tops[i], true
	}
	return Step{}, false
}

// BeatenFrom returns the time from which the winner beats a bid, unless it never does or that may have been forgotten.
func (r *Register) BeatenFrom(bid *auction.Bid) (at time.Duration, known bool) {
	i := firstAbove(r.steps, bid)
	if i == len(r.steps) || i == 0 && r.floored {
		return 0, false
	}
	return r.steps[i].VisibleAt, true
}

func firstAbove(steps []Step, bid *auction.Bid) int {
	return sort.Search(len(steps), func(i int) bool { return Compare(steps[i].Bid, bid) > 0 })
}

// NextChange returns how long it is until Winner moves up a step, if it will.
func (r *Register) NextChange(asOf, now time.Duration) (wait time.Duration, pending bool) {
	for _, step := range slices.Backward(r.steps) {
		due := min(step.VisibleAt-asOf, step.Deadline-now)
		if due <= 0 {
			break
		}
		if !pending || due < wait {
			wait, pending = due, true
		}
	}
	return wait, pending
}

// Clone returns a copy that shares nothing that changes.
func (r *Register) Clone() Register {
	return Register{steps: slices.Clone(r.steps), floored: r.floored, tops: slices.Clip(r.tops), batched: r.batched, changedAt: r.changedAt, owner: r.owner}
}

// Steps returns the staircase, lowest first. It is valid until the next change.
func (r *Register) Steps() []Step { return r.steps }

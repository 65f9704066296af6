// Package register is the max-register CRDT that holds one auction's best bids.
//
// A plain max-register would keep only the best bid, and relays would disagree
// for as long as that bid was still on its way to some of them. So each bid
// becomes visible at a time by which every relay should have it, and the register
// keeps a short staircase: each step is higher than the last, and visible later.
package register

import (
	"slices"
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
}

// covers reports whether there is no moment at which other would be served over s.
func (s Step) covers(other Step) bool {
	return s.VisibleAt <= other.VisibleAt && compare(s, other) >= 0
}

func compare(a, b Step) int {
	if byRank := a.Bid.Rank.Compare(&b.Bid.Rank); byRank != 0 {
		return byRank
	}
	return a.Bid.ID.Compare(b.Bid.ID)
}

// Register is a staircase, lowest step first. The zero value is empty.
type Register struct {
	steps []Step
}

// Merge adds a step and reports whether that changed what will be served.
// Merging is commutative, associative and idempotent.
func (r *Register) Merge(step Step, now time.Duration) (changed bool) {
	for _, held := range r.steps {
		if held.covers(step) || held.Deadline <= now && compare(held, step) >= 0 {
			return false
		}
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
	r.dropOverdue(now)
	return true
}

// dropOverdue removes the steps below one that is past its deadline.
func (r *Register) dropOverdue(now time.Duration) {
	for i, step := range slices.Backward(r.steps) {
		if step.Deadline <= now {
			r.steps = slices.Delete(r.steps, 0, i)
			return
		}
	}
}

// Top returns the best stored bid, visible or not, or nil.
func (r *Register) Top() *auction.Bid {
	if len(r.steps) == 0 {
		return nil
	}
	return r.steps[len(r.steps)-1].Bid
}

// Winner returns the bid to serve as of a moment of network time, or nil.
func (r *Register) Winner(asOf, now time.Duration) *auction.Bid {
	for _, step := range slices.Backward(r.steps) {
		if step.VisibleAt <= asOf || step.Deadline <= now {
			return step.Bid
		}
	}
	return nil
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
func (r *Register) Clone() Register { return Register{steps: slices.Clone(r.steps)} }

// Steps returns the staircase, lowest first. It is valid until the next change.
func (r *Register) Steps() []Step { return r.steps }

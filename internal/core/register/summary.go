package register

import (
	"bytes"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Summary describes a register well enough for a peer to tell what it lacks.
type Summary struct {
	// Least is the value below which no step is of any use, once the first of Steps is visible.
	Least auction.Value
	Steps []StepName
}

// StepName stands for a step without its header.
type StepName struct {
	ID        auction.Hash
	VisibleAt time.Duration
	Raises    bool
}

// Depth says how much of the staircase two relays reconcile.
type Depth bool

// The top step is all that the freshness promise needs. Lower steps only help relays
// agree, and a voter has nearly always had them by the time a pull has crossed an ocean.
const (
	TopStep  Depth = false
	AllSteps Depth = true
)

func (r *Register) downTo(depth Depth) []Step {
	if depth == TopStep && len(r.steps) > 1 {
		return r.steps[len(r.steps)-1:]
	}
	return r.steps
}

// Floor returns the step that stands for all below it, if any are forgotten or left out at a depth.
func (r *Register) Floor(depth Depth) (floor Step, found bool) {
	if steps := r.downTo(depth); len(steps) > 0 && (depth == TopStep || r.floored) {
		return steps[0], true
	}
	return Step{}, false
}

// Summarize describes the register to a peer.
func (r *Register) Summarize(depth Depth) (s Summary) {
	if floor, found := r.Floor(depth); found {
		s.Least = floor.Bid.Rank.Value
	}
	for _, step := range r.downTo(depth) {
		s.Steps = append(s.Steps, StepName{ID: step.Bid.ID, VisibleAt: step.VisibleAt, Raises: step.Bid.Raises})
	}
	return s
}

// MissingFrom returns the steps that the summarized register may lack.
func (r *Register) MissingFrom(s Summary, depth Depth) (missing []Step) {
	for _, step := range r.downTo(depth) {
		tooLow := bytes.Compare(step.Bid.Rank.Value[:], s.Least[:]) < 0
		if depth == TopStep { // a better top stands for this one only from when it is visible
			tooLow = tooLow && slices.ContainsFunc(s.Steps, func(top StepName) bool { return top.VisibleAt <= step.VisibleAt })
		}
		held := slices.ContainsFunc(s.Steps, func(name StepName) bool {
			return name.ID == step.Bid.ID && name.VisibleAt <= step.VisibleAt
		})
		if !tooLow && !held {
			missing = append(missing, step)
		}
	}
	return missing
}

// AppendNames adds the names of the steps below the top that are visible from a time on.
func (r *Register) AppendNames(names []StepName, from time.Duration) []StepName {
	for _, step := range r.steps[:max(len(r.steps)-1, 0)] {
		if step.VisibleAt >= from {
			names = append(names, StepName{ID: step.Bid.ID, VisibleAt: step.VisibleAt, Raises: step.Bid.Raises})
		}
	}
	return names
}

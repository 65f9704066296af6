package auction

import (
	"math"
	"time"
)

// Retiming makes slots shorter from one on, as EIP-8198 has a fork do.
type Retiming struct {
	From   Slot          `json:"from"`
	Length time.Duration `json:"length_ns"`
}

// Cadence says when slots start, counted from genesis. They never get longer, so a wait of one First always spans a slot.
type Cadence struct {
	First time.Duration
	// Later is in order of slot.
	Later []Retiming
}

// Retimings gives those that are scheduled now. It must not block, and is nil for a chain that has none.
type Retimings func() []Retiming

// After returns the cadence of a chain whose slots began at a length.
func (r Retimings) After(first time.Duration) Cadence {
	if r == nil {
		return Cadence{First: first}
	}
	return Cadence{first, r()}
}

// stretch returns the last run of equal slots that has begun by both a slot and a time, and when it began.
func (c Cadence) stretch(slot Slot, at time.Duration) (run Retiming, began time.Duration) {
	run.Length = c.First
	for _, next := range c.Later {
		begins := began + run.span(next.From)
		if next.From > slot || begins > at {
			break
		}
		run, began = next, begins
	}
	return run, began
}

// span is how long the run takes to reach a slot. It stops at 73 years, so that no slot that a client names can overflow a sum.
func (r Retiming) span(to Slot) time.Duration {
	return time.Duration(min(to-r.From, Slot(math.MaxInt64/4/r.Length))) * r.Length //nolint:gosec // it is bounded here
}

// Start returns when a slot starts.
func (c Cadence) Start(slot Slot) time.Duration {
	run, began := c.stretch(slot, math.MaxInt64)
	return began + run.span(slot)
}

// SlotAt returns the slot that contains a time, or slot 0 before genesis.
func (c Cadence) SlotAt(at time.Duration) Slot {
	run, began := c.stretch(math.MaxUint64, at)
	return run.From + Slot(max(at-began, 0)/run.Length) //nolint:gosec // not negative
}

// LengthOf returns how long a slot lasts.
func (c Cadence) LengthOf(slot Slot) time.Duration {
	run, _ := c.stretch(slot, math.MaxInt64)
	return run.Length
}

// Shortest returns the length that slots will end up with.
func (c Cadence) Shortest() time.Duration { return c.LengthOf(math.MaxUint64) }

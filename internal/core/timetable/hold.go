package timetable

import "time"

const (
	// longestHold outlasts an ordinary burst, with the start of its slot.
	longestHold = 6 * time.Second
	// After it, work has a turn in every turnEvery, or unbroken bidding would stop repair and fill the disks.
	turn, turnEvery = 250 * time.Millisecond, time.Second
	// shortestBreak is the least time between two holds that is of any use.
	shortestBreak = 500 * time.Millisecond
)

// Hold keeps background work out of bursts of bids, but never stops it for good. Its times are monotonic.
type Hold struct{ since, until time.Duration }

// Extend holds work back for at least some time from now.
func (h *Hold) Extend(now, pause time.Duration) {
	if pause <= 0 {
		return
	}
	if h.until == 0 || now-h.until >= shortestBreak {
		h.since = now
	}
	h.until = max(h.until, now+pause)
}

// Left returns how long work must wait before it asks again, or zero if it may go on.
func (h *Hold) Left(now time.Duration) time.Duration {
	next := h.since + longestHold
	if now >= next {
		into := (now - next) % turnEvery
		if into < turn {
			return 0
		}
		next = now - into + turnEvery
	}
	return max(min(h.until, next)-now, 0)
}

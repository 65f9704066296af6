package sim

import (
	"math"
	"time"
)

const never = time.Duration(math.MaxInt64 / 4)

// agenda is true time, counted from genesis, and the events still to come.
type agenda struct {
	now time.Duration
	// events is a binary heap. container/heap would allocate for every event.
	events []event
	serial uint64
}

type event struct {
	at     time.Duration
	serial uint64
	do     func()
}

func (e *event) before(other *event) bool {
	return e.at < other.at || e.at == other.at && e.serial < other.serial
}

func (a *agenda) after(wait time.Duration, do func()) { a.at(a.now+wait, do) }

func (a *agenda) at(when time.Duration, do func()) {
	a.serial++
	a.events = append(a.events, event{at: max(when, a.now), serial: a.serial, do: do})
	for i := len(a.events) - 1; i > 0 && a.events[i].before(&a.events[(i-1)/2]); i = (i - 1) / 2 {
		a.events[i], a.events[(i-1)/2] = a.events[(i-1)/2], a.events[i]
	}
}

func (a *agenda) pop() event {
	first, last := a.events[0], len(a.events)-1
	a.events[0] = a.events[last]
	a.events = a.events[:last]
	for i, child := 0, 1; child < last; i, child = child, 2*child+1 {
		if child+1 < last && a.events[child+1].before(&a.events[child]) {
			child++
		}
		if !a.events[child].before(&a.events[i]) {
			break
		}
		a.events[i], a.events[child] = a.events[child], a.events[i]
	}
	return first
}

func (a *agenda) runUntil(end time.Duration) {
	for len(a.events) > 0 && a.events[0].at <= end {
		next := a.pop()
		a.now = next.at
		next.do()
	}
	a.now = max(a.now, end)
}

func (a *agenda) runFor(span time.Duration) { a.runUntil(a.now + span) }

// trouble is a condition that overlapping faults may cause. It remembers when
// it last held, which is how a check knows whether a promise applied.
type trouble struct {
	causes int
	seen   bool
	lastAt time.Duration
}

func (t *trouble) active() bool { return t.causes > 0 }

func (t *trouble) begin() { t.causes++ }

func (t *trouble) end(now time.Duration) { t.causes--; t.flash(now) }

// flash records a trouble that lasts only an instant.
func (t *trouble) flash(now time.Duration) { t.seen, t.lastAt = true, now }

func (t *trouble) absentSince(at time.Duration) bool {
	return t.causes == 0 && (!t.seen || t.lastAt < at)
}

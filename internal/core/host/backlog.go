package host

import (
	"slices"
	"time"
)

// After a hold-up, a relay may take catchUpFactor times as long to read what came meanwhile, up to longestCatchUp.
const (
	catchUpFactor  = 4
	longestCatchUp = 400 * time.Millisecond
)

// backlog says that what has come since one instant may lie unread until another.
type backlog struct{ since, until time.Duration }

// firstBacklog allows for a hold-up that a new node did not see. The news of its roster may have lain unread, with requests behind it.
func firstBacklog(now time.Duration) []backlog {
	return []backlog{{since: now - time.Hour, until: now + longestCatchUp}}
}

// noteBacklog is for an event that comes long after the timer should have, before the clocks move to it.
func (h *Host) noteBacklog(now time.Duration) {
	b := backlog{since: h.Now, until: now + min(catchUpFactor*(now-h.wake), longestCatchUp)}
	if last := len(h.backlogs) - 1; last >= 0 && h.wake < h.heldUpAt { // that timer has still not fired
		b.since, h.backlogs = h.backlogs[last].since, h.backlogs[:last]
	}
	h.backlogs = append(slices.DeleteFunc(h.backlogs, func(b backlog) bool { return b.until < now }), b)
}

// Backlog returns how long a hold-up may have kept the current event unread.
func (h *Host) Backlog() time.Duration {
	for _, b := range h.backlogs {
		if h.Now <= b.until {
			return h.Now - b.since
		}
	}
	return 0
}

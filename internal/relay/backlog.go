package relay

import "time"

// backlogMemory outlasts the gap between two looks at a relay's health.
const backlogMemory = 5 * time.Second

// backlog is how long peers' messages have lately waited at this relay.
type backlog struct {
	// longest is that of the period which began at since, and of the one before.
	longest [2]time.Duration
	since   time.Duration
}

func (b *backlog) note(waited, now time.Duration) {
	switch age := now - b.since; {
	case age >= 2*backlogMemory:
		b.longest, b.since = [2]time.Duration{}, now
	case age >= backlogMemory:
		b.longest, b.since = [2]time.Duration{0, b.longest[0]}, now
	}
	b.longest[0] = max(b.longest[0], waited)
}

// behind returns the longest recent wait, and how many messages have ever been dropped unread.
func (d *driver) behind() (waited time.Duration, shed uint64) {
	now := d.now().Mono
	d.inboxMu.Lock()
	defer d.inboxMu.Unlock()
	d.backlog.note(0, now)
	return max(d.backlog.longest[0], d.backlog.longest[1]), d.inbox.Shed
}

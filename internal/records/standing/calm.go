package standing

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// A voter can acknowledge a write, lose it, and be refilled by others whom the write has yet to reach. They then complete
// a quorum of which one copy is whole and lacks the write. A new voter can likewise take in the old ones just before they complete one.
// But a refill meets every quorum, so one of them helped with it.
// Each acknowledgement says how long ago its sender last did that, and a write that is older is made again.

// Tier is a relay's part in a write. News goes only up the tiers, since each hop makes it seem more recent.
type Tier int

// The tiers.
const (
	Holder Tier = iota
	Coordinator
	Writer
)

type calm struct {
	// helped has the attempt in which each voter was last refilled from here.
	helped map[roster.RelayID]uint64
	// since has the latest refill that each tier may know of.
	since [Writer + 1]time.Duration
}

func (c *Copy) helps(voter roster.RelayID, attempt uint64) {
	if c.calm.helped == nil {
		c.calm.helped = map[roster.RelayID]uint64{}
	}
	if known, found := c.calm.helped[voter]; !found || known != attempt {
		c.calm.helped[voter] = attempt
		c.disturb()
	}
}

// disturb notes a refill, or that the copy cannot know of earlier ones.
func (c *Copy) disturb() { c.calm.since[Holder] = c.relay.now }

// Calm returns how long ago the last refill was, for an acknowledgement that is sent now.
func (c *Copy) Calm(as Tier) time.Duration { return c.relay.now - c.calm.since[as] }

// Acknowledged takes in the Calm of a reply.
func (c *Copy) Acknowledged(by Tier, calm time.Duration) {
	const drift = 49 // two relays' clocks may differ by one part in this many
	c.calm.since[by+1] = max(c.calm.since[by+1], c.relay.now-calm+calm/drift)
}

// Stands reports whether a write that a quorum has acknowledged is confirmed, given when it began.
func (c *Copy) Stands(began time.Duration) bool { return began >= c.calm.since[Writer] }

package admission

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/protocol/auction"
)

const (
	// pipelineDepth is how many of a region's launches may be in NICs, queues and
	// disks at once, as opposed to on a long link. Two keep the slowest stage busy
	// without a queue in front of it.
	pipelineDepth = 2
	// lostAfter is when a launch stops counting as late, and counts as lost.
	lostAfter = time.Second
	// A launch never shuts the gate for more than this many times its nominal
	// transfer time: a small payload that is late says that something has died,
	// not that the links are full.
	maxSlowdown = 8
)

type passage struct {
	id auction.Hash
	// due is when the bid would be stored if only the length of the links counted.
	due time.Duration
}

// Pace sets the time between turns from how launches have fared. A fixed rate
// would be right for one network only: above what the links, cores and disks can
// take, queues grow until no bid is stored in time.
type Pace struct {
	// transfer is the nominal time to send the last launch on.
	transfer time.Duration
	pending  []passage // oldest first
	// delays are how late the last three launches were stored. Their median ignores one lost packet.
	delays [3]time.Duration
}

// Launched records a payload that passed through the gate.
func (p *Pace) Launched(id auction.Hash, transfer, due time.Duration) {
	if !slices.ContainsFunc(p.pending, func(launch passage) bool { return launch.id == id }) {
		p.transfer, p.pending = transfer, append(p.pending, passage{id: id, due: due})
	}
}

// Stored records that most regions hold a bid.
func (p *Pace) Stored(id auction.Hash, now time.Duration) {
	p.pending = slices.DeleteFunc(p.pending, func(launch passage) bool {
		if launch.id == id {
			p.delays = [3]time.Duration{now - launch.due, p.delays[0], p.delays[1]}
		}
		return launch.id == id
	})
}

// Interval returns the time to leave between two turns.
func (p *Pace) Interval(now time.Duration) time.Duration {
	p.pending = slices.DeleteFunc(p.pending, func(launch passage) bool { return now-launch.due > lostAfter })
	sorted := p.delays
	slices.Sort(sorted[:])
	delay := sorted[1]
	if len(p.pending) > 1 {
		// Launches that are overdue now need not finish to show that there is a queue.
		delay = max(delay, now-p.pending[1].due)
	}
	return max(TurnInterval, p.transfer, min(delay/pipelineDepth, maxSlowdown*max(p.transfer, TurnInterval/2)))
}

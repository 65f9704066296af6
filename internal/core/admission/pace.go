package admission

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

const (
	// pipelineDepth is how many of a region's launches may be in NICs, queues and
	// disks at once, as opposed to on a long link. Two keep the slowest stage busy
	// without a queue in front of it.
	pipelineDepth = 2
	// lostAfter is when a launch stops counting as late, and counts as lost.
	lostAfter = 3 * time.Second

	// A run of payloads that share little is launched at thriftyRate, in new bytes a
	// second, or every longestThrift. Each is written by a dozen disks, and is overtaken at once.
	thriftyRate   = 10_000_000
	longestThrift = 150 * time.Millisecond

	// Lateness alone spaces turns by no more than longestSpacing: a small payload
	// that is late says that something has died, not that the links or disks are behind.
	longestSpacing = 4 * TurnInterval
	// A backlog shuts the gate until it clears, or would have at slowestRate, in case it was lost.
	slowestRate     = 2_500_000
	longestShutdown = 1500 * time.Millisecond
)

// Passage is one launch, as its gate sees it.
type Passage struct {
	ID auction.Hash
	// NewBytes is how much of the payload no earlier bid had, and Transfer the nominal time to send that on.
	NewBytes int
	Transfer time.Duration
	// Due is when the bid would be stored if only the length of the links counted.
	Due time.Duration
}

// Pace sets the time between turns from how launches have fared. A fixed rate
// would be right for one network only: above what the links, cores and disks can
// take, queues grow until no bid is stored in time.
type Pace struct {
	transfer time.Duration // of the last launch
	pending  []Passage     // oldest first
	sizes    lastThree[int]
	// delays are how late launches were stored. Their median ignores one lost packet.
	delays lastThree[time.Duration]
}

// Launched records a payload that passed through the gate.
func (p *Pace) Launched(launch Passage) {
	if p.position(launch.ID) < 0 {
		p.transfer, p.pending = launch.Transfer, append(p.pending, launch)
		p.sizes.add(launch.NewBytes)
	}
}

// Stored records that most regions hold a bid. Launches that it has passed are not in a queue, and no longer count.
func (p *Pace) Stored(id auction.Hash, now time.Duration) {
	if at := p.position(id); at >= 0 {
		p.delays.add(now - p.pending[at].Due)
		p.pending = slices.Delete(p.pending, 0, at+1)
	}
}

func (p *Pace) position(id auction.Hash) int {
	return slices.IndexFunc(p.pending, func(launch Passage) bool { return launch.ID == id })
}

// Interval returns the time to leave between two turns.
func (p *Pace) Interval(now time.Duration) time.Duration {
	p.pending = slices.DeleteFunc(p.pending, func(launch Passage) bool { return now-launch.Due > lostAfter })
	return max(TurnInterval, p.transfer, p.thrift(), p.spacing(now), p.backlog(now))
}

// thrift goes by the smallest recent launch, as an auction's first payloads are all new even if the rest share.
func (p *Pace) thrift() time.Duration {
	return min(timeFor(slices.Min(p.sizes[:]), thriftyRate), longestThrift)
}

// spacing keeps pipelineDepth launches in the slowest stage.
func (p *Pace) spacing(now time.Duration) time.Duration {
	delay := p.delays.median()
	if len(p.pending) > 1 {
		// Launches that are overdue now need not finish to show that there is a queue.
		delay = max(delay, now-p.pending[1].Due)
	}
	return min(delay/pipelineDepth, longestSpacing)
}

// backlog is the wait for the overdue launches that are queued behind the oldest.
func (p *Pace) backlog(now time.Duration) time.Duration {
	bytes := 0
	for i, launch := range p.pending {
		if i > 0 && now > launch.Due {
			bytes += launch.NewBytes
		}
	}
	return min(timeFor(bytes, slowestRate), longestShutdown)
}

func timeFor(bytes, bytesPerSecond int) time.Duration {
	return time.Duration(bytes) * time.Second / time.Duration(bytesPerSecond)
}

type lastThree[T int | time.Duration] [3]T

func (l *lastThree[T]) add(newest T) { *l = lastThree[T]{newest, l[0], l[1]} }

func (l *lastThree[T]) median() T {
	sorted := *l
	slices.Sort(sorted[:])
	return sorted[1]
}

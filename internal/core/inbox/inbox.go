// Package inbox orders the peers' messages that a relay has read and not yet handled.
//
// A relay that keeps up empties it after every batch of packets. For one that falls behind, first in, first out would
// be a trap: peers repeat what is unanswered, and each repeat makes the next answer later. So what a signed block waits for
// goes first, a question takes the place of the one that it repeats, and what is too old to matter is dropped.
package inbox

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/node"
)

const (
	// Turn is how many messages a relay handles before it looks for more urgent ones. Their votes share a checkpoint.
	Turn = 64
	// maxWaiting is more than a relay handles in the second for which most of them matter.
	maxWaiting = 16384
	// patience is how long a message must have waited for a repeat to take its place.
	patience = host.LateTimer
)

// Inbox is ready for use, and not safe for concurrent use.
type Inbox struct {
	// lines has one for each rank. All but the first are served in rounds, so that none starves.
	lines [ranks]line
	// left is how many of each line belong to the round under way.
	left    [ranks]int
	waiting map[question]*entry
	// Shed counts the messages that were dropped.
	Shed uint64
}

type entry struct {
	node.Received
	traits
	// placed is when its place in line was taken, which may have been by a message that it repeats.
	arrived, placed time.Duration
}

type line []*entry

func (l *line) pop() *entry {
	e := (*l)[0]
	(*l)[0], *l = nil, (*l)[1:]
	return e
}

// Len returns how many messages wait.
func (b *Inbox) Len() (count int) {
	for _, l := range b.lines {
		count += len(l)
	}
	return count
}

// Add takes a message that reached the machine at a time.
func (b *Inbox) Add(m node.Received, arrived time.Duration) {
	e := &entry{m, traitsOf(m), arrived, arrived}
	earlier := b.waiting[e.question]
	if earlier != nil && arrived-earlier.placed >= patience {
		// It keeps its place in line, or a peer that asked often enough would never be answered.
		if b.Shed++; e.asked >= earlier.asked {
			earlier.Received, earlier.traits, earlier.arrived = m, e.traits, arrived
		}
		return
	}
	if len(b.lines[e.rank]) >= maxWaiting {
		b.take(e.rank)
		b.Shed++
	}
	if b.lines[e.rank] = append(b.lines[e.rank], e); earlier == nil && e.question != (question{}) {
		if b.waiting == nil {
			b.waiting = map[question]*entry{}
		}
		b.waiting[e.question] = e
	}
}

// Next returns the message to handle now, if there is one, and how long it has waited.
func (b *Inbox) Next(now time.Duration) (m node.Received, waited time.Duration, found bool) {
	for b.Len() > 0 {
		e := b.take(b.nextRank())
		if waited = now - e.arrived; !e.expires || waited < host.VoteLifetime {
			return e.Received, waited, true
		}
		b.Shed++
	}
	return m, 0, false
}

func (b *Inbox) nextRank() rank {
	if len(b.lines[sale]) > 0 {
		return sale
	}
	if b.left[news]+b.left[pull] == 0 {
		b.left[news], b.left[pull] = len(b.lines[news]), len(b.lines[pull])
	}
	if b.left[news] > 0 {
		return news
	}
	return pull
}

func (b *Inbox) take(r rank) *entry {
	e := b.lines[r].pop()
	if b.left[r] = max(b.left[r]-1, 0); b.waiting[e.question] == e {
		delete(b.waiting, e.question)
	}
	return e
}

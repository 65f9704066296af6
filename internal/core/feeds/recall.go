package feeds

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// No node repeats an announcement, and none can be asked for one. But a node can be asked to build a block, which has
// the same attributes. That costs it some work, so it is done only for an auction that no relay seems to have heard of.

// PeersFirst is how long a relay waits to hear of an auction from its peers, before it asks.
const PeersFirst = 300 * time.Millisecond

// Recall asks a node what it builds a slot on.
type Recall struct {
	Slot auction.Slot
	// spokeAt dates the node's last word before it was asked.
	spokeAt int
}

// Unheard reports whether a node may have announced a slot in a gap of its stream, and no auction on its head is known.
func (s *Set) Unheard(f *Feed, slot auction.Slot) (_ Recall, unheard bool) {
	if !f.knowsHead() || slot > f.joined || slot <= f.HeadSlot() {
		return Recall{}, false
	}
	for _, a := range f.announced {
		if a.key().Slot >= slot && a.stream == f.stream {
			return Recall{}, false
		}
	}
	for key, root := range s.watched {
		if key.Slot == slot && root == f.forks.head && f.stance(key, root, s.watched) == auction.OnChain {
			return Recall{}, false
		}
	}
	return Recall{slot, f.spokeAt}, true
}

// Answers reports whether a block that the node built stands for its announcement. It may be older than an event
// that has been read since, or newer than one that has not.
func (f *Feed) Answers(q Recall, root auction.Hash) bool {
	return f.knowsHead() && q.spokeAt == f.spokeAt && root == f.forks.head
}

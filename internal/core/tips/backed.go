package tips

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// While most beacon nodes are down or silent, bids are acknowledged on the word of the few that are left, and
// a quorum's may later contradict it. Each voter's tip says where it has voted in that way, so every fresh relay knows.
// A quorum that corrects itself is no such case. That it once agreed may become known only afterwards, so tips say what they have corrected.

// Back notes that this voter is about to vote in an auction.
func (t *Table) Back(key auction.Key, wall time.Duration) {
	if !slices.Contains(t.heard.Backed, key) && !t.quorumEverAnnounced(key) {
		t.heard.Backed = union(t.heard.Backed, []auction.Key{key})
		t.reviseOwn(wall, true)
	}
}

func (t *Table) quorumEverAnnounced(key auction.Key) bool {
	return t.quorum(func(tip *Tip) bool {
		return tip.on(key).Announced || tip.holds(key) || slices.Contains(tip.Corrected, key)
	})
}

// correctedBy returns what a tip will have corrected once it has other words. The latest slots' are kept.
func (t *Tip) correctedBy(words []auction.Word, oldest auction.Slot) []auction.Key {
	var were []auction.Key
	for _, w := range t.Words {
		if w.Announced || w.Placed {
			were = append(were, w.Key)
		}
	}
	were = slices.DeleteFunc(union(were, t.Corrected), func(key auction.Key) bool { return key.Slot < oldest || auction.WordOn(words, key).Announced })
	return were[max(len(were)-maxKept, 0):]
}

// settle takes back the note of each auction that a quorum has announced, or that is over.
func (t *Table) settle(wall time.Duration) {
	settled := func(key auction.Key) bool { return key.Slot < t.oldest || t.quorumEverAnnounced(key) }
	if slices.ContainsFunc(t.heard.Backed, settled) {
		t.heard.Backed = slices.DeleteFunc(slices.Clone(t.heard.Backed), settled)
		t.reviseOwn(wall, true)
	}
}

// MayBeBacked reports whether a bid may have been acknowledged in an auction that no quorum has announced.
func (t *Table) MayBeBacked(key auction.Key, fresh Fresh) bool {
	backs := func(tip *Tip) bool { return slices.Contains(tip.Backed, key) }
	return t.any(backs) && !t.quorumEverAnnounced(key) && t.mayBeQuorum(backs, fresh)
}

// AnnouncesParent reports whether this relay's own feed has a key's slot and parent live, under any attributes.
func (t *Table) AnnouncesParent(key auction.Key) bool {
	if root := t.apartOn(key); root != (auction.Hash{}) {
		return slices.ContainsFunc(t.OnRoot(key, root), t.own.holds)
	}
	return t.own.onParent(key, isLive)
}

func union(a, b []auction.Key) []auction.Key {
	keys := slices.Concat(a, b)
	slices.SortFunc(keys, auction.Key.Compare)
	return slices.Compact(keys)
}

// IsSeenGone reports whether an auction is abandoned, and some node has seen its own parent go.
// That another root of the same hash has gone is a reason not to serve it, and none to serve less than its bids.
func (t *Table) IsSeenGone(key auction.Key, fresh Fresh) bool {
	return t.Judge(key, fresh) == Abandoned && t.any(func(tip *Tip) bool { return tip.on(key).Stance.IsAbandoned() })
}

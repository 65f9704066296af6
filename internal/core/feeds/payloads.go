package feeds

import (
	"maps"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// In a gap of its stream a node may have left out a Gloas payload, or taken one up, so it is asked which it builds on.
// An answer stands in for the announcement that was missed. It overrules none that was heard, and lasts only until the node's next word.

// Question asks whether a node builds a slot on a block's payload.
type Question struct {
	Slot          auction.Slot
	Root, Payload auction.Hash
	// spokeAt dates the node's last word before it was asked.
	spokeAt int
}

func (f *Feed) question(key auction.Key, root auction.Hash) Question {
	return Question{key.Slot, root, key.Parent, f.spokeAt}
}

// Questions returns what a node has yet to confirm.
func (s *Set) Questions(f *Feed) (open []Question) {
	for _, key := range slices.SortedFunc(maps.Keys(s.watched), auction.Key.Compare) {
		root := s.watched[key]
		b, q := f.forks.find(root), f.question(key, root)
		missed := f.knowsHead() && key.Slot <= f.joined && b.payload == key.Parent && b.standing == onChain && !f.buildsOn(key)
		if missed && !f.wasHeardToLeaveOut(key, root) && !f.confirms(key, root) && !slices.Contains(open, q) {
			open = append(open, q)
		}
	}
	return open
}

// Confirm takes a node's answer that it builds on a payload.
func (f *Feed) Confirm(q Question) { f.confirmed = appendBounded(f.confirmed, q, maxAnnounced) }

func (f *Feed) confirms(key auction.Key, root auction.Hash) bool {
	return f.knowsHead() && slices.Contains(f.confirmed, f.question(key, root))
}

// wasHeardToLeaveOut reports whether the node builds without a payload that cannot just have come in a gap.
func (f *Feed) wasHeardToLeaveOut(key auction.Key, root auction.Hash) bool {
	return f.buildsAround(key, root) && slices.ContainsFunc(f.announced, func(a announcement) bool {
		return a.key().Slot == key.Slot && (a.stream == f.stream || a.key().Parent == key.Parent)
	})
}

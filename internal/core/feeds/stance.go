package feeds

import (
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// stance judges an auction, whoever announced it.
func (f *Feed) stance(key auction.Key, root auction.Hash, watched roots) auction.Stance {
	if i := slices.IndexFunc(f.announced, func(a announcement) bool { return a.key() == key }); i >= 0 {
		return f.stanceOnOwn(&f.announced[i], f.isCurrent(i), watched)
	}
	if !f.Connected && f.stuckBefore(key.Slot) {
		return auction.Unknown
	}
	return f.stanceOn(key, root, watched)
}

// isCurrent reports whether no later announcement has the same slot and parent.
func (f *Feed) isCurrent(i int) bool {
	return !slices.ContainsFunc(f.announced[i+1:], func(later announcement) bool { return later.key().Bare() == f.announced[i].key().Bare() })
}

// objects reports whether a node's stance on an auction is a reason to disbelieve another that has it on the chain.
// That it builds without a payload is none if it is known never to have had that payload.
func (f *Feed) objects(key auction.Key, root auction.Hash, stance auction.Stance, watched roots) bool {
	if stance.IsOnChain() {
		return false
	}
	if stance.IsAbandoned() || stance == auction.Doubtful && (f.forks.find(root).threatened || f.mayHaveWithheld(key, root)) {
		return true
	}
	for i := range f.announced {
		if a := &f.announced[i]; a.key().Bare() == key.Bare() && f.stanceOnOwn(a, f.isCurrent(i), watched) >= auction.Doubtful {
			return true
		}
	}
	return false
}

// stanceOnOwn judges one of the node's own announcements. Current says that no later one has the same slot and parent.
func (f *Feed) stanceOnOwn(a *announcement, current bool, watched roots) auction.Stance {
	b, stance := f.forks.find(a.Root), f.stanceOn(a.key(), a.Root, watched)
	switch {
	case b.resolved && b.payload == a.key().Parent && f.buildsAround(a.key(), a.Root):
		return auction.Withheld
	case (b.standing == neverOnChain || f.isMisnamed(a, watched)) && f.forks.droppedSince(a.drops, a.key().Slot):
		return auction.Doubtful
	case b.standing == neverOnChain && a.Number == 0 && f.mayLeaveOutOfAny(a.key()):
		return auction.Doubtful
	case stance < auction.Doubtful && (current || a.inGloas() && stance.IsOnChain()) && a.stream == f.stream && f.Connected:
		return auction.OnChain
	}
	return stance
}

// isMisnamed reports whether an announcement from before Gloas gives the root of the block before one that others give, and that has gone.
func (f *Feed) isMisnamed(a *announcement, watched roots) bool {
	return a.Number != 0 && f.hasRival(a.key(), watched, func(b block) bool { return b.parent == a.Root && b.isOrphaned() })
}

// mayBeAnAncestors reports whether, before Gloas, a root may stand by mistake for a later block that has gone. One of the slot
// before cannot. Nor can one that the node announced, until it drops such a block.
func (f *Feed) mayBeAnAncestors(key auction.Key, root auction.Hash) bool {
	b := f.forks.find(root)
	if b.slot+1 >= key.Slot || b.number == 0 && !f.isBeforeGloas(b) {
		return false
	}
	i := slices.IndexFunc(f.announced, func(a announcement) bool { return a.key() == key })
	return i < 0 || f.forks.droppedAbove(f.announced[i].drops, b.slot, key.Slot)
}

// stanceOn judges an auction by its parent's beacon block.
func (f *Feed) stanceOn(key auction.Key, root auction.Hash, watched roots) auction.Stance {
	b := f.forks.find(root)
	switch {
	case b.standing == orphaned:
		return auction.Orphaned
	case f.forks.leavesOut(key, root):
		return auction.Withheld
	case b.threatened || f.mayLeaveOut(key, root):
		return auction.Doubtful
	case root != f.forks.head && f.hasRival(key, watched, block.isThreatened):
		return auction.Doubtful
	case !f.Connected || !slices.Contains(f.forks.chain(), root):
		return auction.Unknown
	case root != f.forks.head && b.payload != key.Parent && f.hasRival(key, watched, block.isOrphaned):
		return auction.Unknown // a wrong root may be an ancestor's, which outlives the block that was meant
	case f.forks.carriesAfter(root, key.Parent):
		return auction.Unknown // the root is an ancestor's, given by mistake
	case f.mayCarry(b, key.Parent) && !f.buildsOn(key) && !f.confirms(key, root):
		return auction.BlockOnChain
	}
	return auction.OnChain
}

// isUnplaced reports whether a reorg may have taken a block, and the node has yet to give the header that will tell.
// If it denies that header, an event's depth tells instead. After a gap in the stream nothing does.
func (f *Feed) isUnplaced(root auction.Hash) bool {
	b := f.forks.find(root)
	if b.standing != onChain || b.placedAt == f.forks.drops {
		return false
	}
	next, missing := f.forks.missingHeader()
	return missing && f.Connected && (b.placedAt < f.forks.gapAt || !slices.Contains(f.lacked, next))
}

// isElsewhere reports whether the node's chain has every block that a slot could be built on, and this is none of them.
// Genesis takes no block's place.
func (f *Feed) isElsewhere(slot auction.Slot, root auction.Hash) bool {
	_, missing := f.forks.missingHeader()
	return f.Connected && !missing && f.HeadSlot()+1 >= max(slot, 2) && !slices.Contains(f.forks.chain(), root)
}

// isStillWithout reports whether the node has shown, since the last gap in its stream, that it builds without a parent.
func (f *Feed) isStillWithout(key auction.Key, root auction.Hash) bool {
	if !f.knowsHead() || f.Hung {
		return false
	}
	last, announced := f.lastOn(key, root)
	return f.forks.rulesOut(f.forks.chain(), root) || f.forks.leavesOut(key, root) || announced && last.key().Parent != key.Parent && last.stream == f.stream
}

// isStillWithoutChild is the same for a root that stands by mistake for its child's. Before Gloas the two cannot hold one hash.
func (f *Feed) isStillWithoutChild(key auction.Key, root auction.Hash, watched roots) bool {
	for rival, child := range watched {
		if b := f.forks.find(child); rival.Bare() == key.Bare() && b.parent == root && b.isOrphaned() && f.isBeforeGloas(b) && f.isStillWithout(rival, child) {
			return true
		}
	}
	return false
}

// mayCarry reports whether a hash may be that of a block's own payload. One that was a parent for the block's slot is older.
func (f *Feed) mayCarry(b block, hash auction.Hash) bool {
	if b.resolved {
		return b.payload == hash
	}
	if f.isBeforeGloas(b) {
		return false
	}
	return !slices.ContainsFunc(f.announced, func(a announcement) bool { return a.key().Parent == hash && b.wasSeen && a.key().Slot <= b.slot })
}

// isBeforeGloas reports whether a block's header shows that, or for one that has been on the chain, the head's.
func (f *Feed) isBeforeGloas(b block) bool {
	if !b.resolved && b.wasSeen {
		b = f.forks.find(f.forks.head)
	}
	return b.resolved && b.payload == auction.Hash{}
}

// buildsOn reports whether the node's last word on a slot has an auction's parent hash, under any root, with no gap or reorg since.
func (f *Feed) buildsOn(key auction.Key) bool {
	for _, a := range slices.Backward(f.announced) {
		if a.key().Slot == key.Slot {
			return a.key().Parent == key.Parent && a.stream == f.stream && a.drops == f.forks.drops
		}
	}
	return false
}

// mayLeaveOut reports whether the node may now build a slot on a block without the payload that an auction needs.
// A block without its payload stays a parent after the payload has come, as does the parent of a late head.
func (f *Feed) mayLeaveOut(key auction.Key, root auction.Hash) bool {
	return f.mayCarry(f.forks.find(root), key.Parent) && f.buildsAround(key, root) && !f.confirms(key, root)
}

// mayHaveWithheld adds that the node may have built on that payload before, in a gap of its stream.
func (f *Feed) mayHaveWithheld(key auction.Key, root auction.Hash) bool {
	return key.Slot <= f.joined && f.mayLeaveOut(key, root)
}

// mayLeaveOutOfAny is mayLeaveOut for a root that no block has, which may stand for any block of the slot before.
func (f *Feed) mayLeaveOutOfAny(key auction.Key) bool {
	return slices.ContainsFunc(f.announced, func(a announcement) bool {
		b := f.forks.find(a.Root)
		return b.wasSeen && b.slot+1 == key.Slot && f.mayLeaveOut(key, a.Root)
	})
}

// buildsAround reports whether the node now builds a slot on the same beacon block, but another execution block.
func (f *Feed) buildsAround(key auction.Key, root auction.Hash) bool {
	last, announced := f.lastOn(key, root)
	return announced && last.key().Parent != key.Parent
}

// lastOn returns the node's last announcement for an auction's slot that has its parent hash or its root.
func (f *Feed) lastOn(key auction.Key, root auction.Hash) (_ announcement, announced bool) {
	for _, a := range slices.Backward(f.announced) {
		if a.key().Bare() == key.Bare() || a.key().Slot == key.Slot && a.Root == root {
			return a, true
		}
	}
	return announcement{}, false
}

func (f *Feed) hasRival(key auction.Key, watched roots, meets func(block) bool) bool {
	for rival, root := range watched {
		if rival.Bare() == key.Bare() && meets(f.forks.find(root)) {
			return true
		}
	}
	return false
}

// stuckBefore reports whether the node's last word may have come before a slot was on sale. After a missed slot, that is so of a sound node too.
func (f *Feed) stuckBefore(slot auction.Slot) bool {
	return f.latest != 0 && f.latest < slot && f.HeadSlot()+1 < slot
}

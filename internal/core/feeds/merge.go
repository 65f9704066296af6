package feeds

import (
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// word is what the nodes say of an auction, whoever announced it.
func (s *Set) word(key auction.Key, root auction.Hash) auction.Word {
	w := auction.Word{Key: key, Stance: s.stance(key, root)}
	w.Elsewhere = slices.ContainsFunc(s.feeds, func(f *Feed) bool {
		return w.Stance.IsAbandoned() && f.isStillWithout(key, root) || w.Stance == auction.Unknown && f.isStillWithoutChild(key, root, s.watched)
	})
	if w.Stance != auction.Doubtful {
		return w
	}
	otherGround := false
	for _, f := range s.feeds {
		b, stance := f.forks.find(root), f.stance(key, root, s.watched)
		doubts, dropped := stance >= auction.Doubtful || f.objects(key, root, stance, s.watched), b.threatened || b.isOrphaned()
		w.Shaken = w.Shaken || doubts && (dropped || f.mayHaveWithheld(key, root))
		otherGround = otherGround || doubts && !dropped || f.mayLeaveOut(key, root)
	}
	w.OnlyShaken = w.Shaken && !otherGround
	return w
}

// stance merges what each node says of an auction. A node that is slow looks just like one that
// still has the parent, so one that has seen it go outweighs any number that have not.
func (s *Set) stance(key auction.Key, root auction.Hash) auction.Stance {
	var vouched, doubted auction.Stance
	var vouchers []*Feed
	for _, f := range s.feeds {
		switch stance := f.stance(key, root, s.watched); {
		case !stance.IsOnChain():
			doubted = max(doubted, stance)
		case !slices.Contains(s.wellNamed, naming{root, key.Parent}) && f.mayBeAnAncestors(key, root):
		case !s.isOutlived(f) && !s.isOutranked(f, key, root):
			if vouchers = append(vouchers, f); vouched != auction.OnChain {
				vouched = stance
			}
		}
	}
	if len(vouchers) == 0 || slices.Contains(s.misnamed, key) {
		return doubted
	}
	merged := vouched
	for _, f := range s.feeds {
		stance := f.stance(key, root, s.watched)
		// While a node answers, its objection stands: the other may only be replaying what this one has left behind.
		overtakes := func(v *Feed) bool {
			return (f.Hung || !f.Connected) && v.hasKept(root, f) && stance != auction.Withheld
		}
		// A late node speaks last, of a reorg or a withheld payload that another has already seen undone.
		contradicts := func(v *Feed) bool {
			undone := stance == auction.Orphaned && v.cameBack(root, f) || stance == auction.Withheld && v.tookBack(key, root, f)
			return v.HeadSlot() > f.HeadSlot() || v.spokeAt > f.spokeAt || undone
		}
		switch {
		case !f.objects(key, root, stance, s.watched) || f.isBehind(key.Slot, root) || slices.ContainsFunc(vouchers, overtakes):
		case slices.ContainsFunc(vouchers, contradicts):
			merged = max(merged, auction.Doubtful) // either may be the one that is wrong
		default:
			merged = max(merged, auction.Doubtful, stance)
		}
	}
	return merged
}

// isOutlived reports whether a node has stopped answering, while another has not.
func (s *Set) isOutlived(f *Feed) bool {
	return f.Hung && slices.ContainsFunc(s.feeds, func(other *Feed) bool { return other.Connected && !other.Hung })
}

// isOutranked reports whether the first node that answers has another block in a parent's place, and a later one has not
// seen that block go. Neither has seen a reorg, so only the config's order says which has strayed. Many relays may share a backup.
func (s *Set) isOutranked(f *Feed, key auction.Key, root auction.Hash) bool {
	at := slices.IndexFunc(s.feeds, func(f *Feed) bool { return f.Connected && !f.Hung && !f.isAhead() })
	if at < 0 || s.feeds[at] == f {
		return false
	}
	first := s.feeds[at]
	rival := f.forks.find(first.forks.head)
	sawItGo := rival.seenToGo || rival.wasSeen && rival.isOrphaned()
	return !sawItGo && first.isElsewhere(key.Slot, root) && first.stance(key, root, s.watched) == auction.Unknown
}

// isUnplaced reports whether some node cannot yet say where an auction's parent is, and no other has it on its chain.
func (s *Set) isUnplaced(key auction.Key, root auction.Hash) bool {
	placed := func(f *Feed) bool {
		return !f.isUnplaced(root) && !s.isOutlived(f) && f.stance(key, root, s.watched).IsOnChain()
	}
	return slices.ContainsFunc(s.feeds, func(f *Feed) bool { return f.isUnplaced(root) }) && !slices.ContainsFunc(s.feeds, placed)
}

// hasKept reports whether, since a witness last spoke, the node has come back to a block as often as the
// witness saw it go, or has built on it further than the witness ever got. Anything less may be a replay.
func (f *Feed) hasKept(root auction.Hash, witness *Feed) bool {
	wentOn := root != f.forks.head && f.HeadSlot() > witness.HeadSlot() && !witness.forks.find(f.forks.head).isOrphaned()
	return f.movedAt > witness.spokeAt && (f.cameBack(root, witness) || wentOn)
}

// cameBack reports whether a node that has a block on its chain has seen it go as often as a witness has.
func (f *Feed) cameBack(root auction.Hash, witness *Feed) bool {
	return f.forks.find(root).timesDropped >= max(witness.forks.find(root).timesDropped, 1)
}

// tookBack is the same for a payload that a witness now builds without.
func (f *Feed) tookBack(key auction.Key, root auction.Hash, witness *Feed) bool {
	own, _ := f.returnsTo(key, root)
	witnessed, _ := witness.returnsTo(key, root)
	return own > witnessed
}

// isBehind reports whether the node may only have yet to reach a block, as after a crash. It is not if it has had the block, and now builds the slot without.
func (f *Feed) isBehind(slot auction.Slot, root auction.Hash) bool {
	b := f.forks.find(root)
	rebuilds := func(a announcement) bool {
		return (a.stream == f.stream || a.drops >= b.droppedAt) && a.key().Slot == slot && a.Root != root
	}
	return b.isOrphaned() && !b.seenToGo && b.slot > f.HeadSlot() && (!b.wasSeen || !slices.ContainsFunc(f.announced, rebuilds))
}

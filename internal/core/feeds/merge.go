package feeds

import "github.com/tollgate-relay/tollgate/internal/core/auction"

// stance merges what each node says of an auction. A node that hangs looks just like one that
// still has the parent, so one that has seen it go outweighs any number that have not.
func (s *Set) stance(key auction.Key, root auction.Hash) auction.Stance {
	if len(s.feeds) == 1 {
		return s.feeds[0].stance(key, root, s.watched)
	}
	stances := make([]auction.Stance, len(s.feeds))
	var vouched, doubted auction.Stance
	var newestHead auction.Slot
	var vouchedAt int
	for i, f := range s.feeds {
		if stances[i] = f.stance(key, root, s.watched); !stances[i].IsOnChain() {
			doubted = max(doubted, stances[i])
			continue
		}
		newestHead, vouchedAt = max(newestHead, f.HeadSlot()), max(vouchedAt, f.spokeAt)
		if vouched != auction.OnChain {
			vouched = stances[i]
		}
	}
	if vouched == auction.Unknown {
		return doubted
	}
	merged := vouched
	for i, f := range s.feeds {
		// A node that has gone is out of date once another has spoken, unless it knows what no other can be asked.
		outdated := !f.Connected && f.spokeAt < vouchedAt && (stances[i] != auction.Withheld || vouched == auction.OnChain)
		switch {
		case outdated || !f.objects(key, root, stances[i], s.watched):
		case f.HeadSlot() < newestHead:
			merged = max(merged, auction.Doubtful) // it may be the one that hangs
		default:
			merged = max(merged, auction.Doubtful, stances[i])
		}
	}
	return merged
}

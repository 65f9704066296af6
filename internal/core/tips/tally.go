package tips

import "github.com/tollgate-relay/tollgate/internal/core/auction"

// maxTallies bounds what askers who name many auctions can make a table keep.
const maxTallies = 64

// tally is what the tips say of one auction. Every event asks that several times, and few change a tip.
type tally struct {
	key auction.Key
	// doubted is set if any tip doubts it. The rest are a quorum's word.
	doubted, abandoned, left, announced, latest bool
	// vouching has a bit for each other voter that vouches for it, in the order of the tips.
	vouching uint64
}

// tallyOf is good until the next index.
func (t *Table) tallyOf(key auction.Key) tally {
	for i := range t.tallies {
		if known := &t.tallies[i]; known.key.SharesParent(&key) && known.key == key {
			return *known
		}
	}
	counted := tally{
		key:       key,
		doubted:   t.any(func(tip *Tip) bool { return tip.doubts(key) }),
		abandoned: t.quorum(func(tip *Tip) bool { return tip.abandons(key) }),
		left:      t.quorum(func(tip *Tip) bool { return tip.isElsewhere(key) || tip.abandons(key) }),
		announced: t.quorum(t.announcing(key)),
		latest:    t.quorum(func(tip *Tip) bool { return tip.announces(key) }),
	}
	for i := range t.tips {
		if tip := &t.tips[i]; tip.Voter != t.self && tip.vouches(key) {
			counted.vouching |= 1 << i
		}
	}
	t.tallies = append(t.tallies[:len(t.tallies)%maxTallies], counted)
	return counted
}

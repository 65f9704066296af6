package lanes

import (
	"maps"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/window"
)

// Fates is an effect: news of when the bids on one parent were replaced, once its slot is over.
// Every relay tells what it knows, since the one that took a replacement may have died.
type Fates struct {
	Slot auction.Slot
	Bids []auction.Fate
}

func (k *Keeper) tellFates() {
	for _, p := range k.window.Parents() {
		if !p.FatesTold && p.Lanes.Any() && k.TooLate(p.Key.Slot) {
			p.FatesTold = true
			k.Emit(Fates{p.Key.Slot, k.fatesOn(p)})
		}
	}
}

func (k *Keeper) fatesOn(p *window.Parent) []auction.Fate {
	fates := map[auction.Hash]auction.Fate{}
	for _, a := range k.window.Rivals(p.Key) {
		for _, r := range a.Records {
			// A pledge comes again if it passes. A firm bid matters only if it may have been sent with a sequence too.
			if bid := r.Bid; !bid.Pledged && (bid.Sequence != 0 || p.Lanes.Of(bid.Rank.Builder).Top() != nil) {
				fates[bid.ID] = fates[bid.ID].Merge(auction.Fate{ID: bid.ID, Sequence: bid.Sequence, ReplacedAt: p.ReplacedAt(bid)})
			}
		}
	}
	return slices.SortedFunc(maps.Values(fates), func(a, b auction.Fate) int { return a.ID.Compare(b.ID) })
}

package roofline

import (
	"math"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

// Offer is a bid that beats all before it, and the regions that it was sent to at once.
type Offer struct {
	Bid     *history.Bid
	Entries []string
}

// Queued returns when each of an auction's offers, or a better one, could be everywhere if they share the hardware.
// Each region uploads one at a time, and always its best. An upload has the whole access list, and what the region
// has skipped of that builder's. So this bounds relays that send lists whole, and one that sends deltas can beat it.
func (m *Model) Queued(offers []Offer) []history.Time {
	everywhere := slices.Repeat([]history.Time{math.MaxInt64}, len(offers))
	for _, region := range m.regions {
		var own []int
		for i, offer := range offers {
			if slices.Contains(offer.Entries, region) {
				own = append(own, i)
			}
		}
		free, unsent := history.Time(math.MinInt64), map[history.PublicKey]int{}
		for n, i := range own {
			bid := *offers[i].Bid
			unsent[bid.Builder] = min(unsent[bid.Builder]+bid.NewBytes, bid.Bytes)
			start := max(free, bid.Began())
			if n+1 < len(own) && offers[own[n+1]].Bid.Began() <= start {
				continue
			}
			bid.NewBytes, unsent[bid.Builder] = unsent[bid.Builder]+bid.ListBytes, 0
			path := m.Path(&bid, offers[i].Entries...)
			free, everywhere[i] = start.Add(path.Received), min(everywhere[i], start.Add(path.Visible))
		}
	}
	for i := len(offers) - 2; i >= 0; i-- {
		everywhere[i] = min(everywhere[i], everywhere[i+1])
	}
	return everywhere
}

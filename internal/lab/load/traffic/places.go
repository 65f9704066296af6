package traffic

import (
	"fmt"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// A strong builder bids one part in strongMargin more than it would.
const strongMargin = 20

// Origin returns the one of a bid's relays in whose region it starts on its way to another of them.
func (b *Bid) Origin(relay int) int {
	if b.startsAt == nil {
		return relay
	}
	return *b.startsAt
}

// relocate applies the settings that move builders. It has its own draws, so the rest of a seed's schedule stays as it is.
func (g *generator) relocate(slot auction.Slot, bids []Bid) {
	rng := Rand(g.seed, "origins", uint64(slot))
	for i := range bids {
		bid := &bids[i]
		if g.strong != nil && bid.Builder == 0 {
			wei := bid.Value.Big().Uint64()
			bid.Relays, bid.Value = g.strong, auction.Wei(wei+wei/strongMargin)
		}
		if g.settings.FarTwins && len(bid.Relays) > 1 {
			bid.startsAt = new(bid.Relays[rng.IntN(len(bid.Relays))])
		}
	}
}

// strongHome returns the strong builder's one relay, or nil if there is no such builder.
func strongHome(region string, relays []Relay, seed uint64) ([]int, error) {
	if region == "" {
		return nil, nil
	}
	regions := ByRegion(relays)
	at := slices.IndexFunc(regions, func(members []int) bool { return relays[members[0]].Region == region })
	if at < 0 {
		return nil, fmt.Errorf("traffic: strong_builder_in is %q, but no relay is in that region", region)
	}
	return []int{regions[at][Rand(seed, "strong builder", 0).IntN(len(regions[at]))]}, nil
}

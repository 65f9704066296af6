package admission

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

const (
	// raceLength is how many of a region's bids are remembered, which is more than it has in flight.
	raceLength = 8
	// mostSpacings keeps a region that has been losing in the race, so that it learns when that ends.
	mostSpacings = 4
	// rivalSilence ends a race: with no news of other regions' bids, nothing is left to yield to.
	rivalSilence = 150 * time.Millisecond
)

// race follows how a region's bids fare against those of other regions. While bids rise everywhere
// at once, one from a far region is overtaken before it can be visible, by a later and better one
// from a near region. It then wins nothing, and only slows the one that does.
type race struct {
	*host.Host
	entrants []entrant // oldest first
	rivalAt  time.Duration
}

// entrant is a bid from this region.
type entrant struct {
	key  auction.Key
	rank auction.Rank
	// earliest is the network time before which it cannot be visible.
	earliest  time.Duration
	overtaken bool
}

// note takes the news that a bid is on its way from some region.
func (r *race) note(from roster.Region, m *message.Valid) {
	if from == r.Self.Region {
		r.entrants = append(r.entrants[max(len(r.entrants)+1-raceLength, 0):], entrant{key: m.Bid.Key, rank: m.Bid.Rank, earliest: m.Earliest})
		return
	}
	r.rivalAt = r.Now
	for i := range r.entrants {
		if e := &r.entrants[i]; e.key == m.Bid.Key && m.Earliest <= e.earliest && m.Bid.Rank.Beats(&e.rank) {
			e.overtaken = true
		}
	}
}

// spacings returns how many of its usual spacings the region should leave between
// grants: one, and one more for each bid that was overtaken since the last that was not.
func (r *race) spacings() int {
	if r.Now-r.rivalAt > rivalSilence {
		return 1
	}
	spacings := 1
	for _, e := range slices.Backward(r.entrants) {
		if e.overtaken {
			spacings++
		} else if r.NetworkTime >= e.earliest {
			break
		}
	}
	return min(spacings, mostSpacings)
}

package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// grantsAgainst counts a region's grants in 2 s of rising bids, which take 150 ms to be visible. Another
// region sends a bid every 25 ms until it stops, worth what this region's were some time before.
func grantsAgainst(takes, behind, stops time.Duration) (grants int) {
	r := newRegion()
	r.inFlight.usualBytes = windowBytes / 4
	worth := func(at time.Duration) uint64 { return uint64(time.Second+at) / uint64(ms) }
	news := func(at time.Duration, from roster.Region, wei uint64, takes time.Duration) {
		r.Begin(now+at, 0, now+at)
		r.race.note(from, &message.Valid{Bid: auction.Bid{Key: onSale, Rank: *rank(wei)}, Earliest: r.NetworkTime + takes})
	}
	for at := time.Duration(0); at < 2*time.Second; at += 5 * ms {
		if at%(25*ms) == 0 && at < stops {
			news(at, 1, worth(at-behind), takes)
		}
		r.Begin(now+at, 0, now+at)
		r.onWant(host.Direct(1), &message.Want{Key: onSale, Rank: *rank(worth(at))})
		if len(r.Finish(nil)) > 0 {
			grants++
			news(at, 0, worth(at), 150*ms)
		}
	}
	return grants
}

func TestARegionYieldsOnlyWhileItsBidsAreOvertaken(t *testing.T) {
	alone := grantsAgainst(0, 0, 0)
	assert.Equal(t, 40, alone)
	assert.InDelta(t, alone/mostSpacings, grantsAgainst(110*ms, 0, time.Hour), 2, "a nearer region's bids are as good")
	assert.Equal(t, alone, grantsAgainst(150*ms, 0, time.Hour), "the other region is as far")
	assert.Equal(t, alone, grantsAgainst(110*ms, 50*ms, time.Hour), "the nearer region's bids are too low")
	assert.InDelta(t, alone/mostSpacings/2+alone/2, grantsAgainst(110*ms, 0, time.Second-rivalSilence), 2, "it stops halfway")
}

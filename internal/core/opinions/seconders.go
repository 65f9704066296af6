package opinions

import (
	"cmp"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// A second opinion follows the first by the copy's way to its region, and its own way from there. A central region's bids
// reach the far side of the world sooner by two seconders, one in each direction. The spare is asked only of simulators that keep up.

const (
	// worthRun is how much sooner a spare opinion must get a bid everywhere.
	worthRun = 15 * time.Millisecond
	// keepingUp is the most that an opinion lags by for its copy alone.
	keepingUp = 35 * time.Millisecond
	// lagMemory is how soon a region that has lagged is tried again.
	lagMemory = 2 * time.Second
)

// lag has how much later than this relay's own verdict and the links explain a region's last two opinions came.
type lag struct {
	by [2]time.Duration
	at time.Duration
}

// timeOpinion learns from an opinion that this relay has asked for.
func (p *Panel) timeOpinion(t *trial, region roster.Region) {
	if !t.awaited.Has(region) {
		return
	}
	t.awaited = t.awaited.Without(region)
	late := max(p.Now-min(t.ranAt, p.Now)-p.Peers.RoundTrip(region), 0)
	l := &p.lags[region]
	if p.Now-l.at > lagMemory {
		l.by[1] = min(late, keepingUp)
	}
	l.by, l.at = [2]time.Duration{l.by[1], late}, p.Now
}

// lagOf goes by the lesser, so that one slow run changes nothing.
func (p *Panel) lagOf(region roster.Region) time.Duration {
	if l := &p.lags[region]; p.Now-l.at <= lagMemory {
		return slices.Min(l.by[:])
	}
	return 0
}

// spread returns how long after this relay's verdict every region should have one from some seconder.
func (p *Panel) spread(seconders roster.Regions) (longest time.Duration) {
	for reader := range p.Peers.Live(p.Now).All {
		soonest := host.Forever
		for region := range seconders.All {
			soonest = min(soonest, p.Peers.OneWay(p.Self.Region, region)+p.lagOf(region)+p.Peers.OneWay(region, reader))
		}
		longest = max(longest, soonest)
	}
	return longest
}

// seconders picks the holders in other regions that are asked as a run starts. Of those that are about as good, it takes the nearest.
func (p *Panel) seconders(holders []roster.RelayID) (asked []roster.RelayID, regions roster.Regions) {
	soonest := host.Forever
	for len(asked) < 2 {
		best := -1
		for i, id := range holders {
			region := p.Roster.RegionOf(id)
			if takes := max(p.spread(regions.With(region)), p.node.Notice()-worthRun); takes < soonest-worthRun && (asked == nil || p.keepUp(regions.With(region))) {
				best, soonest = i, takes
			}
		}
		if best < 0 {
			break
		}
		asked, regions = append(asked, holders[best]), regions.With(p.Roster.RegionOf(holders[best]))
	}
	return asked, regions
}

func (p *Panel) keepUp(regions roster.Regions) bool {
	return !slices.ContainsFunc(slices.Collect(regions.All), func(region roster.Region) bool { return p.lagOf(region) > keepingUp })
}

// farHolders returns one holder in each other region that has some, the nearest first.
func (p *Panel) farHolders(slot auction.Slot, nth int) (holders []roster.RelayID) {
	for _, group := range p.node.Holders(slot) {
		if p.Roster.RegionOf(group[0]) != p.Self.Region {
			holders = append(holders, group[nth%len(group)])
		}
	}
	slices.SortStableFunc(holders, func(a, b roster.RelayID) int { return cmp.Compare(p.RoundTripTo(a), p.RoundTripTo(b)) })
	return holders
}

// Forecast returns how long the second opinion on a bid that entered here should take to reach every region. It is doubtful
// unless this region can afford to echo the bid meanwhile: the others must outvote it if none comes, even after one is lost.
func (p *Panel) Forecast(bid *auction.Bid) (wait time.Duration, doubtful bool) {
	if p.Backs(bid) {
		return 0, false
	}
	t := p.trialOf(bid.Key.Slot, questionOf(bid))
	if t.seconders == 0 {
		return 0, true
	}
	return min(t.ranAt, p.Now) + p.spread(t.seconders) - p.Now, !p.keepUp(t.seconders) || p.Peers.Live(p.Now).Len() < p.Roster.Majority()+2
}

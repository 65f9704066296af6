package peers

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// Every reply has its sender's round trips, so a voter knows the link between any two regions. It passes them on to its followers.

// noteLinks takes a region's word on its own links.
func (v *View) noteLinks(region roster.Region, paths []message.Path) {
	for to, path := range paths[:min(len(paths), len(v.regions))] {
		v.between[int(region)*len(v.regions)+to] = path.RoundTrip
	}
}

// Links returns the round trips between regions, for a follower.
func (v *View) Links() []time.Duration { return slices.Clone(v.between) }

// OneWay returns how long a packet takes between two regions.
func (v *View) OneWay(a, b roster.Region) time.Duration {
	switch n := len(v.regions); {
	case a == b:
		return 0
	case a == v.self.Region:
		return v.RoundTrip(b) / 2
	case b == v.self.Region:
		return v.RoundTrip(a) / 2
	default:
		return min(v.between[int(a)*n+int(b)], v.between[int(b)*n+int(a)]) / 2
	}
}

// Live returns the regions whose news is not overdue. If those are too few then this relay is to blame, and it returns them all.
func (v *View) Live(now time.Duration) (live roster.Regions) {
	for region := range v.roster.Regions() {
		if region == v.self.Region || !v.Quiet(region, now) {
			live = live.With(region)
		}
	}
	if live.Len() < v.roster.Majority() {
		return 1<<v.roster.Regions() - 1
	}
	return live
}

// Floor returns how long the links alone take to bring every live region a majority's receipts,
// for a payload that starts in some regions and is held in others. Quiet holders count only if they are needed.
func (v *View) Floor(from, holders roster.Regions, now time.Duration) (floor time.Duration) {
	live := v.Live(now)
	if (holders & live).Len() >= v.roster.Majority() {
		holders &= live
	}
	for reader := range live.All {
		var room [roster.MaxRegions]time.Duration
		arrivals := room[:0]
		for holder := range holders.All {
			copied := longestRoundTrip
			for source := range from.All {
				copied = min(copied, v.OneWay(source, holder))
			}
			arrivals = append(arrivals, copied+v.OneWay(holder, reader))
		}
		if slices.Sort(arrivals); len(arrivals) > 0 {
			floor = max(floor, arrivals[min(len(arrivals), v.roster.Majority())-1])
		}
	}
	return floor
}

// Jitter returns about the most that a packet to a region takes over the shortest, which is the mean for both ways together.
func (v *View) Jitter(region roster.Region) time.Duration { return v.paths[region].Jitter }

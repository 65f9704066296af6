package sim

import (
	"fmt"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/level"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// kestrelRoundTrips is in milliseconds, between us-east, us-west, eu-west, eu-north and tokyo.
var kestrelRoundTrips = [5][5]int{
	{0, 65, 70, 110, 150},
	{65, 0, 125, 160, 100},
	{70, 125, 0, 40, 175},
	{110, 160, 40, 0, 180},
	{150, 100, 175, 180, 0},
}

// shape is what stays fixed for a run.
type shape struct {
	// chainGoesOn opens a slot after the last, for verdicts that outlast it. A relay rightly doubts its clock if the chain has stopped.
	chainGoesOn  bool
	regions      []region
	slotDuration time.Duration
	// A fork shortens slots to slotDuration from quickFrom on, unless that is zero. Those before last slowLength.
	quickFrom  auction.Slot
	slowLength time.Duration
	// linkPercent scales the round trips between regions.
	linkPercent int
	// drift is the most by which a monotonic clock runs fast or slow.
	drift float64
	// farLoss is the chance that a message between regions is lost, whatever the weather.
	farLoss float64
	costs   costs
	// encodes sends every message through the codec, which is slow.
	encodes bool
	// repairs runs background repair beside each voter.
	repairs bool
	// replaceAfter, unless zero, is how long a voter may be silent before it loses its seat.
	replaceAfter time.Duration
	// firstLevel, unless zero, is that of an earlier release which founds the network.
	firstLevel level.Level

	// How often an auction has a reorg, a bid is junk, and a proposer misbehaves.
	reorgRate, junkRate, mischiefRate float64
	// turmoil adds wrong and failing beacon nodes to every slot.
	turmoil bool
	// simulation is the longest that a block simulator takes, or zero if there is none.
	simulation time.Duration
	// evenRuns has every run take that long.
	evenRuns bool
	// gloasFrom, unless zero, is the first slot in which attestations are due sooner, and every relay may see the block.
	gloasFrom auction.Slot
	// extended has how much later than usual some slots' attestations are due.
	extended map[auction.Slot]time.Duration
	// lists describes every bid's access list, if bids have one.
	lists accessList
}

type region struct {
	// site is a row of kestrelRoundTrips.
	site              int
	voters, followers int
}

// randomShape favours small networks. They are cheaper, and leave less slack.
func randomShape(d dice) shape {
	s := shape{
		slotDuration: pick(d, 1200*ms, 1200*ms, 1500*ms, 2400*ms),
		linkPercent:  pick(d, 10, 50, 100, 100),
		drift:        pick(d, 0, usualDrift, usualDrift, 0.01),
		encodes:      d.chance(0.02),
		repairs:      d.chance(0.2),
		reorgRate:    pick(d, 0, 0.3, 0.9),
		simulation:   pick(d, 0, 0, 30*ms, 100*ms),
		junkRate:     pick(d, 0, 0, 0.3),
		mischiefRate: pick(d, 0, 0.3, 0.9),
	}
	sizes := pick(d, []int{1}, []int{1, 1, 3}, []int{1, 1, 3}, []int{1, 3}, []int{1, 3}, []int{3}, []int{1, 1, 3, 3, 5, 7})
	for _, site := range d.random.Perm(len(kestrelRoundTrips))[:pick(d, 3, 3, 4, 5)] {
		s.regions = append(s.regions, region{site: site, voters: pick(d, sizes...), followers: pick(d, 0, 0, 1, 2)})
	}
	if d.chance(0.02) {
		s.regions[0].voters, s.regions[0].followers = 1, 11 // enough for followers of followers
	}
	return s
}

func (s *shape) cadence() auction.Cadence {
	if s.quickFrom == 0 {
		return auction.Cadence{First: s.slotDuration}
	}
	return auction.Cadence{First: s.slowLength, Later: []auction.Retiming{{From: s.quickFrom, Length: s.slotDuration}}}
}

func (s *shape) inGloas(slot auction.Slot) bool { return s.gloasFrom != 0 && slot >= s.gloasFrom }

func (s *shape) attestationsDue(slot auction.Slot) time.Duration {
	if s.inGloas(slot) {
		return s.cadence().LengthOf(slot)/4 + s.extended[slot]
	}
	return s.cadence().LengthOf(slot)/3 + s.extended[slot]
}

func (s shape) members() (members []roster.Member) {
	for index, r := range s.regions {
		for seat := range r.voters + r.followers {
			members = append(members, roster.Member{ID: roster.RelayID(len(members)), Region: roster.Region(index), Voter: seat < r.voters})
		}
	}
	return members
}

func (s *shape) oneWay(from, to roster.Region) time.Duration {
	return time.Duration(kestrelRoundTrips[s.regions[from].site][s.regions[to].site]*s.linkPercent) * ms / 200
}

func (s shape) String() string {
	text := fmt.Sprintf("%v slots, links at %d%%, drift %g; voters+followers:", s.slotDuration, s.linkPercent, s.drift)
	for index, r := range s.regions {
		text += fmt.Sprintf(" %c=%d+%d", 'a'+index, r.voters, r.followers)
	}
	if s.gloasFrom != 0 {
		text += fmt.Sprint("; Gloas from slot ", s.gloasFrom)
	}
	return text
}

// group is a set of relays. The checks count groups for themselves, so that a
// mistake in package roster cannot hide.
type group func(*relay) bool

func everyone(*relay) bool { return true }

func isVoter(r *relay) bool { return r.Voter }

func only(relays ...*relay) group {
	in := map[*relay]bool{}
	for _, r := range relays {
		in[r] = true
	}
	return func(r *relay) bool { return in[r] }
}

func (g group) others(r *relay) bool { return !g(r) }

func (w *world) list(g group) (relays []*relay) {
	for _, r := range w.relays {
		if g(r) {
			relays = append(relays, r)
		}
	}
	return relays
}

// inMostRegions reports whether a group has enough of the voters in a majority of regions.
func (w *world) inMostRegions(g group, enough func(members, voters int) bool) bool {
	return w.inMostRegionsOf(w.roster, g, enough)
}

func (w *world) inMostRegionsOf(of *roster.Roster, g group, enough func(members, voters int) bool) bool {
	var members, voters [roster.MaxRegions]int
	for _, id := range of.AllVoters() {
		r := w.relays[id]
		if voters[r.Region]++; g(r) {
			members[r.Region]++
		}
	}
	regions := 0
	for index := range w.regions {
		if enough(members[index], voters[index]) {
			regions++
		}
	}
	return 2*regions > len(w.regions)
}

func (w *world) isQuorum(g group) bool { return w.inMostRegions(g, most) }

func most(members, voters int) bool { return 2*members > voters }
func some(members, _ int) bool      { return members > 0 }

package admission

import (
	"bytes"
	"cmp"
	"math/big"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// While bids rise fast, most regions have one that is nearly the best, and most of their launches would be overtaken. The
// network's room is better spent by the best-placed region alone, at even gaps. So the others yield to it for as long as its
// Valids keep up with their own bids. That is a bet on its next launch, and five things call it off: it misses a beat, its Valids stop or fall
// behind, a bid here stands unbeaten, a bid here jumps, or the offers stop.
const (
	// A bet lasts for betPercent of a gap, within these limits.
	betPercent, shortestBet, longestBet = 250, 70 * time.Millisecond, waitLimit / 4
	// No bet outlasts a gap by over longestHole. The second-best-placed region fills gaps of over wideGap.
	longestHole, wideGap = 100 * time.Millisecond, 55 * time.Millisecond
	// A bid that has stood unbeaten for standPercent of a bet no longer yields.
	standPercent = 60
	// Bids rise fast if the region's best has been topped busyRungs times in two bets.
	busyRungs = 4
	// A burst opens with the first stream of offers in openingMemory. A rival that has kept up in that
	// time is then expected to have one too, unless a bid here rises by one part in openingJump.
	openingMemory, openingJump = time.Second, 32
	// A region that has had leadingRun launches since then has the strongest builder.
	leadingRun = 3
	// A bid has jumped if it is further above a rival's than jumpFactor times the latest rise.
	jumpFactor = 3
	// A rival's gap may be slowPercent of this region's, which has launched less and so may know of less.
	slowPercent = 150
	// A region's place goes by about floorMemory of its launches.
	floorMemory = 8
	// A ladder has mostRungs, which are at least rungSpacing apart.
	mostRungs, rungSpacing = 256, wantSpacing
)

// Liveness is the earliest news that other regions are lost.
type Liveness interface {
	Silent() roster.Regions
	AliveUntil(roster.Region) time.Duration
}

// rung is the best firm bid that a region had been offered by some time.
type rung struct {
	at    time.Duration
	value auction.Value
}

// race is a scheduler's comparison of its region's bids in one auction with the launches of others.
type race struct {
	key    auction.Key
	ladder []rung
	// rival last kept up at heardAt, and is expected to overtake any bid here that is below ceiling. gap is its own between launches.
	rival        roster.Region
	heardAt, gap time.Duration
	ceiling      *big.Int
	// keptUpAt says when each rival last kept up, however slowly bids rose.
	keptUpAt [roster.MaxRegions]time.Duration
	// ownRun counts this region's launches since any did.
	ownRun int
	// streamedAt is when a relay last told of a stream of offers.
	streamedAt time.Duration
}

func above(a, b auction.Value) bool { return bytes.Compare(a[:], b[:]) > 0 }

func (r *race) top() rung { return r.ladder[len(r.ladder)-1] }

func (r *race) climb(now time.Duration, value auction.Value) {
	switch top := len(r.ladder) - 1; {
	case top >= 0 && !above(value, r.top().value):
	case top >= 0 && now < r.top().at+rungSpacing:
		r.ladder[top].value = value
	default:
		r.ladder = append(r.ladder[max(top+2-mostRungs, 0):], rung{now, value})
	}
}

// reached counts the rungs up to a time.
func (r *race) reached(at time.Duration) int {
	n, _ := slices.BinarySearchFunc(r.ladder, at+1, func(r rung, at time.Duration) int { return cmp.Compare(r.at, at) })
	return n
}

// busy reports whether bids were rising fast at a time.
func (r *race) busy(at, bet time.Duration) bool {
	return r.reached(at)-r.reached(at-2*bet) >= busyRungs
}

// keptUp reports whether this region had nothing better than a rival's value, at the time when a launch from here would have matched the rival's.
func (r *race) keptUp(matched time.Duration, value auction.Value) bool {
	then := r.reached(matched)
	return then == 0 || !above(r.ladder[then-1].value, value)
}

// reach returns what a rival's value cannot be expected to rise beyond, going by the ladder at an earlier time.
func (r *race) reach(value auction.Value, earlier time.Duration) *big.Int {
	rise := new(big.Int).Sub(value.Big(), r.ladder[max(r.reached(earlier)-1, 0)].value.Big())
	return rise.Mul(rise, big.NewInt(jumpFactor)).Add(rise, value.Big())
}

// climb notes a firm bid that the region has been offered. There is one race at a time, since two busy auctions are rare.
func (s *scheduler) climb(key auction.Key, rank *auction.Rank) {
	if key != s.race.key && (key.Slot > s.race.key.Slot || s.Now >= s.betEnds()) {
		s.race = race{key: key}
	}
	if key != s.race.key {
		return
	}
	// A rung is only a claim. One that was true would have been launched or beaten by now, and a false one must not hide the rest.
	if r, bar := &s.race, s.bar(key); len(r.ladder) > 0 && above(r.top().value, rank.Value) && s.Now > r.top().at+uploadHold {
		r.ladder = slices.DeleteFunc(r.ladder, func(step rung) bool { return above(step.value, bar.Value) && above(step.value, rank.Value) })
	}
	s.race.climb(s.Now, rank.Value)
}

// betOnTheOpening does not wait for a rival's Valids. Every region would otherwise launch at its full rate until they came.
func (s *scheduler) betOnTheOpening() {
	r := &s.race
	opens := s.Now > r.streamedAt+openingMemory && len(r.ladder) > 0 && r.ownRun < leadingRun
	r.streamedAt = s.Now
	for rival := range s.Roster.Regions() {
		if opens && s.betterPlaced(rival) && s.Now < r.keptUpAt[rival]+openingMemory {
			top := r.top().value.Big()
			r.rival, r.heardAt = rival, max(r.heardAt, s.Now+s.Peers.OneWay(rival, s.Self.Region))
			r.ceiling = top.Add(top, new(big.Int).Div(top, big.NewInt(openingJump)))
		}
	}
}

// bet returns how long a rival's next launch is waited for, given its gap.
func (s *scheduler) bet(gap time.Duration) time.Duration {
	gap = max(s.foreseen(s.list).gap(s.usualBytes), gap)
	return min(max(gap*betPercent/100, shortestBet), gap+longestHole, longestBet)
}

func (s *scheduler) betEnds() time.Duration {
	if s.race.ceiling == nil {
		return 0
	}
	return min(s.race.heardAt+s.bet(s.race.gap), s.regions.AliveUntil(s.race.rival))
}

// onLaunch weighs a bid that some region has just found valid.
func (s *scheduler) onLaunch(entry roster.RelayID, m *message.Valid) {
	own, rival := s.Self.Region, s.Roster.RegionOf(entry)
	if m.Floor == 0 { // it is being tried again, or has been pledged
		return
	}
	if m.Bid.Sequence != 0 {
		if rival != own {
			s.sharesUntil[rival] = s.Now + 2*s.bet(m.Gap)
		}
		return
	}
	if s.betterPlaced(rival) {
		s.queuesUntil[rival] = s.Now + 2*s.bet(m.Gap)
	}
	s.floors[rival] += (m.Floor - s.floors[rival]) / time.Duration(1+(floorMemory-1)*oneIf(s.floors[rival] != 0))
	s.race.ownRun += oneIf(rival == own)
	if m.Bid.Key != s.race.key || !s.betterPlaced(rival) || s.outpaces(rival, m.Gap) || s.helps(m.Gap) {
		return
	}
	// A launch from here would have had to leave so much sooner to match it. The rival is allowed a bet's worth more.
	r, value, bet := &s.race, m.Bid.Rank.Value, s.bet(m.Gap)
	matched := s.Now - s.Peers.OneWay(rival, own) - (s.floors[own] - s.floors[rival]) - bet
	if !r.keptUp(matched, value) {
		return
	}
	if r.keptUpAt[rival], r.ownRun = s.Now, 0; r.busy(s.Now, bet) {
		if ceiling := r.reach(value, matched-(s.Now-matched)); s.Now >= s.betEnds() || ceiling.Cmp(r.ceiling) > 0 {
			r.ceiling = ceiling
		}
		r.rival, r.heardAt, r.gap = rival, max(r.heardAt, s.Now), m.Gap
	}
}

// betterPlaced is a strict order, so that no two regions wait for each other. A weak region that is well placed is parked by the bar.
func (s *scheduler) betterPlaced(rival roster.Region) bool {
	own := s.Self.Region
	return s.floors[rival] != 0 && cmp.Or(cmp.Compare(s.floors[rival], s.floors[own]), cmp.Compare(rival, own)) < 0
}

// outpaces reports whether a rival's launches are so much later than this region's that its place does not make up for it.
func (s *scheduler) outpaces(rival roster.Region, gap time.Duration) bool {
	own := s.foreseen(s.list).gap(max(s.usualBytes, unknownBytes))
	return gap > own*slowPercent/100+s.floors[s.Self.Region]-s.floors[rival]
}

// helps reports whether this is the second-best-placed region, and the best leaves wide gaps in a network that has room.
func (s *scheduler) helps(gap time.Duration) bool {
	ahead := 0
	for rival := range s.Peers.Live(s.Now).All {
		ahead += oneIf(s.betterPlaced(rival))
	}
	return ahead == 1 && gap > wideGap && s.Peers.Backlog() < usualBacklog
}

// yieldsUntil returns until when a bid waits for a rival to overtake it.
func (s *scheduler) yieldsUntil(w *want) time.Duration {
	if r := &s.race; w.Key == r.key && r.ceiling != nil && !w.Replaceable && !w.Urgent && w.Rank.Value.Big().Cmp(r.ceiling) < 0 {
		return min(s.betEnds(), w.since+s.bet(r.gap)*standPercent/100)
	}
	return 0
}

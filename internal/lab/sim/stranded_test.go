package sim

import (
	"flag"
	"fmt"
	"reflect"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

var strikes = flag.Int("strikes", 5, "runs for each case of TestNoDateIsRefusedWhateverStrikesABidOnItsWay")

// nearSlot returns a settled network just before its slot, with one bid saved.
func nearSlot(t *testing.T, seed uint64, linkPercent int) (story, auction.Key) {
	t.Helper()
	sh := storyShape()
	sh.slotDuration, sh.linkPercent = 3*time.Second, linkPercent
	s := story{newWorld(sh, newDice(seed), Trace{}), t}
	s.startAll()
	s.runUntil(s.slotStart(1) - 1200*ms)
	key := s.open(1)
	s.runFor(staleLimit)
	s.save(key, 1, usEast)
	s.runUntil(s.slotStart(1) - 100*ms)
	return s, key
}

func (s story) askFor(span time.Duration, key auction.Key, struck *group, got *tally) {
	for at := time.Duration(0); at < span; at += 10 * ms {
		s.after(at, func() { s.askAll(key, func(r *relay) bool { return (*struck)(r) }, got) })
	}
}

func (s story) demandAnswers(got *tally) {
	if s.t.Log(got); got.split > 0 {
		s.violate(Agreed, "%v", got)
	}
	if got.refused > 0 {
		s.violate(Available, "%v", got)
	}
	s.demandNoViolation()
}

func (s story) demandNoViolation() {
	for _, v := range s.violations {
		s.t.Errorf("VIOLATION of %s: %s", v.Property, v.Detail)
	}
}

// bidInTurn offers rising bids of a size at relays that are drawn, one in each gap.
func (s story) bidInTurn(key auction.Key, bytes int, gap, span time.Duration) {
	for at := time.Duration(0); at < span; at += gap {
		s.after(at, func() { s.offer(s.risingBid(key, bytes), pick(s.dice, s.relays...)) })
	}
}

func (s story) risingBid(key auction.Key, bytes int) *bid {
	b := s.newBid(key, uint64(len(s.ledger.bids))+1, 1+len(s.ledger.bids)%3)
	b.fill(bytes)
	return b
}

// The bids are large, so few have a spare region, and each Valid outruns its copies. With -v -strikes 100 this prints the figures in the journal.
func TestNoDateIsRefusedWhateverStrikesABidOnItsWay(t *testing.T) {
	t.Parallel()
	const large = 1 << 20
	harms := map[string]func(story, group){
		"is killed": func(s story, g group) { s.killAll(g) },
		"is frozen": func(s story, g group) {
			for _, r := range s.list(g) {
				s.pause(r, time.Second)
			}
		},
		"is cut off": func(s story, g group) { s.partition(g, time.Second) },
	}
	victims := map[string]func(s story, entry *relay) group{
		"the entry relay": func(_ story, entry *relay) group { return only(entry) },
		"its region":      func(_ story, entry *relay) group { return in(entry.Region) },
		"another region": func(s story, entry *relay) group {
			return in((entry.Region + roster.Region(1+s.random.IntN(4))) % 5) //nolint:gosec // one of four
		},
	}
	for how, harm := range harms {
		for who, choose := range victims {
			t.Run(who+" "+how, func(t *testing.T) {
				t.Parallel()
				var s story
				got := &tally{}
				for run := range *strikes {
					var key auction.Key
					s, key = nearSlot(t, uint64(run), 100) //nolint:gosec // never negative
					entry, struck := pick(s.dice, s.relays...), only()
					for region := range s.roster.Regions() {
						s.offer(s.risingBid(key, large), s.follower(region))
					}
					s.runFor(300 * ms)
					s.offer(s.risingBid(key, large), entry)
					s.after(60*ms, func() { s.bidInTurn(key, large, 60*ms, 300*ms) })
					s.after(time.Duration(run)*150*ms/time.Duration(*strikes)+s.upTo(30*ms), func() {
						struck = choose(s, entry)
						harm(s, struck)
					})
					s.askFor(450*ms, key, &struck, got)
					s.runFor(1500 * ms)
					s.demandNoViolation()
				}
				s.demandAnswers(got)
				assert.LessOrEqual(t, got.slow, len(got.waits)/100)
			})
		}
	}
}

func TestABidThatNeverLeavesItsRelayCostsNoDate(t *testing.T) {
	t.Parallel()
	s, key := nearSlot(t, 0, 100)
	struck, got := only(), &tally{}
	s.storm(weather{loss: 1, kinds: []reflect.Type{reflect.TypeFor[*message.Copy]()}}, time.Hour)
	s.offer(s.newBid(key, 2, 1), s.follower(euWest))
	s.askFor(600*ms, key, &struck, got)
	s.runFor(1700 * ms)
	s.demandAnswers(got)
}

// Two of its regions fail to sync it, and its entry relay is not there to try the fifth.
func TestHoldersFinishABidWhoseEntryRelayHasDied(t *testing.T) {
	t.Parallel()
	s, key := nearSlot(t, 0, 100)
	for _, r := range s.list(in(usEast, usWest)) {
		s.failDisk(r, time.Hour)
	}
	b, struck, got := s.newBid(key, 2, 1), only(s.follower(euWest)), &tally{}
	s.offer(b, s.follower(euWest))
	s.after(50*ms, func() { s.killAll(struck) })
	s.askFor(500*ms, key, &struck, got)
	s.runFor(1600 * ms)
	s.demandAnswers(got)
	s.serves(s.follower(tokyo), b)
}

// After a stall of every disk, bids go only to the nearest majority of regions. One of those then dies.
func TestARegionsLossCostsNoDateThoughDisksHaveLatelyBeenSlow(t *testing.T) {
	t.Parallel()
	t.Run("bids go on", func(t *testing.T) { loseARegionAfterAStall(t, 500*ms, 100*ms, false) })
	t.Run("the entry relay dies too", func(t *testing.T) { loseARegionAfterAStall(t, ms, 30*ms, true) })
}

func loseARegionAfterAStall(t *testing.T, bidding, lossAt time.Duration, entryDies bool) {
	t.Helper()
	s, key := nearSlot(t, 0, 100)
	for _, r := range s.list(isVoter) {
		s.slowDisk(r, 600*ms)
	}
	s.bidInTurn(key, 10_000, 20*ms, 400*ms)
	s.runUntil(s.slotStart(2) - 600*ms)
	key = s.open(2)
	s.runFor(staleLimit)
	s.save(key, 1, usEast)
	struck, got := only(), &tally{}
	for at := time.Duration(0); at < bidding; at += 25 * ms {
		s.after(at, func() { s.offer(s.risingBid(key, 10_000), s.follower(usEast)) })
	}
	s.after(lossAt, func() {
		struck = func(r *relay) bool { return r.Region == usWest || entryDies && r == s.follower(usEast) }
		s.killAll(struck)
	})
	s.askFor(600*ms, key, &struck, got)
	s.runFor(1700 * ms)
	s.demandAnswers(got)
	assert.LessOrEqual(t, got.slow, len(got.waits)/100)
}

// A short stall holds up some earlier copies, so the bid's holders count as slow only once it has been echoed.
func TestHoldersWhoseDisksHaveJustStalledFinishABidThatALossHasStranded(t *testing.T) {
	t.Parallel()
	t.Run("small", func(t *testing.T) { strandAfterAStall(t, 10_000, 10*ms) })
	t.Run("large", func(t *testing.T) { strandAfterAStall(t, 700_000, 16*ms) })
}

func strandAfterAStall(t *testing.T, bytes int, lossAt time.Duration) {
	t.Helper()
	s, key := nearSlot(t, 0, 100)
	for _, r := range s.list(in(usEast, euWest)) {
		s.slowDisk(r, 50*ms)
	}
	for region := range s.roster.Regions() {
		s.offer(s.risingBid(key, 10_000), s.follower(region))
	}
	s.runFor(110 * ms)
	entry, got := s.follower(usEast), &tally{}
	struck := group(func(r *relay) bool { return r == entry || in(usWest, tokyo)(r) })
	s.offer(s.risingBid(key, bytes), entry)
	s.after(lossAt, func() { s.killAll(struck) })
	s.askFor(400*ms, key, &struck, got)
	s.runFor(1500 * ms)
	s.demandAnswers(got)
}

// Two regions sync it, so it is echoed and wins some dates. Those are refused, and later ones get the bid that is stored.
func TestTheEchoOfABidThatCannotBeStoredFalls(t *testing.T) {
	t.Parallel()
	s, key := nearSlot(t, 0, 100)
	for _, r := range s.list(in(euWest, euNorth).others) {
		s.failDisk(r, time.Hour)
	}
	s.offer(s.newBid(key, 2, 1), s.follower(euWest))
	s.runFor(200 * ms)
	var meanwhile host.Answer
	s.askHeader(s.voters(euWest)[0], key, new(s.now), func(a host.Answer) { meanwhile = a })
	s.runFor(100 * ms)
	struck, got := only(), &tally{}
	s.askFor(300*ms, key, &struck, got)
	s.runFor(1400 * ms)
	s.demandAnswers(got)
	require.NotNil(t, meanwhile.Refusal, "the runner-up is no answer")
}

func TestARelayThatLacksTheWinnersReceiptsWaitsForThem(t *testing.T) {
	t.Parallel()
	s, key := nearSlot(t, 0, 100)
	struck, got := only(), &tally{}
	s.storm(weather{delay: 0.7, longestDelay: 100 * ms, kinds: []reflect.Type{reflect.TypeFor[*message.Receipt]()}}, time.Hour)
	s.bidInTurn(key, 10_000, 25*ms, 500*ms)
	s.askFor(800*ms, key, &struck, got)
	s.runFor(1900 * ms)
	s.demandAnswers(got)
}

// The longest round trip is 180 ms at 100%, and 250 at 139%.
func TestDatesAreAnsweredAtOnceOverShortAndLongLinks(t *testing.T) {
	t.Parallel()
	for _, percent := range []int{30, 100, 139} {
		t.Run(fmt.Sprint(percent, "%"), func(t *testing.T) {
			t.Parallel()
			s, key := nearSlot(t, 0, percent)
			struck, got := only(), &tally{}
			s.bidInTurn(key, 10_000, 25*ms, 500*ms)
			s.askFor(800*ms, key, &struck, got)
			s.runFor(1900 * ms)
			s.demandAnswers(got)
			assert.Less(t, got.waits[len(got.waits)*9/10], 5*ms)
		})
	}
}

// A voter that spoke for a date before its Valid came would differ from the rest, and a cut would then tie them.
func TestADateAllowsForItsLinksJitter(t *testing.T) {
	t.Parallel()
	got := &tally{}
	var s story
	for seed := range uint64(200) {
		sh := shape{slotDuration: 3 * time.Second, linkPercent: 100}
		for site := range kestrelRoundTrips {
			sh.regions = append(sh.regions, region{site: site, voters: 1})
		}
		s = story{newWorld(sh, newDice(seed), Trace{}), t}
		s.storm(weather{delay: 1, longestDelay: 30 * ms}, time.Hour)
		s.startAll()
		s.runUntil(s.slotStart(1) - 600*ms)
		key, entry := s.open(1), s.relays[seed%5]
		s.runFor(staleLimit)
		for range 4 {
			s.offer(s.risingBid(key, 10_000), entry)
			s.runFor(45 * ms)
		}
		struck := only(entry)
		s.after(s.upTo(130*ms), func() { s.partition(struck, time.Second) })
		s.askFor(300*ms, key, &struck, got)
		s.runFor(1400 * ms)
	}
	s.demandAnswers(got)
}

// Each bid then needs a slow disk, and would be stored too long after its date for a request to wait.
func TestARegionsLossCostsFewDatesThoughTwoOthersHaveSlowDisks(t *testing.T) {
	t.Parallel()
	for name, r := range map[string][3]roster.Region{"us-west": {usWest, usEast, euWest}, "eu-west": {euWest, usEast, euNorth}, "tokyo": {tokyo, euWest, euNorth}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, key := nearSlot(t, 0, 100)
			for _, voter := range s.list(in(r[1], r[2])) {
				voter.disk.syncTime = 250 * ms
			}
			struck, got := only(), &tally{}
			s.bidInTurn(key, 10_000, 25*ms, 1200*ms)
			s.after(600*ms, func() {
				struck = in(r[0])
				s.killAll(struck)
			})
			s.runFor(600 * ms)
			s.askFor(700*ms, key, &struck, got)
			s.runFor(1700 * ms)
			// The few that are left are for bids that were echoed before the loss showed (R13).
			if t.Log(got); got.split > 0 || got.refused+got.slow > len(got.waits)/20 {
				s.violate(Available, "%v", got)
			}
			s.demandNoViolation()
		})
	}
}

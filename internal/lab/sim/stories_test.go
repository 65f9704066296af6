package sim

import (
	"cmp"
	"flag"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

var traced = flag.Bool("traced", false, "print all that happened in a story that fails")

// A story is a scripted run on Kestrel's links, under the same checks as any other.
type story struct {
	*world
	t *testing.T
}

const (
	usEast roster.Region = iota
	usWest
	euWest
	euNorth
	tokyo
)

// storyShape is five regions of three voters and a follower.
func storyShape() shape {
	s := shape{slotDuration: 2 * time.Second, linkPercent: 100}
	for site := range kestrelRoundTrips {
		s.regions = append(s.regions, region{site: site, voters: 3, followers: 1})
	}
	return s
}

// tell plays a script from genesis, with several seeds.
func tell(t *testing.T, script func(story)) {
	t.Helper()
	tellInSlotsOf(t, storyShape().slotDuration, script)
}

func tellInSlotsOf(t *testing.T, length time.Duration, script func(story)) {
	t.Helper()
	shape := storyShape()
	shape.slotDuration = length
	tellOn(t, shape, script)
}

func tellOn(t *testing.T, shape shape, script func(story)) {
	t.Helper()
	tellAfter(t, shape, func(*world) {}, script)
}

// tellAfter prepares each world before its relays start.
func tellAfter(t *testing.T, shape shape, prepare func(*world), script func(story)) {
	t.Helper()
	sideBySide(t)
	for seed := range uint64(2) {
		var trace strings.Builder
		w := newWorld(shape, newDice(seed), traceIfAsked(&trace))
		t.Cleanup(func() {
			if !t.Failed() {
				return
			}
			for _, v := range w.violations {
				t.Logf("seed %d: %v", seed, v)
			}
			t.Log(cmp.Or(trace.String(), "add -traced to see all that happened"))
		})
		prepare(w)
		w.startAll()
		w.runUntil(0)
		script(story{w, t})
		require.Empty(t, w.violations)
	}
}

func traceIfAsked(to io.Writer) Trace {
	if *traced {
		return Trace{Writer: to}
	}
	return Trace{}
}

func in(regions ...roster.Region) group {
	return func(r *relay) bool { return slices.Contains(regions, r.Region) }
}

func (s story) follower(region roster.Region) *relay { return s.relays[s.roster.Followers(region)[0]] }

func (s story) voters(region roster.Region) []*relay { return s.named(s.roster.Voters(region)) }

// save offers a bid in a region, and waits for it to be acknowledged.
func (s story) save(key auction.Key, wei uint64, region roster.Region) *bid {
	b := s.newBid(key, wei, 1)
	s.offer(b, s.follower(region))
	s.runWhile(func() bool { return !b.acked() && b.refusal == nil })
	require.Nil(s.t, b.refusal)
	return b
}

func (s story) header(r *relay, key auction.Key) host.Answer {
	var answer *host.Answer
	s.askHeader(r, key, nil, func(a host.Answer) { answer = &a })
	s.runWhile(func() bool { return answer == nil })
	return *answer
}

func (s story) serves(r *relay, b *bid) {
	answer := s.header(r, b.Key)
	require.Nil(s.t, answer.Refusal)
	require.Same(s.t, b, s.ledger.find(answer.Bid))
}

func (s story) refuses(r *relay, key auction.Key, code auction.Code) {
	answer := s.header(r, key)
	require.NotNil(s.t, answer.Refusal)
	require.Equal(s.t, code, answer.Refusal.Code)
}

func (s story) delivers(r *relay, b *bid, limit time.Duration) {
	d := s.deliver(s.sign(b), r, false)
	s.runFor(limit)
	require.NotNil(s.t, d.answer, "no answer in %v", limit)
	require.Nil(s.t, d.answer.Refusal)
}

func TestReorgInTheLastSecondAndBack(t *testing.T) {
	tell(t, func(s story) {
		first := s.open(1)
		high := s.save(first, 100, tokyo)
		second := s.newKey(1)
		s.reorg(second)
		low := s.save(second, 1, usEast)
		s.runFor(staleLimit)
		s.refuses(s.follower(euWest), first, auction.AbandonedParent)
		s.serves(s.follower(euWest), low)

		s.reorg(first)
		s.runFor(staleLimit)
		s.serves(s.follower(euWest), high)
	})
}

func TestARegionOnAMinorityForkSendsBuildersElsewhere(t *testing.T) {
	tell(t, func(s story) {
		key := s.open(1)
		answer := func() auction.Code {
			b := s.newBid(key, 2, 1)
			s.offer(b, s.follower(tokyo))
			s.runWhile(func() bool { return !b.acked() && b.refusal == nil })
			require.NotNil(t, b.refusal)
			return b.refusal.Code
		}
		s.runFor(50 * ms)
		fork := s.newKey(1)
		s.announce(fork, in(tokyo))
		s.runFor(staleLimit)
		require.Equal(t, auction.Unavailable, answer())
		s.save(key, 1, usEast)

		s.reorg(fork)
		s.runFor(staleLimit)
		require.Equal(t, auction.AbandonedParent, answer())
	})
}

func TestMinorityRefusesWhileTheMajorityGoesOn(t *testing.T) {
	tell(t, func(s story) {
		key := s.open(1)
		s.partition(in(usEast, usWest), never)
		b := s.save(key, 1, tokyo)
		s.runFor(staleLimit)
		s.refuses(s.follower(usEast), key, auction.Unavailable)
		s.serves(s.follower(euNorth), b)
	})
}

func TestColdStartForfeitsOneAuctionAndLosesNoBid(t *testing.T) {
	tell(t, func(s story) {
		b := s.save(s.open(1), 1, usEast)
		for _, r := range s.relays {
			s.stop(r, powerLoss, 100*ms)
		}
		s.runUntil(s.slotStart(1))
		s.refuses(s.follower(usEast), b.Key, auction.Unavailable)
		s.demandAuction(everyone, 2)
		s.demandSavedBids(everyone)
	})
}

// The relay once worked through every holder that gossip had named, though a live one had answered.
func TestDeliveryDoesNotWaitForHoldersThatWereJustCutOff(t *testing.T) {
	tell(t, func(s story) {
		key := s.open(1)
		s.runUntil(s.slotStart(1))
		b := s.save(key, 1, usEast)
		s.partition(in(usEast, euWest), never)
		s.delivers(s.follower(euNorth), b, 500*ms)
	})
}

// Followers once looked abroad only when nearly stale, and then at one random voter at a time.
func TestFollowerKeepsServingWhenItsRegionHasNoVoters(t *testing.T) {
	tell(t, func(s story) {
		b := s.save(s.open(1), 1, usEast)
		s.killAll(only(s.voters(euNorth)...))
		s.runFor(settleTime)
		for range 100 {
			require.Nil(t, s.follower(euNorth).process.node.Ready(s.follower(euNorth).clocks()))
			s.runFor(20 * ms)
		}
		s.serves(s.follower(euNorth), b)
	})
}

// Followers once slowed their search after a second without a source, however few they were.
func TestFollowerOfDeadVotersIsBackSoonAfterALongOutage(t *testing.T) {
	tell(t, func(s story) {
		s.open(1)
		s.killAll(only(s.voters(tokyo)...))
		for range 10 {
			s.partition(in(tokyo), 2*time.Second)
			s.runFor(2*time.Second + staleLimit)
			require.Nil(t, s.follower(tokyo).process.node.Ready(s.follower(tokyo).clocks()))
		}
	})
}

// A follower once took its upstream's word that their region had too few holders, and never asked it.
func TestFollowerOfAnIsolatedVoterStillUsesItsRegion(t *testing.T) {
	tell(t, func(s story) {
		key := s.open(1)
		s.killAll(in(euWest, euNorth))
		upstream, neighbours := only(s.voters(usEast)[0]), only(s.voters(usEast)[1:]...)
		s.cut(upstream, neighbours, time.Hour)
		s.cut(neighbours, upstream, time.Hour)
		s.runFor(settleTime)
		s.save(key, 1, usEast)
	})
}

// Dead voters' wrong clocks once set network time for long enough to drop an auction's opening.
func TestWrongClocksDieWithTheirVoters(t *testing.T) {
	tell(t, func(s story) {
		for _, r := range s.relays {
			s.stepClock(r, -time.Minute, time.Second)
		}
		s.runFor(time.Second - ms)
		core := s.pickCore()
		s.killAll(core.others)
		s.runUntil(s.slotStart(1))
		s.demandAuction(core, 2)
	})
}

// Voters never pull from followers, so the opening has to travel with the bid.
func TestAParentKnownOnlyToAFollowersFeedTakesBidsEverywhereAndIsServedOnceAVoterHasIt(t *testing.T) {
	tell(t, func(s story) {
		key := s.newKey(1)
		s.follower(tokyo).tell(news{opened: key})
		s.save(key, 1, tokyo)
		b := s.save(key, 2, usEast)
		s.runFor(staleLimit)
		s.serves(s.follower(tokyo), b)
		s.refuses(s.follower(euWest), key, auction.Unavailable) // nothing would tell it if that node left the parent

		s.breakStream(s.voters(usWest)[0], 100*ms)
		s.voters(usWest)[0].turnTo(key)
		s.runFor(staleLimit)
		s.serves(s.follower(euWest), b)
	})
}

// A builder at its allowance once had its newest bid refused, which is its best.
func TestBuilderAtItsAllowanceKeepsItsBestBid(t *testing.T) {
	tell(t, func(s story) {
		key := s.open(1)
		s.save(key, 1, tokyo)
		var best *bid
		for wei := range uint64(6000) {
			best = s.newBid(key, 2+wei, 1)
			s.offer(best, s.follower(tokyo))
		}
		require.Positive(t, s.counts["bid: overloaded"])
		s.runWhile(func() bool { return !best.acked() && best.refusal == nil })
		require.Nil(t, best.refusal)
	})
}

// Once bidding stopped, no bid counted as overtaken any more, and all were tried again at once.
func TestStalledDisksDoNotMakeEveryReplicationTryAgain(t *testing.T) {
	tell(t, func(s story) {
		key, entry := s.open(1), s.voters(usEast)[0]
		s.save(key, 1, usEast)
		for _, r := range s.relays {
			s.inflict(never, &r.disk.failing, nil, r)
		}
		const bids = 8
		for wei := range uint64(bids) {
			s.offer(s.newBid(key, 2+wei, 1), entry)
			s.runFor(50 * ms)
		}
		s.runFor(2 * time.Second)
		counts := entry.process.node.Status(entry.clocks()).Counts
		require.Greater(t, counts.Replicated, uint64(bids/2))
		require.Less(t, counts.Retries, uint64(3*bids), "only the best is tried again, about ten times")
	})
}

// A follower once took the delayed replies of a dead upstream for signs of life, and looked for no other.
func TestFollowerIsNotLulledByRepliesThatSatInAQueue(t *testing.T) {
	tell(t, func(s story) {
		s.open(1)
		upstream, follower := only(s.voters(tokyo)[0]), s.follower(tokyo)
		s.link(s.voters(tokyo)[0], follower).lag = 1500 * ms
		s.runFor(1500 * ms)
		s.killAll(upstream)
		for range 10 {
			s.runFor(100 * ms)
			require.Nil(t, follower.process.node.Ready(follower.clocks()))
		}
	})
}

// A voter once pulled from a region's voters at random, and went stale when it kept drawing those behind dead links.
func TestVoterStaysFreshThroughTheLinksThatWork(t *testing.T) {
	regions := []region{{site: int(euNorth), voters: 1}, {site: int(tokyo), voters: 7}, {site: int(usEast), voters: 1}}
	w := newWorld(shape{slotDuration: 2 * time.Second, linkPercent: 100, regions: regions}, newDice(1), Trace{})
	lone := w.relays[0]
	w.startAll()
	w.runUntil(0)
	w.killAll(in(2))
	w.cut(only(lone), only(w.relays[1:4]...), never)
	w.open(1)
	w.runFor(settleTime)
	for range 500 {
		w.runFor(20 * ms)
		require.Nil(t, lone.process.node.Ready(lone.clocks()))
	}
}

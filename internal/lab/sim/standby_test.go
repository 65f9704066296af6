package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Once is broken by needless uploads, such as a bid's at a second relay while the first is on time with it.
const Once Property = "launched-once"

// tellOfOneBid has a builder bid at some relays, whose leads it knows, and gives the script its next bid.
func tellOfOneBid(t *testing.T, entries func(story) []*relay, script func(s story, b *bid, entries []*relay)) {
	t.Helper()
	tell(t, func(s story) {
		first, at := s.bidEarly(), entries(s)
		for _, r := range at {
			s.offer(s.newBid(first.Key, 1, 1), r)
		}
		s.runFor(400 * ms)
		clear(s.counts)
		script(s, s.newBid(first.Key, 2000, 1), at)
	})
}

func acrossTheWorld(s story) []*relay {
	return []*relay{s.follower(tokyo), s.voters(usEast)[1], s.voters(euNorth)[1]}
}

func (s story) offerAt(b *bid, entries ...*relay) {
	for _, r := range entries {
		s.offer(b, r)
	}
}

func (s story) demandUploads(want int) {
	if got := s.counts["bid: uploaded"]; got != want {
		s.violate(Once, "%d uploads, and not %d", got, want)
	}
}

func (s story) demandSavedWithin(b *bid, limit time.Duration) {
	if s.runUntil(b.offeredAt + limit); !b.acked() {
		s.violate(Progress, "%v was not saved in %v", b, limit)
	}
}

func TestOnlyTheBestPlacedRelayLaunchesABidAndAllAnswer(t *testing.T) {
	tellOfOneBid(t, acrossTheWorld, func(s story, b *bid, entries []*relay) {
		b.standbys = s.standbysOf(b, entries, time.Second)
		require.Equal(t, []*relay{entries[0], entries[2]}, b.standbys)
		s.offerAt(b, entries...)
		s.demandSavedWithin(b, 200*ms)
		s.runUntil(b.offeredAt + 290*ms)
		s.demandUploads(1)
		s.runFor(400 * ms)
		require.Equal(t, 3, s.counts["bid: saved"])
	})
}

func TestAStandbyIsNotSavedOnAnotherPayloadsCopies(t *testing.T) {
	tellOfOneBid(t, acrossTheWorld, func(s story, b *bid, entries []*relay) {
		spoilt := s.spoil(b)
		spoilt.standbys = entries[2:]
		s.offer(b, entries[1])
		s.offer(spoilt, entries[2])
		s.runFor(700 * ms)
		require.True(t, b.acked())
		require.Same(t, badProofs, spoilt.refusal)
	})
}

func TestAnUnmarkedBidThatIsUnderwayIsNotLaunchedAgain(t *testing.T) {
	for _, pair := range []func(story) []*relay{
		func(s story) []*relay { return []*relay{s.follower(usEast), s.follower(usWest)} },
		func(s story) []*relay { return []*relay{s.follower(usEast), s.voters(euWest)[1]} },
		func(s story) []*relay { return []*relay{s.follower(tokyo), s.voters(tokyo)[1]} }, // no region yields to itself
	} {
		tellOfOneBid(t, pair, func(s story, b *bid, entries []*relay) {
			s.offer(b, entries[0])
			s.runFor(60 * ms)
			s.offer(b, entries[1])
			s.runFor(15 * ms)
			s.demandUploads(1)
			s.runFor(500 * ms)
			require.Equal(t, 2, s.counts["bid: saved"])
		})
	}
}

func TestAStandbyTakesOverFromARelayThatNeverLaunches(t *testing.T) {
	tellOfOneBid(t, acrossTheWorld, func(s story, b *bid, entries []*relay) {
		b.standbys = []*relay{entries[0], entries[2]}
		s.killAll(only(entries[1]))
		s.offerAt(b, entries...)
		s.demandSavedWithin(b, 400*ms)
	})
}

func TestAStandbyTakesOverFromARelayWhoseCopiesAreLate(t *testing.T) {
	tellOfOneBid(t, acrossTheWorld, func(s story, b *bid, entries []*relay) {
		b.standbys = entries[2:]
		b.fill(payloadBytes)
		for _, r := range s.list(everyone) {
			r.disk.syncTime = time.Second
		}
		s.offerAt(b, entries[1:]...)
		s.runFor(140 * ms)
		s.demandUploads(1)
		s.runFor(100 * ms)
		if s.counts["bid: uploaded"] < 2 {
			s.violate(Progress, "no relay took %v over once its date had passed", b)
		}
	})
}

func TestNobodyStandsByWhileARegionIsLost(t *testing.T) {
	tellOfOneBid(t, acrossTheWorld, func(s story, b *bid, entries []*relay) {
		b.standbys = entries[2:]
		s.killAll(in(usEast))
		s.runFor(700 * ms)
		s.offer(b, entries[2])
		if s.runFor(20 * ms); s.counts["bid: uploaded"] == 0 {
			s.violate(Progress, "%v was left to a region that is lost", b)
		}
	})
}

func TestStandbysUnderFaults(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		result := Run(standbysFrom+seed%2*pledgingFrom+seed, Trace{})
		require.Empty(t, result.Violations, "seed %d", result.Seed)
	}
}

// tellOfOnePledge has two relays stand by for a bid whose verdict takes at least 100 ms.
func tellOfOnePledge(t *testing.T, script func(s story, b *bid, first *relay)) {
	t.Helper()
	tellOfCollateral(t, func(s story) {
		key, entries := s.open(1), acrossTheWorld(s)
		s.offerAt(s.newBid(key, 1, secured), entries...)
		s.runFor(time.Second)
		clear(s.counts)
		b := s.newBid(key, 100, secured)
		b.standbys, s.simulation = []*relay{entries[0], entries[2]}, 200*ms
		s.offerAt(b, entries...)
		script(s, b, entries[1])
	})
}

func TestAPledgeThatIsUnderwayIsNotLaunchedAgain(t *testing.T) {
	tellOfOnePledge(t, func(s story, b *bid, _ *relay) {
		s.runUntil(b.offeredAt + 290*ms)
		s.demandUploads(1)
		s.runFor(time.Second)
		require.Equal(t, 3, s.counts["bid: saved"])
	})
}

func TestAStandbyTakesOverAPledgeWhoseVerdictHasDiedWithItsRelay(t *testing.T) {
	tellOfOnePledge(t, func(s story, b *bid, first *relay) {
		s.runFor(80 * ms)
		s.killAll(only(first))
		s.demandSavedWithin(b, 800*ms)
	})
}

package gossip

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/netclock"
	"github.com/tollgate-relay/tollgate/internal/core/register"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

func TestAStepThatOneVoterHasReachesItsRegionAtOnceAndThenStops(t *testing.T) {
	n := newNetwork()
	n.store(1, 5, 0)
	n.run(8 * nearby)
	for _, id := range []roster.RelayID{0, 2, 9} {
		assert.Equal(t, []uint64{5}, n.steps(id), "relay %d", id)
	}
	n.run(time.Second)
	assert.Equal(t, len(n.relays)-1, count(n.sent, isA[*message.Raised]), "each voter tells the next, once")
	assert.Equal(t, paths, count(n.sent, isA[*message.Stored]), "each of the follower's sources tells it, once")
}

func TestPullsAloneBringEveryRelayTheBestBidWithinThePromise(t *testing.T) {
	n := newNetwork()
	n.lost = func(l letter) bool { return isA[*message.Raised](l) || isA[*message.Stored](l) }
	n.store(4, 5, 0)
	n.store(8, 6, 0)
	n.run(MaxStaleness)
	for id := range roster.RelayID(len(n.relays)) {
		assert.Equal(t, []uint64{6}, n.steps(id), "relay %d", id)
	}
}

func TestARelayIsFreshOnlyAsOfWhenItAsked(t *testing.T) {
	n := newNetwork()
	for range 200 {
		n.run(7 * ms)
		for id := range roster.RelayID(len(n.relays)) {
			require.GreaterOrEqual(t, n.staleness(id), 2*afar)
			require.Less(t, n.staleness(id), agreeWithin)
		}
	}
}

func TestAMinorityGoesStaleAndTheMajorityDoesNot(t *testing.T) {
	n := newNetwork()
	n.lost = func(l letter) bool { return (l.from/3 == 1) != (l.to/3 == 1) }
	n.run(MaxStaleness)
	for id := range roster.RelayID(len(n.relays)) {
		assert.Equal(t, id/3 == 1, n.staleness(id) >= MaxStaleness, "relay %d", id)
	}
}

func TestAReplyToAnotherRunIsIgnored(t *testing.T) {
	n := newNetwork()
	n.do(0, func(r *relay) {
		state := &message.State{Asked: r.host.Stamp(), Steps: []message.Stored{{Bid: *bidOf(5)}}}
		state.Asked.Boot++
		r.OnState(host.Direct(3), state)
	})
	assert.Empty(t, n.steps(0))
	assert.GreaterOrEqual(t, n.staleness(0), 2*afar)
}

func TestAReplyThatWaitedOutAPauseDoesNotSetTheClock(t *testing.T) {
	for _, paused := range []bool{false, true} {
		r := newRelay(newNetwork().relays[0].host.Roster, 0)
		r.tick(ms)
		state := &message.State{Asked: r.host.Stamp()}
		if !paused {
			r.host.Woke()
		}
		r.step(500*ms, func() { r.sample(host.Direct(3), state, 2*ms) })
		assert.Equal(t, paused, assert.ObjectsAreEqual(netclock.New(true), r.clock), "the clock is untouched")
	}
}

func TestAFarPullIsAnsweredJustAfterAPoll(t *testing.T) {
	n := newNetwork()
	n.run(time.Second)
	far := 0
	for _, l := range n.sent {
		if state, is := l.message.(*message.State); is && l.from/3 != l.to/3 && l.to != 9 {
			far++
			require.LessOrEqual(t, state.Freshness[l.from/3].Age, 3*nearby)
		}
	}
	assert.Positive(t, far)
}

func TestALowerStepIsMergedByNameOrFetchedOnceItIsEchoed(t *testing.T) {
	n := newNetwork()
	n.store(3, 4, 5*ms)
	n.store(3, 5, 10*ms)
	n.store(3, 6, 30*ms)
	n.lost = func(letter) bool { return true }
	n.flying = nil
	pullFromAfar := func() {
		var pull *message.Pull
		n.do(0, func(r *relay) { pull = r.NewPull(register.TopStep) })
		n.do(3, func(r *relay) { r.OnPull(host.Direct(0), pull) })
		state := n.sent[len(n.sent)-1].message.(*message.State)
		n.do(0, func(r *relay) { r.OnState(host.Direct(3), state) })
	}
	pullFromAfar()
	assert.Equal(t, []uint64{6}, n.steps(0))

	n.do(0, func(r *relay) { r.window.Learn(bidOf(5)) })
	pullFromAfar()
	assert.Equal(t, []uint64{5, 6}, n.steps(0), "a name is enough for a bid that it has")

	echoed := message.Echoes{Key: bidOf(4).Key, Bids: []message.BidName{message.NameBid(bidOf(4).ID)}, Echoes: []message.Echo{{Voters: 1 << 3}}}
	words := message.Words{At: message.MilliOf(n.now), Voters: 1 << 3, Spans: []message.Span{{Until: 200}}, Auctions: []message.Echoes{echoed}}
	n.do(0, func(r *relay) { r.OnSaid(&message.Said{Words: words}) })
	pullFromAfar()
	assert.Equal(t, []uint64{4, 5, 6}, n.steps(0))
}

func TestAFollowerThatHurriesGetsProofAsSoonAsItsUpstreamHasIt(t *testing.T) {
	n := newNetwork()
	for range 40 {
		n.run(37 * ms)
		moment := n.now
		for !n.relays[9].Visibility.Proves(moment) {
			n.do(9, func(r *relay) { r.Hurry(moment) })
			upstreamHadIt := n.relays[0].Visibility.Proves(moment)
			n.run(2 * nearby)
			require.True(t, !upstreamHadIt || n.relays[9].Visibility.Proves(moment))
			require.Less(t, n.now-moment, 2*afar+5*ms)
		}
	}
}

func TestAFloodOfRequestsCostsOnePollAtATime(t *testing.T) {
	n := newNetwork()
	for range 100 {
		for range 50 {
			n.do(1, func(r *relay) { r.Hurry(n.now + time.Second) })
		}
		n.run(ms)
	}
	assert.Less(t, count(n.sent, func(l letter) bool { return l.from == 1 && isA[*message.Pull](l) }), 3*int(100*ms/hurryInterval))
}

func TestRelaysStayFreshOverLinksThatWorkOneWay(t *testing.T) {
	n := newNetwork()
	region := n.relays[0].host.Roster.RegionOf
	n.lost = func(l letter) bool { return (region(l.from)+1)%3 == region(l.to) }
	n.run(1500 * ms) // a relay that stays fresh takes its time to be sure of a cut
	for range 100 {
		n.run(13 * ms)
		for id, r := range n.relays {
			require.Less(t, n.staleness(roster.RelayID(id)), MaxStaleness)
			own := r.host.Self.Region
			require.Equal(t, (own+2)%3, region(r.host.Peers.Hop(roster.RelayID(3*((own+1)%3)))), "relay %d", id)
			require.False(t, r.host.Peers.Cut(roster.RelayID(3*((own+2)%3))))
		}
	}
}

func TestAVoterFetchesAnOldStepThatHoldsBackItsProof(t *testing.T) {
	n := newNetwork()
	n.store(3, 5, 0)
	n.run(time.Second)
	n.store(3, 6, time.Minute) // a wrong clock's stamp keeps the step below it in every register
	n.run(time.Second)
	for _, id := range []roster.RelayID{0, 1, 2, 9} {
		n.relays[id] = newRelay(n.relays[id].host.Roster, id)
		n.relays[id].host.Boot++
	}
	n.flying = nil
	n.run(time.Second)
	assert.Equal(t, []uint64{5, 6}, n.steps(0))
	assert.True(t, n.relays[0].Visibility.Proves(n.now-2*afar-longestRound))
}

// Its first event on waking may come before it has read its beacon node's.
func TestAReplyToAPullThatWasHeldThroughAPauseIsNoFresherThanThePause(t *testing.T) {
	for name, c := range map[string]struct {
		asker roster.RelayID
		wake  func(*relay)
	}{
		"for proof":  {1, func(*relay) {}},
		"for a poll": {3, func(r *relay) { r.voter.release(host.Forever) }},
	} {
		n := newNetwork()
		pull := n.relays[c.asker].NewPull(register.TopStep)
		pull.Patient, pull.Wants = c.asker == 3, new(time.Hour)
		n.do(0, func(r *relay) { r.OnPull(host.Direct(c.asker), pull) })
		pausedAt := n.now
		n.now, n.sent = n.now+time.Second, nil
		n.do(0, c.wake)
		require.NotZero(t, count(n.sent, isA[*message.State]), name)
		for _, l := range n.sent {
			if state, is := l.message.(*message.State); is {
				assert.LessOrEqual(t, state.WrittenAfter(), pausedAt, name)
			}
		}
	}
}

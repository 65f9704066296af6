package visibility

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tollgate-relay/tollgate/internal/core/agreement"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/register"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// hears takes a push from each of some voters.
func (r relay) hears(voters ...roster.RelayID) relay {
	for _, voter := range voters {
		r.Heard(voter, &message.Said{})
	}
	return r
}

func TestAWordStandsStillFromAMissedBeatUntilItsRegionIsDoubted(t *testing.T) {
	r := newRelayAfar(160 * time.Millisecond)
	r.Beating(0)
	r.hears(3, 6)
	stopped := r.at(start + 30).hears(3).speaks()
	assert.Less(t, stopped, start+30+87)
	assert.Equal(t, stopped, r.at(start+40).hears(3).speaks())
	assert.Greater(t, r.at(start+50).hears(3).speaks(), start+50+80)
}

func TestOnlyARegionThatPushesItsWordsCanMissABeat(t *testing.T) {
	r := newRelayAfar(160 * time.Millisecond).hears(3)
	assert.Equal(t, host.Forever, r.AliveUntil(1), "no words are pushed")
	r.Beating(0)
	r.Heard(6, &message.State{})
	assert.Equal(t, start.Time()+Beat+lateBeat, r.AliveUntil(1))
	assert.Equal(t, host.Forever, r.AliveUntil(2))
}

func TestWordsLeadByLessOverLongLinksWhileBidsMayBeCut(t *testing.T) {
	r := newRelayAfar(260 * time.Millisecond)
	for _, voter := range []roster.RelayID{3, 6} {
		state := &message.State{Asked: r.host.Stamp(), Paths: slices.Repeat([]message.Path{{RoundTrip: r.roundTrip}}, 3)}
		state.Asked.At -= r.roundTrip
		r.host.Peers.Heard(voter, state, r.host.Now)
	}
	for range 40 { // an estimate is slow to rise
		r.at(start)
	}
	assert.Greater(t, r.speaks(), start+130)
	r.VouchesFrom = func() auction.Slot { return 0 }
	bid := bidOf(5).Sequenced(1)
	a, _ := r.window.Learn(bid)
	r.window.Parent(bid.Key).Lanes, _ = register.Lanes{}.Merge(register.Step{Bid: bid, Deadline: host.Forever})
	assert.True(t, a.Lanes().Any())
	stamp := r.at(start + 100).CutStamp()
	assert.GreaterOrEqual(t, stamp, r.at(start+100+130).speaks().Time())
}

func TestABidHasWonOnlyOnceAQuorumIsKnownToEchoIt(t *testing.T) {
	r, bid := newRelay(), bidOf(5)
	r.at(start + lateness + 1).Stored(register.Step{Bid: bid, VisibleAt: start.Time(), MergedAt: r.host.Now})
	echo := func(voter roster.RelayID) {
		r.words = r.words.Say(voter, start, start+10, 0, []agreement.Echo{{Key: bid.Key, Bid: bid, From: start}}, 0)
	}
	for _, voter := range []roster.RelayID{3, 4, 6} {
		echo(voter)
	}
	assert.Nil(t, r.Won(bid.Key))
	echo(7)
	assert.Same(t, bid, r.Won(bid.Key))
	assert.Same(t, bid, r.at(start+lapse-lateness-1).Won(bid.Key))
	assert.Nil(t, r.at(start+lapse-lateness).Won(bid.Key), "their echoes may have fallen since")
}

func TestRegionsThatTieAllSpeak(t *testing.T) {
	r := newRelayAfar(200 * time.Millisecond)
	for _, voter := range []roster.RelayID{3, 6} {
		for _, jitter := range []time.Duration{-time.Millisecond, time.Millisecond} {
			state := &message.State{Asked: r.host.Stamp(), Paths: slices.Repeat([]message.Path{{RoundTrip: r.roundTrip + jitter}}, 3)}
			state.Asked.At -= r.roundTrip + jitter
			r.host.Peers.Heard(voter, state, r.host.Now)
			plan := r.makePlan()
			assert.Equal(t, 2, plan.listeners.Len())
			assert.Equal(t, 2, plan.speakers.Len())
		}
	}
}

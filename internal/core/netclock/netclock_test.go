package netclock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

const (
	ms = time.Millisecond
	// now is on the monotonic clock, which in these tests tells true time.
	now = time.Hour
)

// hearing returns a clock that has just sampled peers whose clocks are so far ahead.
func hearing(voter bool, ahead ...time.Duration) *Clock {
	c := New(voter)
	for peer, by := range ahead {
		c.Sample(roster.RelayID(peer), now-20*ms+by, now-40*ms, now)
	}
	return c
}

func TestAloneItFollowsTheWallClock(t *testing.T) {
	assert.Equal(t, now+time.Minute, New(true).Now(now, now+time.Minute))
}

func TestWrongClocksAreOutvoted(t *testing.T) {
	assert.Equal(t, now, hearing(true, 0, 0).Now(now, now+500*ms), "its own")
	assert.Equal(t, now, hearing(true, 0, 0, time.Minute, time.Minute).Now(now, now), "two of five")
	assert.Equal(t, now, hearing(false, 0).Now(now, now+500*ms), "a follower's, by one voter")
}

func TestWallClockNearTheMedianIsTrusted(t *testing.T) {
	assert.Equal(t, now, hearing(true, 2*ms, 2*ms).Now(now, now))
}

func TestSlowExchangeDoesNotReplaceAQuickOne(t *testing.T) {
	c, later := hearing(false, 0), now+300*ms
	c.Sample(0, now+20*ms, now, later)
	assert.Equal(t, later, c.Now(later, 0))
}

func TestExchangeThatSatInAQueueIsIgnored(t *testing.T) {
	c := New(false)
	c.Sample(0, now, now-3*time.Second, now)
	assert.Equal(t, now, c.Now(now, now))
}

func TestPeerThatStepsIsFollowedAtOnce(t *testing.T) {
	c, later := hearing(false, 0), now+100*ms
	c.Sample(0, later-30*ms+time.Second, later-60*ms, later)
	assert.Equal(t, later+time.Second, c.Now(later, 0))
}

func TestSilentPeersLoseTheirSayToThoseThatAreHeard(t *testing.T) {
	c, later := hearing(true, time.Minute, time.Minute), now+sampleLife+ms
	assert.Equal(t, now+time.Minute, c.Now(now, now))
	assert.Equal(t, later+time.Minute, c.Now(later, later), "silence does not mend a clock")
	c.Sample(2, later, later, later)
	assert.Equal(t, later, c.Now(later, later))
}

func TestALoneRelayKeepsToItsClockThroughDriftButNotThroughAStep(t *testing.T) {
	c, later := hearing(true, 0, 0), now+time.Minute
	c.Now(now, now)
	assert.Equal(t, later+500*ms, c.Now(later, later+500*ms))
	assert.Equal(t, later+time.Second, c.Now(later+time.Second, later+4*time.Second))
}

func TestPeerThatOnlyAnswersSlowlyKeepsItsSay(t *testing.T) {
	c, later := hearing(false, 0), now+sampleLife
	c.Sample(0, later-50*ms, later-100*ms, later)
	assert.Equal(t, later+ms, c.Now(later+ms, 0))
}

func TestFollowerGoesByItsNearestSource(t *testing.T) {
	c := hearing(false, 100*ms, 100*ms)
	c.Sample(2, now, now, now)
	assert.Equal(t, now, c.Now(now, 0))
}

func TestSkewedPeersAreReported(t *testing.T) {
	c := hearing(true, 0, 5*ms, -500*ms, 0)
	c.Now(now, now)
	assert.Equal(t, []Skew{{Peer: 2, Ahead: -500 * ms}}, c.Skewed(4*ms), "5 ms could be a lopsided route")
}

func TestAStalledExchangeIsNoSkew(t *testing.T) {
	c := New(true)
	c.Sample(1, 1*ms, 0, 2*ms)
	c.Sample(2, 1*ms, 0, 2*ms)
	c.Sample(3, 110*ms, 0, 120*ms) // 10 ms each way, and a stall before the peer read its clock
	c.Now(120*ms, 120*ms)
	assert.Empty(t, c.Skewed(4*ms))
}

func TestAFollowerDropsTheTimeOfASourceThatItHasLeft(t *testing.T) {
	const wrongBy = 2 * time.Second
	c := New(false)
	c.Sample(1, 1*ms-wrongBy, 0, 2*ms)
	c.Sample(2, 598*ms, 596*ms, 600*ms)
	assert.Equal(t, 600*ms, c.Now(600*ms, 600*ms))
}

func TestATieGoesToTheClockThatKeptTime(t *testing.T) {
	for _, by := range []time.Duration{2 * time.Second, -2 * time.Second} {
		const later = now + time.Second
		peerSteps, ownSteps := hearing(true, 0), hearing(true, 0)
		peerSteps.Now(now, now)
		peerSteps.Sample(0, later+by, later, later)
		assert.Equal(t, later, peerSteps.Now(later, later))

		ownSteps.Now(now, now)
		assert.Equal(t, later, ownSteps.Now(later, later+by))
	}
}

func TestAtTheStartATieGoesToTheClockNearerTheChain(t *testing.T) {
	c := hearing(true, 0)
	c.Expect(now, now+5*time.Second)
	assert.Equal(t, now, c.Now(now, now+time.Minute))
}

// pair has two voters, whose wall clocks are so far ahead, compare them for a second. It returns how far out each then is.
func pair(clocks [2]*Clock, ahead [2]time.Duration, from time.Duration) (out [2]time.Duration) {
	for at := from; at < from+time.Second; at += reviseEvery {
		for i, c := range clocks {
			out[i] = c.Now(at, at+ahead[i]) - at
			clocks[1-i].Sample(roster.RelayID(i), at+ahead[i], at, at)
			clocks[1-i].Consult(roster.RelayID(i), roster.RelayID(1-i), c.Settled(), at+out[i], at)
		}
	}
	return out
}

func TestAVoterThatRestartsSettlesATieAsTheOtherHas(t *testing.T) {
	for restarted := range 2 {
		for slow := range 2 {
			clocks := [2]*Clock{New(true), New(true)}
			var ahead [2]time.Duration
			pair(clocks, ahead, now)
			ahead[slow] = -2 * time.Second
			pair(clocks, ahead, now+time.Second)

			clocks[restarted] = New(true)
			clocks[restarted].Expect(now, now-5*time.Second) // its node has missed a slot
			assert.Zero(t, pair(clocks, ahead, now+2*time.Second), "%d restarted, and %d is slow", restarted, slow)
		}
	}
}

func TestTwoVotersThatStartApartComeToOneTime(t *testing.T) {
	out := pair([2]*Clock{New(true), New(true)}, [2]time.Duration{0, -time.Second}, now)
	assert.Equal(t, out[0], out[1])
}

// exchange has a clock sample a peer whose clock is so far ahead, over legs of these lengths.
func exchange(c *Clock, peer roster.RelayID, ahead, out, back time.Duration) {
	c.Sample(peer, now-back+ahead, now-back-out, now)
}

func TestNoLinkMovesARightClock(t *testing.T) {
	for _, legs := range [][2]time.Duration{{10 * ms, 150 * ms}, {150 * ms, 10 * ms}, {0, 480 * ms}} {
		for _, voter := range []bool{true, false} {
			c := New(voter)
			for peer := range roster.RelayID(4) {
				exchange(c, peer, 0, legs[0], legs[1])
				assert.Equal(t, now, c.Now(now, now), "legs of %v to %d peers", legs, peer+1)
			}
			exchange(c, 4, time.Second, legs[0], legs[1])
			assert.Equal(t, now, c.Now(now, now), "legs of %v, and one wrong peer", legs)
		}
	}
}

func TestNearPeersCorrectAClockThatFarOnesAllow(t *testing.T) {
	c := New(true)
	for peer := range roster.RelayID(6) {
		exchange(c, peer, 0, 90*ms, 90*ms)
	}
	exchange(c, 6, 0, ms, ms)
	exchange(c, 7, 0, ms, ms)
	assert.Equal(t, now, c.Now(now, now+60*ms))
}

func TestAClockThatTheLinksHideIsDoubted(t *testing.T) {
	for _, ahead := range []time.Duration{-70 * ms, 0, 70 * ms} {
		for _, voter := range []bool{true, false} {
			c := New(voter)
			for peer := range roster.RelayID(4) {
				exchange(c, peer, 0, 80*ms, 80*ms)
			}
			assert.Equal(t, now+ahead, c.Now(now, now+ahead))
			assert.Equal(t, doubtOf(ahead), c.Doubt())
		}
		follower := hearing(false, ahead)
		assert.Equal(t, now+ahead, follower.Now(now, now))
		assert.Equal(t, doubtOf(ahead), follower.Doubt(), "by a follower of that voter")
	}
}

func TestOnePeerIsEnoughToDoubtAClock(t *testing.T) {
	for _, ahead := range []time.Duration{-70 * ms, 70 * ms} {
		c := New(true)
		exchange(c, 1, 0, 80*ms, 80*ms)
		c.Now(now, now+ahead)
		assert.Equal(t, doubtOf(ahead), c.Doubt())
	}
}

// doubtOf is what a relay needs whose network time is so far ahead.
func doubtOf(ahead time.Duration) message.TimeDoubt {
	return message.TimeDoubt{Earlier: max(ahead, 0), Later: max(-ahead, 0)}
}

func TestAFollowerDoubtsAHiddenClockThatItSharesWithItsVoter(t *testing.T) {
	for _, ahead := range []time.Duration{-70 * ms, 70 * ms} {
		source := New(true)
		for peer := range roster.RelayID(4) {
			exchange(source, peer, 0, 80*ms, 80*ms)
		}
		for depth := range 2 {
			follower := New(false)
			exchange(follower, 0, source.Now(now, now+ahead)-now, ms, ms)
			follower.Inherit(0, source.Doubt())
			assert.Equal(t, now+ahead, follower.Now(now, now+ahead))
			assert.Equal(t, doubtOf(ahead), follower.Doubt(), "at depth %d", depth)
			source = follower
		}
	}
}

func TestAFollowerAllowsForItsOwnClockAndItsSourcesDoubtAtOnce(t *testing.T) {
	follower := New(false)
	exchange(follower, 0, -50*ms, ms, ms)
	follower.Inherit(0, doubtOf(-50*ms))
	follower.Now(now, now-70*ms)
	assert.Equal(t, message.TimeDoubt{Earlier: 20 * ms, Later: 50 * ms}, follower.Doubt())
}

func TestAClockThatDetoursHideIsDoubted(t *testing.T) {
	c := New(true)
	for peer := range roster.RelayID(2) {
		c.SampleRoughly(peer, now-100*ms, now-200*ms, now)
	}
	assert.Equal(t, now+70*ms, c.Now(now, now+70*ms))
	assert.Equal(t, 70*ms, c.Doubt().Earlier)
}

func TestTwoWrongClocksOfAQuorumDoNotOutvoteThoseThatAreAway(t *testing.T) {
	const wrongBy = 3 * time.Second
	c, later := hearing(true, wrongBy, 0, 0, 0), now+time.Minute
	assert.Equal(t, now, c.Now(now, now+wrongBy))
	c.Sample(0, later+wrongBy, later, later)
	c.Sample(1, later, later, later)
	assert.Equal(t, later, c.Now(later, later+wrongBy))

	later += reviseEvery
	c.Sample(1, later+wrongBy, later, later)
	assert.Equal(t, later+wrongBy, c.Now(later, later+wrongBy), "or a quorum could never mend clocks that were all wrong")
}

func TestDetouredVotersHaveTheirSayWhenClocksDisagree(t *testing.T) {
	const wrongBy = 5 * time.Second
	c := hearing(true, wrongBy, wrongBy, 0, 0)
	for peer := range roster.RelayID(2) {
		c.SampleRoughly(4+peer, now-100*ms, now-200*ms, now)
	}
	assert.Equal(t, now, c.Now(now, now+wrongBy))
}

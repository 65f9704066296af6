package visibility

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/agreement"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/message"
)

// speaks returns how far the voter's word goes.
func (r relay) speaks() message.Milli {
	r.Speak()
	return r.spoken
}

// echoes returns the moment from which the voter has echoed each value.
func (r relay) echoes() map[byte]message.Milli {
	told, from := r.Tell(agreement.Everyone), map[byte]message.Milli{}
	for _, a := range told.Auctions {
		for _, e := range a.Echoes {
			from[a.Bids[e.Bid][0]] = told.At + e.From
		}
	}
	return from
}

func TestAStepIsEchoedFromItsStampUnlessThatMomentIsSpokenFor(t *testing.T) {
	r := newRelay()
	r.store(bidOf(1), start-20)
	r.store(bidOf(3), start+50)
	spoken := r.speaks()
	r.store(bidOf(2), start-10)
	assert.Equal(t, map[byte]message.Milli{1: start - 20, 2: spoken}, r.at(start+10).echoes())
	assert.Equal(t, start+50, r.at(start + 50).echoes()[3])
}

func TestAStampFromAWrongClockHidesNoBid(t *testing.T) {
	r := newRelay()
	spoken := r.speaks()
	r.store(bidOf(1), start+10_000)
	assert.Equal(t, spoken, r.at(start + 1).echoes()[1])
}

func TestAWordStopsShortOnlyOfAStepThatCouldWin(t *testing.T) {
	r := newRelay()
	r.Hear(owing(bidOf(5), start-30))
	assert.Equal(t, start-30, r.speaks())
	assert.True(t, r.HeldBack())
	r.Hear(owing(bidOf(5), start-25))
	assert.Equal(t, start-25, r.speaks(), "its issuer has said that it will be later")
	r.store(bidOf(6), start-25)
	assert.Greater(t, r.speaks(), start)
	assert.False(t, r.HeldBack())
}

func TestALateCopyForAForgottenSlotHoldsNoWordBack(t *testing.T) {
	r := newRelay()
	r.Hear(owing(bidOf(5), start-30))
	r.window.Ensure(auction.Key{Slot: 3})
	require.EqualValues(t, 1, r.window.Oldest())
	assert.True(t, r.HeldBack())
	r.window.Ensure(auction.Key{Slot: 4})
	assert.False(t, r.HeldBack())
}

func TestASilentIssuerDelaysAWordOnlySoFarAndSoLong(t *testing.T) {
	r := newRelay()
	r.Hear(owing(bidOf(5), start))
	assert.Equal(t, start, r.at(start+lateness).speaks())
	assert.Equal(t, start+silence-lateness, r.at(start+silence).speaks())
	assert.Greater(t, r.at(start+silence+1).speaks(), start+silence)
}

func TestARetryIsWaitedForThoughTheFirstCoordinatorIsDead(t *testing.T) {
	r, retried := newRelay(), owing(bidOf(5), start-2*silence)
	retried.Valid.At, retried.Receipts[0].At = start-2*silence, start-2*silence
	retried.Receipts = append(retried.Receipts, message.Bound{Issuer: 7, At: start - 10})
	r.Hear(retried)
	assert.Equal(t, start-10, r.speaks())
}

func TestAFarVoterSpeaksNoFurtherAheadThanBidsGiveNotice(t *testing.T) {
	assert.Equal(t, start+wordLead, newRelayAfar(160*time.Millisecond).speaks())
}

func TestAVoterSaysNothingJustAfterAPause(t *testing.T) {
	r := newRelay()
	spoken := r.speaks()
	assert.Equal(t, spoken, r.pausedUntil(start+lifetime).speaks(), "a receipt may be in its socket")
	assert.Greater(t, r.at(start+lifetime+100).speaks(), start+lifetime)
}

func TestARestartedVoterSpeaksForNoMomentThatItsLastRunDid(t *testing.T) {
	last := newRelayAfar(time.Second).speaks()
	r := newRelay()
	r.startedAt = r.host.Now
	r.store(bidOf(1), 0)
	assert.Empty(t, r.at(start+10).Tell(agreement.Everyone).Spans)
	told := r.at(start + hush).Tell(agreement.Everyone)
	assert.GreaterOrEqual(t, told.At+told.Spans[0].Since, last)
	assert.GreaterOrEqual(t, r.echoes()[1], last)
}

func TestAVoterWhoseClockIsPutBackStartsItsWordAgain(t *testing.T) {
	r := newRelay()
	r.store(bidOf(1), 0)
	r.Speak()
	r.host.Begin(r.host.Now, 0, (start - 5000).Time())
	assert.Empty(t, r.echoes())
	r.host.Begin(r.host.Now, 0, (start - 5000 + hush).Time())
	assert.Equal(t, start-5000+hush, r.echoes()[1])
}

// Its peers' clocks are right, and they still hold its word.
func TestAVoterWhoseClockFallsBehindSpeaksForNoMomentTwice(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		for behind := message.Milli(50); behind < 1000; behind += 50 {
			r := newRelayAfar(time.Second)
			r.store(bidOf(1), 0)
			last := r.speaks()
			if restarts {
				r = newRelayAfar(time.Second)
				r.startedAt = r.host.Now
			}
			r.store(bidOf(2), 0)
			for now := start; now < last+memory; now++ {
				r.host.Woke()
				r.host.Begin(now.Time(), 0, (now - behind).Time())
				if from, echoed := r.echoes()[2]; echoed {
					require.GreaterOrEqual(t, from, last, "%d ms behind, restarted: %v", behind, restarts)
				}
			}
		}
	}
}

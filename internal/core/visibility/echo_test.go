package visibility

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/agreement"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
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

func TestAWordStopsShortOnlyOfABidThatCouldWin(t *testing.T) {
	r := newRelay()
	r.valid(bidOf(5), start-30)
	assert.Equal(t, start-30, r.speaks())
	r.store(bidOf(6), start-30)
	assert.Greater(t, r.speaks(), start)
}

func TestABidIsEchoedOnceItHasLeftItsRegion(t *testing.T) {
	for held, backed := range map[roster.Regions]bool{0b001: true, 0b010: false, 0b100: true} {
		r, bid := newRelay(), bidOf(5)
		r.valid(bid, start-30)
		r.Speak()
		r.Held(bid.ID, held)
		assert.Equal(t, backed, r.Freed())
		assert.Equal(t, backed, r.echoes()[5] == start-30, "held in %b", held)
	}
}

func TestABidThatIsKnownOnlyByAReceiptIsWaitedForAndNotEchoed(t *testing.T) {
	r, bid := newRelay(), bidOf(5)
	r.window.Ensure(bid.Key)
	r.Expect(bid, message.Date{At: start - 30, Entry: 3, To: 0b111})
	r.Held(bid.ID, 0b100)
	assert.Equal(t, start-30, r.speaks())
}

func TestTheEchoOfABidThatIsNeverStoredFallsAndItsRegionIsNotTrusted(t *testing.T) {
	r := newRelay()
	r.store(bidOf(4), start-100)
	backed := func(bid *auction.Bid, date message.Milli) {
		r.valid(bid, date)
		r.Held(bid.ID, 0b001)
	}
	backed(bidOf(5), start)
	r.at(start + lapse - 1).Speak()
	r.at(start + lapse).Tick()
	assert.Equal(t, map[byte]message.Milli{5: start, 4: start + lapse}, r.echoes())

	backed(bidOf(6), start+lapse+10)
	assert.Equal(t, start+lapse+10, r.at(start+lapse+20).speaks())
	r.store(bidOf(6), start+lapse+10)
	backed(bidOf(7), start+lapse+30)
	assert.Equal(t, start+lapse+30, r.at(start + lapse + 30).echoes()[7], "one has been stored in time since")
}

func TestALateCopyForAForgottenSlotHoldsNoWordBack(t *testing.T) {
	r := newRelay()
	r.valid(bidOf(5), start-30)
	r.window.Ensure(auction.Key{Slot: 3})
	require.EqualValues(t, 1, r.window.Oldest())
	assert.Equal(t, start-30, r.speaks())
	r.window.Ensure(auction.Key{Slot: 4})
	assert.Greater(t, r.speaks(), start)
}

func TestABidThatNeverComesDelaysAWordOnlySoFarAndSoLong(t *testing.T) {
	r := newRelay()
	r.valid(bidOf(5), start)
	assert.Equal(t, start, r.at(start+lateness).speaks())
	assert.Equal(t, start+lapse-1-lateness, r.at(start+lapse-1).speaks())
	assert.Greater(t, r.at(start+lapse).speaks(), start+lapse)
}

func TestARetryIsWaitedForThoughTheFirstTryHasLapsed(t *testing.T) {
	r := newRelay()
	r.valid(bidOf(5), start-2*lapse)
	r.valid(bidOf(5), start-10)
	assert.Equal(t, start-10, r.speaks())
}

func TestAWordLeadsByItsWayAndLastsUntilTheNext(t *testing.T) {
	assert.Equal(t, start+80+message.MilliOf(wordPad)+1, newRelayAfar(160*time.Millisecond).speaks())
	assert.LessOrEqual(t, newRelayAfar(time.Hour).speaks(), start+maxLead)
}

func TestAVoterSaysNothingJustAfterAPause(t *testing.T) {
	r := newRelay()
	spoken := r.speaks()
	assert.Equal(t, spoken, r.pausedUntil(start+400).speaks(), "a Valid may be in its socket")
	assert.Greater(t, r.at(start+400+100).speaks(), start+400)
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

// Its last word may still be on its way, so peers need not have dropped it.
func TestARestartedVoterAllowsForAClockThatWasFast(t *testing.T) {
	const fastBy = 250
	last := newRelayAfar(time.Second).speaks() + fastBy
	r := newRelay()
	r.startedAt = r.host.Now
	told := r.at(start + hush).Tell(agreement.Everyone)
	assert.GreaterOrEqual(t, told.At+told.Spans[0].Since, last)
}

package visibility

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/register"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/roster/rostertest"
	"github.com/tollgate-relay/tollgate/internal/core/window"
)

const start message.Milli = 10_000

// relay is voter 0 of three regions of three. It takes every other to be up, and a round trip away.
type relay struct {
	*Table
	roundTrip time.Duration
}

func newRelay() relay { return newRelayAfar(0) }

func newRelayAfar(roundTrip time.Duration) relay {
	h := host.New(rostertest.Voters(3, 3, 3), 0, 12*time.Second, 1, 0)
	return relay{New(h, window.New(h, func() {})), roundTrip}.at(start)
}

func (r relay) at(now message.Milli) relay {
	r.host.Woke()
	return r.begin(now)
}

// pausedUntil is at for a relay whose timer was due long before.
func (r relay) pausedUntil(now message.Milli) relay {
	r.host.WakeAt(r.host.Now)
	return r.begin(now)
}

func (r relay) begin(now message.Milli) relay {
	up := message.Presence{Voters: [roster.MaxVotersPerRegion]message.Abilities{message.Answers, message.Answers, message.Answers}}
	r.host.Begin(now.Time(), now.Time(), now.Time())
	asked := r.host.Stamp()
	asked.At -= r.roundTrip
	for _, voter := range []roster.RelayID{1, 3, 6} {
		r.host.Peers.Heard(voter, &message.State{Asked: asked, Abilities: message.Answers, Presence: []message.Presence{up, up, up}}, r.host.Now)
	}
	r.host.Peers.Refresh(message.Answers, r.host.Now)
	return r
}

func (r relay) store(bid *auction.Bid, visibleAt message.Milli) {
	a, _ := r.window.Learn(bid)
	step := register.Step{Bid: bid, VisibleAt: visibleAt.Time(), Deadline: host.Forever}
	r.Stored(step)
	a.Register.Merge(step)
}

// valid takes the Valid of a bid that has entered region 1, and gone to all three.
func (r relay) valid(bid *auction.Bid, date message.Milli) {
	r.window.Learn(bid)
	r.Expect(bid, message.Date{At: date, Entry: 3, To: 0b111})
}

func bidOf(wei uint64) *auction.Bid {
	return &auction.Bid{ID: auction.Hash{byte(wei)}, Key: auction.Key{Slot: 1}, Rank: auction.Rank{Value: auction.Wei(wei)}}
}

func TestADateLeavesTimeForItsNewsToOutrunEveryWord(t *testing.T) {
	for now := start; now < start+message.MilliOf(Beat); now++ {
		// The other regions' leads are the same as this one's.
		r := newRelayAfar(100 * time.Millisecond).at(now)
		date := r.Date(0b111, 0).At
		assert.Equal(t, r.at(now+50+message.MilliOf(hop)).speaks(), date, "it is the first moment that is still open when its news comes")
	}
	r := newRelayAfar(100 * time.Millisecond)
	assert.Equal(t, start+301, r.Date(0b111, 300*time.Millisecond).At)
	assert.Equal(t, start+maxDate, r.Date(0b111, time.Hour).At)
}

func TestABidIsVisibleFromItsFirstDateThatHolds(t *testing.T) {
	r, bid := newRelayAfar(100*time.Millisecond), bidOf(5)
	r.valid(bid, start+200)
	r.valid(bid, start+100)
	assert.Equal(t, (start + 100).Time(), r.at(start+100+lapse-1).VisibleFrom(bid.ID))
	assert.Equal(t, (start + 200).Time(), r.at(start+100+lapse).VisibleFrom(bid.ID))
	assert.GreaterOrEqual(t, r.at(start+200+lapse).VisibleFrom(bid.ID), (r.speaks() - 1).Time(), "voters have spoken past it")
}

func TestADateFromAWrongClockHidesNoBid(t *testing.T) {
	r := newRelay()
	r.valid(bidOf(5), start+maxDate)
	r.valid(bidOf(6), start+10_000)
	assert.Equal(t, (start + maxLead).Time(), r.VisibleFrom(bidOf(5).ID))
	assert.Equal(t, start.Time(), r.VisibleFrom(bidOf(6).ID))
}

func TestABidIsStrandedOnceItIsEchoedAndItsReceiptsAreOverdue(t *testing.T) {
	r := newRelay()
	r.Speak()
	r.valid(bidOf(5), start+10)
	r.valid(bidOf(6), start+10)
	r.Held(bidOf(5).ID, 0b001)
	r.Held(bidOf(6).ID, 0b010)
	r.at(start + 10 + lateness).Speak()
	assert.Empty(t, slices.Collect(r.Stranded))
	r.at(start + 11 + lateness).Speak()
	stranded := slices.Collect(r.Stranded)
	require.Len(t, stranded, 1, "the other was never echoed")
	assert.Equal(t, bidOf(5).ID, stranded[0].ID)
	assert.Equal(t, []message.BidName{message.NameBid(bidOf(5).ID)}, r.Lacks(8))
}

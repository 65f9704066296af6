package visibility

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/placement"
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
	a.Register.Merge(register.Step{Bid: bid, VisibleAt: visibleAt.Time(), Deadline: host.Forever})
}

// told runs the timer, and returns the last bound that it made this relay send.
func (r relay) told() (bound message.Bound, regions int) {
	r.Tick()
	for _, effect := range r.host.Finish(nil) {
		if send, ok := effect.(host.Send); ok {
			bound, regions = send.Message.(*message.Overdue).Attempts[0].Valid, regions+1
		}
	}
	return bound, regions
}

func bidOf(wei uint64) *auction.Bid {
	return &auction.Bid{ID: auction.Hash{byte(wei)}, Key: auction.Key{Slot: 1}, Rank: auction.Rank{Value: auction.Wei(wei)}}
}

// owing is voter 3's attempt, which lacks only voter 6's receipt.
func owing(bid *auction.Bid, bound message.Milli) *message.Attempt {
	return &message.Attempt{
		Name: message.NameAttempt(bid.ID, 3), Bid: &message.Contender{Key: bid.Key, ID: bid.ID, Rank: bid.Rank},
		Valid:    message.Bound{Issuer: 3, At: start - 100, Final: true},
		Receipts: []message.Bound{{Issuer: 4, At: start - 100, Final: true}, {Issuer: 6, At: bound}},
	}
}

func TestAFarCoordinatorIsNotExpectedBeforeItCanHaveSpoken(t *testing.T) {
	r := newRelayAfar(180 * time.Millisecond)
	r.host.Peers.Heard(6, &message.State{Asked: message.Stamp{At: r.host.Now - r.roundTrip}, Reach: r.roundTrip / 2}, r.host.Now)
	assert.Equal(t, start+180, r.Plan(bidOf(5), placement.At(6)).Receipts[0].At)
}

func TestNoStampIsEarlierThanAMarkThatWasGiven(t *testing.T) {
	r := newRelay()
	mark := r.Mark()
	stamp, _ := r.at(start-40).Issue(message.AttemptName{Bid: [16]byte{1}}, never)
	assert.Equal(t, mark.Time(), stamp, "though its clock has been put back")
	stamp, _ = r.Issue(message.AttemptName{Bid: [16]byte{2}}, mark+7)
	assert.Equal(t, (mark + 7).Time(), stamp, "nor than a holder's")
	stamp, _ = r.at(start+50).Issue(message.AttemptName{Bid: [16]byte{2}}, never)
	assert.Equal(t, (mark + 7).Time(), stamp, "and a receipt that is issued again keeps its stamp")
}

func TestAnIssuerThatIsLateSaysSoAndOneThatHasStalledAllowsTimeForTheNews(t *testing.T) {
	for roundTrip, beat := range map[time.Duration]message.Milli{0: 4, 10 * time.Millisecond: 9, 40 * time.Millisecond: 20} {
		r, bid := newRelayAfar(roundTrip), bidOf(5)
		planned := r.Plan(bid, placement.Placement{{1, 2}, {3, 4}}).Valid.At
		_, regions := r.at(start + beat - 1).told()
		assert.Zero(t, regions)
		bound, regions := r.at(start + beat).told()
		assert.Equal(t, 3, regions)
		assert.Equal(t, planned+beat, bound.At)
		assert.Equal(t, r.at(start+beat+grace).Mark()+grace/2, r.Vouch(bid).Valid.At)
	}
}

func TestAWithdrawnBidHoldsNobodyUpAndMayBeTriedAgain(t *testing.T) {
	entry, reader, bid := newRelay(), newRelay(), bidOf(5)
	hear := func(news message.Attempt) { reader.Hear(&news) }
	first := entry.Plan(bid, placement.Placement{{1, 2}, {3, 4}})
	entry.Withdraw(bid.ID)
	hear(entry.Attempt(first.Name))
	hear(first)
	assert.Greater(t, reader.at(start+10).speaks(), start+10)
	_, regions := entry.at(start + longestBeat).told()
	assert.Zero(t, regions)

	again := entry.Vouch(bid)
	assert.Equal(t, entry.Mark()+grace/2, again.Valid.At)
	hear(again)
	assert.Equal(t, again.Valid.At, reader.at(start+100).speaks())
}

func TestNewsOfAnAttemptMergesInAnyOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 500 {
		news := make([]*message.Attempt, 5)
		for i := range news {
			news[i] = owing(bidOf(5), start+message.Milli(random.IntN(3)))
			state := random.IntN(4)
			news[i].Receipts[1].Final, news[i].Receipts[1].Withdrawn = state == 0, state == 1
		}
		merged := func() message.Attempt {
			r := newRelay()
			for _, i := range random.Perm(len(news)) {
				r.Hear(news[i])
			}
			return r.Attempt(news[0].Name)
		}
		require.Equal(t, merged(), merged())
	}
}

func TestARelayThatWakesStampsForTheRegionsThatItHasYetToHear(t *testing.T) {
	r := newRelayAfar(200 * time.Millisecond)
	lead, woke := r.Mark()-start, start+2000
	r.host.WakeAt(r.host.Now)
	r.host.Begin(woke.Time(), woke.Time(), woke.Time())
	assert.Equal(t, woke+lead, r.Vouch(bidOf(1)).Valid.At)
}

func TestARestartedVoterKeepsTheMarkOfItsLastRun(t *testing.T) {
	mark := newRelayAfar(280 * time.Millisecond).Mark()
	r := newRelay()
	r.startedAt = r.host.Now
	stamp, _ := r.at(start+10).Issue(message.AttemptName{Bid: [16]byte{1}}, never)
	assert.GreaterOrEqual(t, stamp, mark.Time())
}

func TestGossipSaysWhichBidALateStampIsFor(t *testing.T) {
	teller, hearer, bid := newRelay(), newRelay(), bidOf(5)
	late := owing(bid, start-50)
	late.Valid.At, late.Receipts[1].Final = start-5000, true
	teller.Hear(late)
	hearer.store(bidOf(6), start-4000)
	hearer.Hear(&teller.Describe(true).Attempts[0])
	assert.Greater(t, hearer.speaks(), start, "the bid is long beaten")
}

func TestFinalStampsMakeAStep(t *testing.T) {
	r, bid := newRelay(), bidOf(5)
	news := owing(bid, start)
	r.Hear(news)
	_, found := r.Stamped(news.Name)
	assert.False(t, found, "a bound is no receipt")

	news.Receipts[1].Final = true
	r.Hear(news)
	step, _ := r.Stamped(news.Name)
	assert.Equal(t, register.StepName{ID: bid.ID, VisibleAt: start.Time()}, step)
}

// The run before may have had the receipts, so that this word alone makes the bid visible.
func TestABidThatMayHaveBeenTriedBeforeIsGivenTimeToBeHeardOf(t *testing.T) {
	r, onSaleAtStart, later := newRelay(), bidOf(1), bidOf(2)
	onSaleAtStart.Key.Slot, later.Key.Slot = 0, 3
	assert.Equal(t, r.Mark()+grace/2, r.Vouch(onSaleAtStart).Valid.At)
	assert.Equal(t, r.Mark(), r.Vouch(later).Valid.At)
}

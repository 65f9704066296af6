package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/roster/rostertest"
)

const ms = time.Millisecond

// region is a scheduler in the first of three regions, which takes the others to be 200 ms away.
type region struct {
	scheduler
	bar  *auction.Rank
	sent byte
}

func newRegion() *region {
	r, h := &region{bar: rank(0)}, host.New(rostertest.Voters(3, 1, 1), 0, 12*time.Second, 1, 0)
	r.scheduler = newScheduler(h, func(auction.Key) *auction.Rank { return r.bar }, func(int) time.Duration { return 0 })
	return r
}

// step runs an event some time after now, and returns who was given a grant.
func (r *region) step(after time.Duration, event func()) (granted []roster.RelayID) {
	r.Begin(now+after, 0, 0)
	event()
	for _, effect := range r.Finish(nil) {
		granted = append(granted, effect.(host.Send).To...)
	}
	return granted
}

func (r *region) want(after time.Duration, from roster.RelayID, slot auction.Slot, wei uint64) []roster.RelayID {
	return r.step(after, func() { r.onWant(host.Direct(from), &message.Want{Key: auction.Key{Slot: slot}, Rank: *rank(wei)}) })
}

func (r *region) send(after time.Duration, newBytes int) auction.Hash {
	r.sent++
	r.step(after, func() { r.inFlight.add(&message.Sent{ID: auction.Hash{r.sent}, NewBytes: newBytes, To: 0b111}) })
	return auction.Hash{r.sent}
}

func (r *region) receipts(after time.Duration, id auction.Hash, regions ...roster.Region) {
	for _, from := range regions {
		r.step(after, func() { r.inFlight.receipt(id, from) })
	}
}

func (r *region) spacing(after time.Duration) (spacing time.Duration) {
	r.inFlight.grantedAt, r.inFlight.pacedFrom = now+after, now+after
	r.step(after, func() { spacing = r.inFlight.roomAt(1, host.Forever) - now - after })
	return spacing
}

func TestTheFirstBidGoesAtOnceAndThenTheBest(t *testing.T) {
	r := newRegion()
	assert.Equal(t, []roster.RelayID{1}, r.want(0, 1, 1, 5))
	assert.Empty(t, r.want(ms, 1, 1, 6))
	assert.Empty(t, r.want(ms, 2, 1, 9))
	assert.Empty(t, r.step(leastSpacing-1, r.grant))
	assert.Equal(t, []roster.RelayID{2}, r.step(leastSpacing, r.grant))
}

func TestAnAuctionWithHighBidsDoesNotStarveAnother(t *testing.T) {
	r := newRegion()
	r.want(0, 1, 1, 100)
	r.want(ms, 1, 1, 101)
	r.want(ms, 3, 1, 102)
	r.want(ms, 2, 2, 5)
	assert.Equal(t, []roster.RelayID{3}, r.step(leastSpacing, r.grant))
	assert.Equal(t, []roster.RelayID{2}, r.step(2*leastSpacing, r.grant))
}

func TestBeatenAndSilentWantsAreDropped(t *testing.T) {
	r := newRegion()
	r.want(0, 1, 1, 1)
	r.want(ms, 1, 1, 9)
	r.bar = rank(6)
	assert.Empty(t, r.want(ms+wantLife+1, 2, 1, 5))
}

func TestGrantsArePacedToKeepAWindowInFlight(t *testing.T) {
	r := newRegion()
	r.inFlight.usualBytes = windowBytes / 4
	first, last := r.send(0, windowBytes/4), r.send(0, windowBytes/4)
	assert.Equal(t, 50*ms, r.spacing(0))
	assert.Equal(t, 100*ms, r.spacing(400*ms), "there is a queue somewhere")
	r.receipts(400*ms, first, 0, 1)
	r.receipts(600*ms, last, 0, 1)
	assert.Equal(t, 150*ms, r.spacing(700*ms))
	r.receipts(800*ms, r.send(700*ms, windowBytes/4), 0, 1)
	assert.Equal(t, 50*ms, r.spacing(800*ms), "the queue has drained")
}

func TestOneLargeBidHardlySlowsTheNextButARunIsSpacedOut(t *testing.T) {
	r := newRegion()
	r.receipts(0, r.send(0, 1_500_000), 0, 1)
	assert.Equal(t, 35*ms, r.spacing(0))
	for range 40 {
		r.receipts(0, r.send(0, 1_500_000), 0, 1)
	}
	assert.InDelta(t, 280*ms, r.spacing(0), float64(5*ms))
}

func TestTheLastBidOfABurstIsNotPaced(t *testing.T) {
	r := newRegion()
	r.inFlight.usualBytes = windowBytes
	r.want(0, 1, 1, 1)
	r.send(0, windowBytes)
	for i := range uint64(10) {
		assert.Empty(t, r.want(time.Duration(i)*10*ms, 1, 1, 2+i))
	}
	assert.Equal(t, []roster.RelayID{1}, r.step(90*ms+settled, r.grant))

	r.want(120*ms, 1, 1, 20)
	assert.Empty(t, r.step(199*ms, r.grant), "but only one may be early, so the rate still holds")
	assert.Equal(t, []roster.RelayID{1}, r.step(200*ms, r.grant))
}

func TestABidBelowTheOneBeingUploadedDoesNotGoEarly(t *testing.T) {
	r := newRegion()
	r.inFlight.usualBytes = windowBytes
	r.want(0, 1, 1, 9)
	for at := ms; at < 200*ms; at += wantRefresh {
		assert.Empty(t, r.want(at, 2, 1, 5))
	}
	assert.Equal(t, []roster.RelayID{2}, r.step(200*ms, r.grant), "the upload may have stalled")
}

func TestAFullWindowStopsGrantsUntilABidLandsOrIsLost(t *testing.T) {
	r := newRegion()
	r.send(0, maxBytes/2)
	last := r.send(0, maxBytes/2)
	assert.Equal(t, lostAfter, r.spacing(0))
	r.receipts(100*ms, last, 0, 2)
	assert.Less(t, r.spacing(100*ms), 100*ms, "the one that it passed was lost, and not queued")
}

func TestARegionIsLateFromAnOverdueReceiptUntilAPromptOne(t *testing.T) {
	r := newRegion()
	lateAt := func(after time.Duration) (late roster.Regions) {
		r.step(after, func() { late = r.inFlight.lateRegions() })
		return late
	}
	first := r.send(0, 1000)
	r.receipts(10*ms, first, 0, 1)
	assert.Zero(t, lateAt(200*ms+lateSlack))
	assert.EqualValues(t, 0b100, lateAt(201*ms+lateSlack))
	r.receipts(500*ms, first, 2)
	assert.EqualValues(t, 0b100, lateAt(500*ms))
	r.receipts(510*ms, r.send(500*ms, 1000), 0, 1, 2)
	assert.Zero(t, lateAt(time.Second))
}

package admission

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/placement"
	"github.com/tollgate-relay/tollgate/internal/core/replication"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/roster/rostertest"
	"github.com/tollgate-relay/tollgate/internal/core/tips"
	"github.com/tollgate-relay/tollgate/internal/core/window"
)

var onSale = auction.Key{Slot: 1}

// relay is admission with a healthy network around it. It is its own scheduler.
type relay struct {
	*Admission
	staged, started []*auction.Bid
	offers          host.RequestID
}

func newRelay() *relay {
	r, h, never := &relay{}, host.New(rostertest.Voters(1, 1, 1), 0, 12*time.Second, 1, 0), func(auction.Slot) bool { return false }
	r.Admission = New(h, Config{Window: window.New(h, func() {}), Gossip: r, Replicator: r, Foreign: never, Claimed: never})
	r.config.Window.Open(auction.Opening{Key: onSale})
	return r
}

func (*relay) Place(key auction.Key, _ *auction.Rank) auction.Key      { return key }
func (*relay) Standing(auction.Key) tips.Standing                      { return tips.Live }
func (r *relay) FreshAt(auction.Slot) time.Duration                    { return r.Now }
func (*relay) InTouch() bool                                           { return true }
func (*relay) Bar(auction.Key) *auction.Rank                           { return rank(0) }
func (*relay) Choose(auction.Slot, roster.Regions) placement.Placement { return placement.At(0) }
func (*relay) Striped(holders placement.Placement) bool                { return holders != nil }
func (*relay) TransferTime(int) time.Duration                          { return 0 }

func (r *relay) Stage(upload replication.Upload, _ placement.Placement) {
	r.staged = append(r.staged, upload.Bid)
}

func (r *relay) Start(_ host.RequestID, upload replication.Upload, _ placement.Placement) {
	r.started = append(r.started, upload.Bid)
}

// step runs an event some time after now, and returns the uploads that it asked for.
func (r *relay) step(after time.Duration, event func()) (jobs []Validate) {
	r.Begin(now+after, 0, 0)
	event()
	for _, effect := range r.Finish(r.Receive) {
		if job, ok := effect.(Validate); ok {
			jobs = append(jobs, job)
		}
	}
	return jobs
}

func (r *relay) offer(after time.Duration, offer Offer) []Validate {
	r.offers++
	offer.Request, offer.Key, offer.Rank = r.offers, onSale, *rank(uint64(r.offers))
	return r.step(after, func() { r.Offer(offer) })
}

func uploadOf(job Validate) replication.Upload {
	return replication.Upload{Bid: &auction.Bid{Key: onSale, Rank: *rank(uint64(job.Request))}}
}

func TestABuilderUploadsItsNextBidWhileTheLastIsSimulated(t *testing.T) {
	r, builder := newRelay(), Offer{Source: "builder", Listed: true}
	first := r.offer(0, builder)[0]
	assert.NotNil(t, first.Holders)
	require.Empty(t, r.offer(leastSpacing, builder), "one upload at a time")

	r.step(leastSpacing, func() { r.Simulating(first.Request, uploadOf(first)) })
	second := r.step(leastSpacing, r.Tick)[0]
	r.step(2*leastSpacing, func() { r.Simulating(second.Request, uploadOf(second)) })
	r.step(100*ms, func() { r.Validated(first.Request, uploadOf(first), nil) })
	r.step(100*ms, func() { r.Validated(second.Request, uploadOf(second), corrupt) })
	assert.Len(t, r.staged, 2)
	assert.Equal(t, []*auction.Bid{uploadOf(first).Bid}, r.started)
}

func TestAStrangersFirstBidGoesNowhereUntilItIsValid(t *testing.T) {
	r := newRelay()
	job := r.offer(0, Offer{Source: "stranger", Stranger: true})[0]
	assert.Nil(t, job.Holders)
	r.step(ms, func() { r.Simulating(job.Request, uploadOf(job)) })
	assert.Empty(t, r.staged)
	r.step(2*ms, func() { r.Validated(job.Request, uploadOf(job), nil) })
	assert.Len(t, r.started, 1)
}

func TestAnUntrustedBidIsUploadedOnlyIfItLeadsItsRegion(t *testing.T) {
	for name, c := range map[string]struct {
		rival uint64
		wait  time.Duration
	}{
		"it leads":                    {rival: 1, wait: settled},
		"a rival's claim never fails": {rival: 9, wait: leadPatience},
	} {
		r := newRelay()
		r.offers, r.scheduler.inFlight.pacedFrom = 4, now+time.Hour
		rival := func() { r.Receive(host.Direct(1), &message.Want{Key: onSale, Rank: *rank(c.rival)}) }
		r.step(0, rival)
		require.Empty(t, r.offer(0, Offer{Source: "whole body"}), name)
		var at time.Duration
		for ; at < time.Second && len(r.step(at, func() { rival(); r.Tick() })) == 0; at += 5 * ms {
		}
		assert.Equal(t, c.wait, at, name)
	}
}

func TestALowerBidWaitsForAnUploadButNotForAStall(t *testing.T) {
	r, builder := newRelay(), Offer{Source: "builder", Listed: true}
	require.Len(t, r.offer(0, builder), 1)
	r.offer(ms, Offer{Source: "other", Listed: true})
	r.step(ms, func() { r.scheduler.wants = nil })
	r.offer(2*ms, builder)
	assert.Empty(t, r.step(uploadPatience-ms, r.Tick))
	assert.Len(t, r.step(uploadPatience, r.Tick), 1)
}

func TestWithheldBodiesThatHideTheirSignaturesLeaveRoomForOthers(t *testing.T) {
	r, uploads := newRelay(), 0
	for i := range 2 * maxUploads {
		uploads += len(r.offer(time.Duration(i)*prevalidationSpacing, Offer{Source: strconv.Itoa(i), Sender: strconv.Itoa(i), SignedLast: true}))
	}
	assert.Equal(t, maxUploads/2, uploads)
	assert.Len(t, r.offer(2*time.Second, Offer{Source: "honest"}), 1)
}

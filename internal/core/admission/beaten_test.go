package admission

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/register"
)

// The shares are those of docs/dev/limits.md: half of the places that streams have for bids in flight.
func TestBeatenBidsWaitWithinTheirSendersShare(t *testing.T) {
	const share, sendersInClass = 4096, 4
	r := newRelay()
	r.config.Window.Find(onSale).Register.Merge(register.Step{Bid: &auction.Bid{Key: onSale, Rank: rank(9, 3)}})
	r.staleBy = time.Millisecond
	var waiting []host.RequestID
	// Anybody can use a listed builder's name, so that must spend none of the builder's share.
	inItsName := func(address byte) Offer { return inListedName(string('a'+rune(address)), 1) }
	for _, from := range []func(byte) Offer{inItsName, listed} {
		for sender := byte(1); sender <= sendersInClass; sender++ {
			for range share {
				waiting = append(waiting, r.offer(from(sender), 1))
			}
			require.Equal(t, auction.Overloaded, r.refusals[r.offer(from(sender), 1)], "past a sender's share")
		}
		require.Equal(t, auction.Overloaded, r.refusals[r.offer(from(sendersInClass+1), 1)], "past a class's share")
	}
	require.False(t, slices.ContainsFunc(waiting, func(bid host.RequestID) bool { return r.refusals[bid] != "" }))

	r.staleBy = 0
	r.step(r.Heard)
	assert.False(t, slices.ContainsFunc(waiting, func(bid host.RequestID) bool { return r.refusals[bid] != auction.NotNeeded }))
	assert.Empty(t, r.beatenOf)
}

func TestABidThatIsBeatenInTheQueueDoesNotWaitBehindLaterOnes(t *testing.T) {
	r, best := newRelay(), &auction.Bid{Key: onSale, Rank: rank(9, 3)}
	r.bar, r.staleBy = best.Rank, 150*ms
	queued := r.offer(listed(1), 5)
	r.wait(100 * ms)
	r.config.Window.Find(onSale).Register.Merge(register.Step{Bid: best})
	later := r.offer(listed(2), 5)
	r.step(func() { r.Stored(best) })
	r.wait(60 * ms)
	r.step(r.Heard)
	assert.Equal(t, auction.NotNeeded, r.refusals[queued])
	assert.Empty(t, r.refusals[later])
}

func TestABidThatWordsProveBeatenDoesNotWaitForAnothersRoot(t *testing.T) {
	r, best := newRelay(), &auction.Bid{Key: onSale, Rank: rank(9, 3)}
	r.PayloadDue = func(auction.Slot) time.Duration { return time.Second }
	r.bar, r.staleBy = best.Rank, 150*ms
	queued := r.offer(listed(1), 5)
	r.wait(200 * ms)
	r.config.Window.Find(onSale).Register.Merge(register.Step{Bid: best, MergedAt: r.Now})
	later := r.offer(listed(2), 5)
	r.step(func() { r.Stored(best) })
	require.Empty(t, r.refusals[queued], "nothing proves it yet")
	r.outechoed = true
	r.step(r.Heard)
	assert.Equal(t, auction.NotNeeded, r.refusals[queued])
	assert.Empty(t, r.refusals[later])
}

func TestABidMustBeBuiltOnTheRootThatItNames(t *testing.T) {
	r, named := newRelay(), listed(1)
	named.ParentRoot = auction.Hash{7}
	bid := r.offer(named, 5)
	r.wait(100 * ms)
	require.Empty(t, r.asked(), "no auction has that root")
	r.ParentRootOf = func(auction.Opening) auction.Hash { return named.ParentRoot }
	r.step(func() { r.config.Window.Open(auction.Opening{Key: auction.Key{Slot: 1, Attributes: auction.Hash{2}}}) })
	r.wait(100 * ms)
	require.Equal(t, []host.RequestID{bid}, r.asked())
	r.finish(bid, nil)
	assert.Equal(t, auction.WrongAttributes, r.refusals[bid])
}

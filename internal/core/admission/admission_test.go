package admission

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
)

func TestAStoredBidRefusesThoseThatItBeatsAndNotItsEqual(t *testing.T) {
	r := newRelay()
	r.bar = rank(9, 1)
	low, equal, high := r.offer(listed(1), 1), r.offer(listed(1), 2), r.offer(listed(2), 3)
	r.step(func() { r.Stored(&auction.Bid{Key: onSale, Rank: rank(2, 1)}) })
	assert.Equal(t, map[host.RequestID]auction.Code{low: auction.NotNeeded}, r.refusals)
	assert.Empty(t, r.asked(), "a better bid is in flight")

	r.bar = auction.LowestRank
	r.wait(wantRefresh)
	assert.Equal(t, high, r.asked()[0], "it has failed")
	assert.NotContains(t, r.refusals, equal)
}

func TestABidWaitsALittleForItsParentToBeAnnounced(t *testing.T) {
	r, next := newRelay(), auction.Key{Slot: 1, Parent: auction.Hash{2}, Attributes: auction.Hash{2}}
	from := listed(1)
	from.Key = next.Bare()
	early := r.offer(from, 1)
	from.Key.Parent[0]++
	orphan := r.offer(from, 1)
	r.wait(earlyLimit - ms)
	require.Empty(t, r.asked())
	require.Equal(t, 2, r.Tasks())
	r.step(func() { r.config.Window.Open(auction.Opening{Key: next}) })
	r.wait(ms)
	assert.Equal(t, []host.RequestID{early}, r.asked())
	assert.Equal(t, map[host.RequestID]auction.Code{orphan: auction.UnknownParent}, r.refusals)
}

func TestABuilderUploadsItsNextBidWhileTheLastIsChecked(t *testing.T) {
	r := newRelay()
	first, second := r.offer(listed(1), 1), r.offer(listed(1), 2)
	r.wait(2 * stall)
	require.Equal(t, []host.RequestID{first}, r.asked(), "one upload at a time")

	r.stage(first)
	r.wait(stall)
	require.Equal(t, []host.RequestID{second}, r.asked())
	r.stage(second)
	r.finish(first, nil)
	r.finish(second, corrupt)
	assert.Len(t, r.staged, 2)
	assert.Equal(t, []auction.Rank{rank(1, 1)}, r.started)
}

// BenchmarkOffer times one more offer under the driver's lock, behind backlogs of any size.
func BenchmarkOffer(b *testing.B) {
	for _, backlog := range []int{10, 1000, 30_000} {
		b.Run(fmt.Sprint(backlog, " waiting"), func(b *testing.B) {
			r, n := newRelay(), 0
			for b.Loop() {
				if n++; n > backlog {
					r.step(func() { r.Stored(&auction.Bid{Key: onSale, Rank: rank(uint64(n-backlog), 1)}) })
				}
				offer := unlisted(string(rune(n%32)), 1)
				offer.Request, offer.Key, offer.Rank = host.RequestID(n), onSale.Bare(), rank(uint64(n), 1)
				r.step(func() { r.Offer(offer) })
				clear(r.refusals)
			}
		})
	}
}

func TestBidsInHandAreNotCalledPastWhenAFarSlotOpens(t *testing.T) {
	r := newRelay()
	uploading, waiting := r.offer(Offer{Sender: "a", Listed: true}, 5), r.offer(Offer{Sender: "a", Listed: true}, 6)
	r.wait(10 * ms)
	require.Equal(t, []host.RequestID{uploading}, r.asked())
	r.step(func() {
		r.config.Window.Open(auction.Opening{Key: auction.Key{Slot: 100}})
		r.Forget()
		r.Validated(uploading, r.uploadOf(uploading, 0), nil, 0)
	})
	require.Equal(t, map[host.RequestID]auction.Code{uploading: auction.Unavailable, waiting: auction.Unavailable}, r.refusals)
}

package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

func TestTheRecordHasEachRelaysPartInASale(t *testing.T) {
	n := newNetwork(t)
	sold, at := n.bid(closedSlot, 0, 10), time.UnixMilli(1000)
	entry, server := n.relays[0], n.relays[follower]
	entry.Took(sold, at)
	server.Offered(sold, at, false)
	server.Offered(sold, at.Add(250*time.Millisecond), false)
	for i := range uint64(2 * maxOffers) { // somebody polls, and a late row must not lose the first offer
		other := &auction.Bid{Key: sold.Key, Rank: auction.Rank{Value: auction.Wei(100 + i), BlockHash: auction.Hash{1}}}
		entry.Took(other, at)
		server.Offered(other, at.Add(time.Second), false)
	}
	server.noteClosedParts()
	n.relays[1].Published(sold)
	n.relays[1].Published(sold)
	sale := Sale{Bid: sold, Root: auction.Hash{7}, Value: sold.Rank.Value, Sure: true}
	server.Paid(sale)
	require.NoError(t, server.Sold(sale))
	require.NoError(t, entry.delivered.Pull(t.Context(), 1))
	require.NoError(t, entry.delivered.Pull(t.Context(), 2))
	for _, r := range n.relays {
		r.noteClosedParts()
		require.NoError(t, r.sendNotes(t.Context()))
		require.Empty(t, r.parts.bySlot)
	}

	d, err := n.relays[2].Dealings(t.Context(), closedSlot)
	require.NoError(t, err)
	require.Len(t, d.Sold, 1)
	require.Equal(t, []Payment{{BlockHash: sold.Rank.BlockHash, Root: auction.Hash{7}, Value: sold.Rank.Value, Sure: true, Payee: d.Sold[0].FeeRecipient}}, d.Payments)
	require.Equal(t, []Part{{sold.Rank.BlockHash, sold.Rank.Value, 1000, 0, 0, "a", ""}}, d.Entered)
	require.Equal(t, []Part{{BlockHash: sold.Rank.BlockHash, By: 1, Name: "b"}}, d.Published)
	require.Len(t, d.Offered, maxOffers+1)
	require.Equal(t, Part{sold.Rank.BlockHash, sold.Rank.Value, 1000, 1250, follower, d.Names[follower], ByRequest}, d.Offered[0])
	require.Equal(t, "b", d.Credit(d.Sold[0]).Names[1])
}

func FuzzDealings(f *testing.F) {
	f.Add(uint8(Offered), []byte{0xa1, 3, 1})
	f.Fuzz(func(t *testing.T, kind uint8, body []byte) {
		var d Dealings
		d.add([]Fact{{Kind: FactKind(kind), Body: body}})
		require.LessOrEqual(t, len(d.Payments)+len(d.Entered)+len(d.Offered)+len(d.Published), 1)
	})
}

func TestARelaysLastHeaderIsListedThoughItWasAlsoItsFirst(t *testing.T) {
	n := newNetwork(t)
	last, server := n.bid(closedSlot, 0, 10), n.relays[0]
	server.Offered(last, time.UnixMilli(1000), false)
	for i := range uint64(maxOffers + 2) {
		server.Offered(&auction.Bid{Key: last.Key, Rank: auction.Rank{Value: auction.Wei(100 + i)}}, time.UnixMilli(2000), false)
	}
	server.Offered(last, time.UnixMilli(3000), false)
	server.Offered(last, time.UnixMilli(4000), true)
	server.noteClosedParts()
	require.NoError(t, server.sendNotes(t.Context()))
	d, err := server.Dealings(t.Context(), closedSlot)
	require.NoError(t, err)
	require.Contains(t, d.Offered, Part{last.Rank.BlockHash, last.Rank.Value, 1000, 3000, 0, "a", ByRequest})
	require.Contains(t, d.Offered, Part{last.Rank.BlockHash, last.Rank.Value, 4000, 0, 0, "a", ByGossip})
}

package fairness

import (
	"context"
	"testing"
	"time"

	"github.com/holiman/uint256"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/records/ledger"
)

func TestOnlyAHigherBidThatCouldHaveBeenServedMakesASlotShort(t *testing.T) {
	wei := func(n uint64) uint256.Int { return *uint256.NewInt(n) }
	sold := bid{BlockHash: "a", Value: wei(10), StoredMs: 1000, Attributes: "r"}
	served := sales{Delivered: []bid{sold}, Offered: []offer{{"a", wei(10), 2000, ledger.ByRequest}, {"a", wei(10), 5000, ledger.ByRequest}, {"b", wei(20), 6000, ledger.ByRequest}}}
	for name, c := range map[string]struct {
		sales
		other        bid
		verdict, why string
	}{
		"lower":          {served, bid{Value: wei(9)}, best, "no bid was higher"},
		"replaced":       {served, bid{Value: wei(20), ReplacedMs: 5000}, best, "1 replaced"},
		"replaced later": {served, bid{Value: wei(20), ReplacedMs: 5001}, short, "for 5000 ms"},
		"on its way":     {served, bid{Value: wei(20), StoredMs: 4501}, best, "1 too late"},
		"there in time":  {served, bid{Value: wei(20), StoredMs: 4500}, short, "for 500 ms"},
		"another parent": {served, bid{Value: wei(20), Parent: "p"}, best, "1 on another parent"},
		"not taken":      {sales{Offered: served.Offered}, bid{BlockHash: "b", Value: wei(20)}, best, "no bid was higher"},
		"not asked":      {sales{}, bid{}, notOffered, "did not ask"},
		"not recorded":   {sales{Delivered: served.Delivered}, bid{}, unknown, "no relay recorded"},
	} {
		c.other.Attributes = sold.Attributes
		f := judge(c.sales, []bid{sold, c.other})
		require.Equal(t, c.verdict, f.verdict, name)
		require.Contains(t, f.why, c.why, name)
	}
	require.Equal(t, noBids, judge(sales{}, nil).verdict)
}

func TestASlotIsJudgedByTheRulesByWhichRelaysServe(t *testing.T) {
	low := bid{BlockHash: "low", Value: *uint256.NewInt(10), StoredMs: 2000, Attributes: "r"}
	high := bid{BlockHash: "high", Value: *uint256.NewInt(20), StoredMs: 1000, Attributes: "r"}
	gave := func(b bid, ms int64, via ledger.Via) offer { return offer{b.BlockHash, b.Value, ms, via} }
	but := func(b bid, change func(*bid)) bid { change(&b); return b }
	replaceable, asked := but(high, func(b *bid) { b.Sequence = 3 }), []offer{gave(low, 5000, ledger.ByRequest)}
	lowered := func(from, to int64) bid {
		return but(low, func(b *bid) { b.Sequence, b.StoredMs, b.ReplacedMs = 2, from, to })
	}
	for name, c := range map[string]struct {
		offers  []offer
		bids    []bid
		verdict string
	}{
		"another root":                   {asked, []bid{low, but(high, func(b *bid) { b.Attributes = "s" })}, best},
		"an old row":                     {asked, []bid{low, but(high, func(b *bid) { b.Attributes = "" })}, unknown},
		"gossip after a fair request":    {[]offer{gave(high, 4000, ledger.ByRequest), gave(low, 5000, ledger.ByGossip)}, []bid{low, replaceable}, best},
		"gossip after an unfair request": {append(asked, gave(high, 6000, ledger.ByGossip)), []bid{low, high}, short},
		"gossip below a replaceable bid": {[]offer{gave(low, 5000, ledger.ByGossip)}, []bid{low, replaceable}, best},
		"gossip below a firm bid":        {[]offer{gave(low, 5000, ledger.ByGossip)}, []bid{low, high}, short},
		"an old offer, perhaps gossip":   {[]offer{gave(low, 5000, "")}, []bid{low, replaceable}, unknown},
		"an old offer's last time":       {[]offer{gave(low, 1000, "")}, []bid{low, high}, unknown},
		"an old offer below a firm bid":  {[]offer{gave(low, 5000, "")}, []bid{low, high}, short},
		"between two sendings":           {asked, []bid{lowered(2000, 5100), replaceable}, best},
		"during the second":              {asked, []bid{lowered(2000, 4000), replaceable}, short},
		"during the first":               {asked, []bid{lowered(5100, 6000), replaceable}, short},
		"raised, and sent once":          {asked, []bid{lowered(500, 5100), replaceable}, short},
	} {
		require.Equal(t, c.verdict, judge(sales{Offered: c.offers}, c.bids).verdict, name)
	}
}

// node has the blocks of even slots in a range. The present slot is 1000.
type node struct {
	Chain
	from, to auction.Slot
}

func (node) Network() *eth.Network {
	return ethtest.Network(eth.Gloas, time.Now().Add(-1000*time.Hour-time.Minute), time.Hour)
}

func (n node) ProposerIn(_ context.Context, slot auction.Slot) (uint64, bool, error) {
	return 0, n.from <= slot && slot <= n.to && slot%2 == 0, nil
}

func (n node) Forebear(_ context.Context, slot auction.Slot, blocks int) (auction.Slot, error) {
	if blocks == 0 {
		return n.to, nil
	}
	return max(n.from, slot/2*2), nil
}

func TestANodeThatLacksBlocksIsNotTakenToHaveEmptySlots(t *testing.T) {
	require.NoError(t, checkHistory(t.Context(), node{from: 100, to: 1000}, 101, 1000))
	require.NoError(t, checkHistory(t.Context(), node{from: 100, to: 500}, 101, 500))
	require.ErrorContains(t, checkHistory(t.Context(), node{from: 102, to: 1000}, 101, 500), "before slot 101")
	require.ErrorContains(t, checkHistory(t.Context(), node{from: 0, to: 490}, 101, 500), "after slot 490")
}

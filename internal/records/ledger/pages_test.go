package ledger

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

func TestAPageOutlastsItsSlotsRecords(t *testing.T) {
	n := newNetwork(t)
	l := n.relays[0]
	require.NoError(t, l.book.Absorb([][]byte{(&sheet{slot: 32, part: factsPart, entries: []entry{{name: []byte{1}}}}).encode()}))
	require.NoError(t, l.PutPage(t.Context(), 32, []byte("first")))
	require.NoError(t, l.book.Absorb([][]byte{marks{Horizon: 1000}.sheet().encode()}))
	require.NoError(t, l.book.dropExpired())
	require.NoError(t, l.PutPage(t.Context(), 0, []byte("second")))

	facts, err := l.book.sheetsOf(32, factsPart)
	require.NoError(t, err)
	require.Empty(t, facts)
	firsts, err := l.Pages()
	require.NoError(t, err)
	require.Equal(t, []auction.Slot{0, 32}, firsts)
	page, err := l.Page(32)
	require.NoError(t, err)
	require.Equal(t, "first", string(page))
	_, err = n.relays[follower].Pages()
	require.ErrorContains(t, err, "only voters")
}

// WithSales returns a relay that has a sale in each of the first slots.
func WithSales(b *testing.B, slots auction.Slot, blockHash func(auction.Slot) auction.Hash, page func(first auction.Slot) []byte) *Ledger {
	l := newNetwork(b).relays[0]
	var rows, pages [][]byte
	for slot := range slots {
		row := Row{ID: blockHash(slot), Key: auction.Key{Slot: slot}, Rank: auction.Rank{Value: auction.Wei(3e16 + uint64(slot)), BlockHash: blockHash(slot), Builder: auction.PublicKey{byte(slot % 60), 1}}}
		if rows = append(rows, row.encode()); slot%32 == 0 {
			pages = append(pages, (&sheet{slot: slot, part: pagePart, entries: []entry{{value: page(slot)}}}).encode())
		}
		if len(rows) == 1<<15 || slot == slots-1 {
			require.NoError(b, errors.Join(l.delivered.Absorb(rows), l.book.Absorb(pages)))
			rows, pages = nil, nil
		}
	}
	return l
}

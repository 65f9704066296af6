package window

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/roster/rostertest"
)

func newWindow(moved func()) *Window {
	return New(host.New(rostertest.Voters(1, 1, 1), 0, 12*time.Second, 1, 0), moved)
}

func key(slot auction.Slot, parent, attributes byte) auction.Key {
	return auction.Key{Slot: slot, Parent: auction.Hash{parent}, Attributes: auction.Hash{attributes}}
}

func keysOf(auctions []*Auction) (keys []auction.Key) {
	for _, a := range auctions {
		keys = append(keys, a.Key)
	}
	return keys
}

func TestRivalsShareASlotAndParent(t *testing.T) {
	w := newWindow(func() {})
	for _, k := range []auction.Key{key(5, 2, 9), key(6, 2, 1), key(5, 3, 1), key(5, 2, 1), key(5, 1, 1)} {
		w.Ensure(k)
	}
	require.Equal(t, []auction.Key{key(5, 2, 1), key(5, 2, 9)}, keysOf(w.Rivals(key(5, 2, 9))))
	require.Len(t, w.InSlot(5), 4)
	require.Empty(t, w.Rivals(key(6, 1, 0)))
}

func TestTheWindowOnlyMovesForward(t *testing.T) {
	moves := 0
	w := newWindow(func() { moves++ })
	old := &auction.Bid{ID: auction.Hash{1}, Key: key(5, 1, 1)}
	w.Learn(old)
	w.Ensure(key(7, 1, 1))
	require.Len(t, w.RecordsOf(5, old.Rank.BlockHash), 1)

	w.Ensure(key(8, 1, 1))
	w.Ensure(key(6, 1, 1))
	require.Equal(t, 3, moves)
	require.Equal(t, auction.Slot(6), w.Oldest())
	require.Nil(t, w.Record(old.ID))
	a, _ := w.Learn(old)
	require.Nil(t, a)
}

func TestNewsIsToldOnce(t *testing.T) {
	w, bid := newWindow(func() {}), &auction.Bid{Key: key(1, 1, 1)}
	for range 2 {
		w.Learn(bid)
		w.Open(auction.Opening{Key: bid.Key})
	}
	require.Equal(t, []host.Effect{Forget{}, Learned{Bid: bid}, Opened{Opening: auction.Opening{Key: bid.Key}}}, w.host.Finish(nil))
}

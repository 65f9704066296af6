package traffic

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

func mixed() Settings {
	s := Kestrel()
	s.Builders, s.Mixed.Enabled = 21, true
	return s
}

func TestMixedShapesSpanTheirRanges(t *testing.T) {
	s := mixed()
	var builders, bursts, rates, transactions, blobs []int
	kinds := map[Values]bool{}
	for slot := range auction.Slot(2000) {
		drawn := s.InSlot(1, slot)
		require.NoError(t, drawn.Validate())
		require.Equal(t, drawn, s.InSlot(1, slot))
		builders, blobs = append(builders, drawn.BigBuilders), append(blobs, drawn.Blobs)
		bursts, rates = append(bursts, int(drawn.Burst)), append(rates, int(drawn.BurstRate))
		transactions = append(transactions, drawn.SharedBytes/drawn.SharedTxBytes)
		kinds[drawn.Values] = true
	}
	spans := func(drawn []int, low, high float64) {
		t.Helper()
		require.InDelta(t, low, slices.Min(drawn), low/50)
		require.InDelta(t, high, slices.Max(drawn), high/50)
	}
	spans(builders, 2, 20)
	spans(bursts, 300, 4000)
	spans(rates, 500, 10_000)
	spans(transactions, 30, 2000)
	spans(blobs, 0, 21)
	require.Len(t, kinds, 4)
}

func TestMixedBidsFollowTheirShape(t *testing.T) {
	s := mixed()
	s.Mixed.BurstRate, s.Mixed.Transactions = Range{500, 500}, Range{30, 30}
	for slot := range auction.Slot(40) {
		drawn, bids := s.InSlot(1, slot), generate(t, s, 1, slot)
		relays, blobOwners := map[int]bool{}, map[int]int{}
		var seen Seen
		for _, bid := range bids {
			require.Len(t, bid.Blobs, drawn.Blobs)
			if added := seen.Add(&bid); bid.Builder >= drawn.BigBuilders {
				require.True(t, drawn.LateWinner)
				require.Equal(t, bid.Size(), added)
				require.False(t, slices.ContainsFunc(bids, func(b Bid) bool { return wei(b) > wei(bid) }))
				continue
			}
			require.Len(t, bid.Relays, max(1, int(drawn.SameBidShare)*drawn.BigRegions))
			for _, relay := range bid.Relays {
				relays[relay] = true
			}
			for _, blob := range bid.Blobs {
				owner, owned := blobOwners[blob]
				require.False(t, drawn.PrivateBlobs && owned && owner != bid.Builder)
				blobOwners[blob] = bid.Builder
			}
		}
		require.Equal(t, drawn.LateWinner, slices.ContainsFunc(bids, func(b Bid) bool { return b.Builder == s.Builders-1 }))
		require.False(t, drawn.OneRelay && len(relays) > 5)
	}
}

func TestMovingValues(t *testing.T) {
	burstOf := func(values Values) (first, last, best float64) {
		s := Kestrel()
		s.Values, s.TieShare, s.SharedBytes = values, 0, 1000
		burst := generate(t, s, 1, 1)[400:]
		highest := func(bids []Bid) (value float64) {
			for _, bid := range bids {
				value = max(value, float64(wei(bid)))
			}
			return value
		}
		return highest(burst[:20]), highest(burst[len(burst)-20:]), highest(burst)
	}
	first, last, _ := burstOf(Falling)
	require.InDelta(t, 0.96, last/first, 0.005)
	first, last, _ = burstOf(Jumping)
	require.Greater(t, last/first, 1.14)
	first, _, best := burstOf(Topping)
	require.InDelta(t, 25*hair, best-first, 3*hair, "a hair for each reaction time in the burst")
}

func TestWholeBodiesKeepToTheirBandwidth(t *testing.T) {
	s := Kestrel()
	s.WholeBodyShare, s.WholeBodyMbit, s.OneRelay = 0.1, 400, true
	bytes := map[int]int{}
	for _, bid := range generate(t, s, 1, 1)[400:] {
		for _, relay := range bid.Relays {
			if bid.Encoding != "" {
				bytes[relay] += bid.Size().Bytes()
			}
		}
	}
	require.Len(t, bytes, 5)
	for _, sent := range bytes {
		require.InDelta(t, 500, (time.Duration(sent) * 8 * time.Microsecond / 400).Milliseconds(), 120)
	}
}

func TestMixedRangesAreChecked(t *testing.T) {
	s := mixed()
	s.Mixed.Builders, s.Mixed.Blobs, s.Mixed.Values = Range{2, 21}, Range{9, 3}, nil
	for _, key := range []string{"mixed.builders", "mixed.blobs", "mixed.values"} {
		require.ErrorContains(t, s.Validate(), key)
	}
}

func TestBuildersGatherAtTheChosenRelay(t *testing.T) {
	s := mixed()
	s.Mixed.BusyRelayShare, s.Mixed.BurstRate, s.Mixed.Transactions = 1, Range{50, 50}, Range{30, 30}
	var relays []Relay
	for i := range 12 {
		relays = append(relays, Relay{Region: string(rune('a' + i/4))})
	}
	source, err := NewSource(s, relays, 1, 1)
	require.NoError(t, err)
	for slot := range auction.Slot(10) {
		require.GreaterOrEqual(t, s.InSlot(1, slot).Burst, Millis(2000))
		for _, bid := range source.Bids(slot) {
			require.Subset(t, []int{0, 4, 8}, bid.Relays)
		}
	}
}

func TestALateWinnerCanHaveMoreBlobs(t *testing.T) {
	s := Kestrel()
	s.BurstRate, s.LateWinner, s.LateWinnerBlobs = 100, true, 17
	var seen Seen
	var best, added = Bid{}, Size{}
	for _, bid := range generate(t, s, 1, 1) {
		if novel := seen.Add(&bid); wei(bid) > wei(best) {
			best, added = bid, novel
		}
	}
	require.Equal(t, 17, added.Blobs)
	require.Equal(t, best.Size(), added)
}

func TestTheSameBidsCanBeStreamedOrSentWhole(t *testing.T) {
	s := Kestrel()
	s.BurstRate, s.WholeBodyShare = 100, 0
	streamed := generate(t, s, 1, 1)
	s.WholeBodyShare = 1
	for i, whole := range generate(t, s, 1, 1) {
		streamed[i].Encoding = SSZ
		require.Equal(t, streamed[i], whole)
	}
}

func TestACalmSlotHasAFewSmallBids(t *testing.T) {
	s := Kestrel()
	s.CalmSlots = []uint64{2}
	source, err := NewSource(s, []Relay{{Name: "a-1", Region: "a"}}, 1, 1)
	require.NoError(t, err)
	require.Greater(t, len(source.Bids(1)), 5000)
	require.Len(t, source.Bids(2), 45)
	for _, bid := range source.Bids(2) {
		require.Less(t, bid.Size().Bytes(), 30_000)
	}
}

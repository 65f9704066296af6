package traffic

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

func testRelays(regions, perRegion int) (relays []Relay) {
	for r := range regions {
		for i := range perRegion {
			relays = append(relays, Relay{Name: fmt.Sprintf("r%d-%d", r, i), Region: fmt.Sprint("r", r)})
		}
	}
	return relays
}

func generate(t *testing.T, s Settings, seed uint64, slot auction.Slot) []Bid {
	t.Helper()
	source, err := NewSource(s, testRelays(5, 8), seed, 1)
	require.NoError(t, err)
	return source.Bids(slot)
}

func shareOf(bids []Bid, match func(Bid) bool) float64 {
	return float64(len(slices.DeleteFunc(slices.Clone(bids), func(b Bid) bool { return !match(b) }))) / float64(len(bids))
}

func wei(b Bid) uint64 { return b.Value.Big().Uint64() }

func TestScheduleFollowsFromSeedAndSlot(t *testing.T) {
	s := Kestrel()
	s.BurstRate = 200
	require.Equal(t, generate(t, s, 1, 7), generate(t, s, 1, 7))
	require.NotEqual(t, generate(t, s, 1, 7), generate(t, s, 2, 7))
	require.NotEqual(t, generate(t, s, 1, 7), generate(t, s, 1, 8))
}

func TestFarTwinsAreTheSameBids(t *testing.T) {
	s := Kestrel()
	s.SameBidShare, s.BurstRate = 0.5, 500
	plain := generate(t, s, 1, 1)
	s.FarTwins = true
	far, places := generate(t, s, 1, 1), map[int]bool{}
	for i := range far {
		if relays := far[i].Relays; len(relays) > 1 {
			places[slices.Index(relays, far[i].Origin(-1))] = true
		}
		far[i].startsAt = nil
	}
	require.Equal(t, map[int]bool{0: true, 1: true, 2: true}, places)
	require.Equal(t, plain, far)
}

func TestAStrongBuilderLeadsFromOneRegion(t *testing.T) {
	s, relays := Kestrel(), testRelays(5, 8)
	s.StrongBuilderIn, s.BurstRate = relays[39].Region, 500
	bids := generate(t, s, 1, 1)
	best := slices.MaxFunc(bids, func(a, b Bid) int { return cmp.Compare(wei(a), wei(b)) })
	require.Zero(t, best.Builder)
	require.Len(t, best.Relays, 1)
	require.Equal(t, s.StrongBuilderIn, relays[best.Relays[0]].Region)

	s.StrongBuilderIn = "atlantis"
	_, err := NewSource(s, relays, 1, 1)
	require.ErrorContains(t, err, "strong_builder_in")
}

func TestKestrelMix(t *testing.T) {
	s := Kestrel()
	s.BurstEnd = 2000
	bids := generate(t, s, 1, 1)
	start, end := s.BurstSpan()

	require.Len(t, bids, 5400)
	require.Less(t, bids[399].Due, start)
	require.GreaterOrEqual(t, bids[400].Due, start)
	require.LessOrEqual(t, bids[5399].Due, end)
	require.InDelta(t, 0.70, shareOf(bids, func(b Bid) bool { return b.Builder < 3 }), 0.03)
	require.InDelta(t, 0.02, shareOf(bids, func(b Bid) bool { return b.Encoding == SSZ }), 0.01)
	require.InDelta(t, 0.014, shareOf(bids, func(b Bid) bool { return len(b.Relays) == 3 }), 0.007)

	var byRegion []float64
	for region := range 5 {
		byRegion = append(byRegion, shareOf(bids, func(b Bid) bool { return b.Relays[0]/8 == region }))
	}
	require.Positive(t, slices.Min(byRegion))
	require.Greater(t, slices.Max(byRegion), 2*slices.Min(byRegion))
}

func TestValues(t *testing.T) {
	for values, wantShortfall := range map[Values]float64{Noisy: 0.05, Tight: 0.005} {
		s := Kestrel()
		s.Values, s.Drift = values, 0
		var best uint64
		var sum, ties float64
		burst := generate(t, s, 1, 1)[400:]
		for _, bid := range burst {
			if wei(bid) == best {
				ties++
			}
			best, sum = max(best, wei(bid)), sum+float64(wei(bid))
		}
		require.InEpsilon(t, wantShortfall, 1-sum/float64(len(burst))/float64(best), 0.1, values)
		require.Positive(t, ties, values)
	}
}

func TestRisingValuesBeatAllBefore(t *testing.T) {
	s := Kestrel()
	s.Values = Rising
	bids := generate(t, s, 1, 1)
	for i := 1; i < len(bids); i++ {
		require.Greater(t, wei(bids[i]), wei(bids[i-1]))
	}
	require.InDelta(t, 1.04, float64(wei(bids[5399]))/float64(wei(bids[400])), 0.001)
}

func TestSharedPayloadsChangeALittle(t *testing.T) {
	previous, pool := map[int][]Tx{}, map[int]bool{}
	for _, bid := range generate(t, Kestrel(), 1, 1) {
		bytes, changed := 0, 0.0
		for i, tx := range bid.Txs {
			bytes += int(tx.Size)
			if old := previous[bid.Builder]; old != nil && old[i] != tx {
				changed += 1 / float64(len(old))
			}
		}
		require.Equal(t, 250_000, bytes)
		if previous[bid.Builder] != nil {
			require.InDelta(t, 0.06, changed, 0.046)
		}
		previous[bid.Builder] = bid.Txs
		require.Len(t, slices.Compact(slices.Sorted(slices.Values(bid.Blobs))), 9)
		for _, blob := range bid.Blobs {
			pool[blob] = true
		}
	}
	require.Len(t, pool, 24)
}

func TestUniquePayloadsShareNothing(t *testing.T) {
	s := Kestrel()
	s.Payloads, s.BurstRate, s.SteadyRate = Unique, 100, 0
	seen := map[uint32]bool{}
	for _, bid := range generate(t, s, 1, 1) {
		require.Empty(t, bid.Blobs)
		for _, tx := range bid.Txs {
			require.False(t, seen[tx.ID])
			seen[tx.ID] = true
		}
	}
}

func TestOneBuilderSendsEverything(t *testing.T) {
	s := Kestrel()
	s.Builders, s.BurstRate = 1, 200
	require.Zero(t, shareOf(generate(t, s, 1, 1), func(b Bid) bool { return b.Builder != 0 }))
}

func TestHostileBidsOutbidEveryHonestOne(t *testing.T) {
	s := Kestrel()
	s.BurstRate, s.Hostile = 200, Hostile{Stall: 1, Drip: 1, Corrupt: 2, Bids: 2}
	bids := generate(t, s, 1, 1)
	slices.SortFunc(bids, func(a, b Bid) int { return b.Value.Big().Cmp(a.Value.Big()) })
	for i, bid := range bids {
		require.Equal(t, i < 8, bid.Conduct != Honest)
		require.Equal(t, i < 8, bid.Builder >= s.Builders)
		require.Less(t, bid.Builder, s.AllBuilders())
	}
}

func TestValidateNamesEachBadSetting(t *testing.T) {
	s := Kestrel()
	require.NoError(t, s.Validate())
	s.Values, s.BlobPool, s.Encodings = "steep", 2, []Encoding{"xml"}
	for _, want := range []string{`values is "steep"`, "blob_pool is 2", `encodings is "xml"`} {
		require.ErrorContains(t, s.Validate(), want)
	}
}

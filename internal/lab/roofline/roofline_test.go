package roofline_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
	"github.com/tollgate-relay/tollgate/internal/lab/roofline"
	"github.com/tollgate-relay/tollgate/internal/lab/scenario"
)

func kestrel(t *testing.T, overrides ...string) *roofline.Model {
	t.Helper()
	s, err := scenario.Load("kestrel", overrides...)
	require.NoError(t, err)
	return roofline.New(new(s.Describe(1, new(eth.Network), 1)))
}

func ms(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }

func TestAnEmptyBidTakesTheLinksAndOneSync(t *testing.T) {
	model := kestrel(t)
	for entry, links := range map[string]float64{"us-east": 97.5, "us-west": 107.5, "eu-west": 110, "eu-north": 110, "tokyo": 150} {
		require.InDelta(t, links+1, ms(model.Path(new(history.Bid), entry).Visible), 0, entry)
	}
	require.InDelta(t, 150+1, ms(model.Path(new(history.Bid), "tokyo").Saved), 0)
	require.InDelta(t, 100+1, ms(model.Path(new(history.Bid), "tokyo", "eu-west").Visible), 0, "us-west is the third that tokyo hears from")
}

func TestBytesCrossOneInterfaceOnce(t *testing.T) {
	model := kestrel(t, "network.interface_mbit=500")
	bid := &history.Bid{Bytes: 1_500_000, NewBytes: 500_000}
	require.InDelta(t, 8+150+1.5, ms(model.Path(bid, "tokyo").Visible), 0)
	bid.WholeBody, bid.Client = true, "json"
	require.InDelta(t, 48+150+1.5, ms(model.Path(bid, "tokyo").Visible), 0)
}

func TestChecksRunBesideTheCopy(t *testing.T) {
	model := kestrel(t, "relay.simulator_delay=100ms")
	require.InDelta(t, 100+90, ms(model.Path(new(history.Bid), "tokyo").Visible), 0)
	require.InDelta(t, 21, ms(kestrel(t).Path(&history.Bid{NewBlobs: 21}, "tokyo").Valid), 0)
}

func TestABidWaitsForItsRegionsUploadAndIsOvertakenThere(t *testing.T) {
	var offers []roofline.Offer
	start := history.Time(1e9)
	for due := range 3 {
		bid := &history.Bid{Call: history.Call{Due: start.Add(time.Duration(due) * time.Millisecond)}, Bytes: 500_000, NewBytes: 125_000, ListBytes: 875_000}
		offers = append(offers, roofline.Offer{Bid: bid, Entries: []string{"tokyo"}})
	}
	var everywhere []float64
	for _, at := range kestrel(t, "network.interface_mbit=1000").Queued(offers) {
		everywhere = append(everywhere, ms(at.Sub(start)))
	}
	// The second is skipped, so the third brings its transactions too.
	require.Equal(t, []float64{8 + 150 + 2, 8 + 9 + 150 + 2.125, 8 + 9 + 150 + 2.125}, everywhere)
}

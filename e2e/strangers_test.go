//go:build linux

package e2e

import (
	"io/fs"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/builder"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// An unlisted key raises by a wei with new bytes, each time from a new address and at the next relay.
func TestStrangersKeepToTheirShareOfTheDisksAndLoseNoSavedBid(t *testing.T) {
	const (
		// The bound is the one in docs/dev/limits.md. A bid is paid for once it is stored.
		perSecond, ahead = 1.4e6, 12 * time.Second
		bidBytes, bids   = 2_500_000, 14
	)
	n := startRegistered(t, "chain.slot_length=6s", "relay.simulator_delay=1ms", "traffic.blobs=1") // with blobs they have no race detector
	stranger, slot := ethtest.Builder(9999), n.nextAuction()
	before, start := n.fullestDisk(t), time.Now()
	var saved []ethtest.Submission
	var last answer
	for i := 0; len(saved) < bids; i++ {
		require.Less(t, time.Since(start), 3*time.Minute, "only %d bids were saved, and then: %s", len(saved), last.body)
		if time.Now().After(slot.Start) {
			slot = n.nextAuction()
		}
		fork, _ := n.eth.ForkAt(slot.Number)
		bid := ethtest.NewBid(n.eth, slot.Final().Attributes, stranger, auction.Wei(uint64(1+i))).Submit(ethtest.NewBody(fork, uint64(i), bidBytes, 0))
		if last = n.from(honestAddress(1+i)).call(t, i%len(n.Relays()), bidsPath, sszType, bid.SSZ()); last.status == http.StatusOK {
			saved = append(saved, bid)
		}
		grown := n.fullestDisk(t) - before
		require.LessOrEqual(t, grown, perSecond*(time.Since(start)+ahead).Seconds()+2*bidBytes, "after %d bids", len(saved))
	}
	t.Logf("%.1f MB were saved in %.1f s, and the fullest disk grew by %.1f MB", bids*bidBytes/1e6, time.Since(start).Seconds(), (n.fullestDisk(t)-before)/1e6)

	for i, bid := range saved {
		var body []byte
		require.Eventually(t, func() bool {
			var err error
			body, err = builder.Dialer{}.SavedBid(t.Context(), n.Relays()[(i+1)%len(n.Relays())].URL, stranger, bid.Trace.Slot, bid.Trace.BlockHash)
			return err == nil
		}, time.Minute, 50*time.Millisecond, "bid %d cannot be read back", i)
		require.Equal(t, bid.SSZ(), body)
	}
}

// fullestDisk returns the bytes in the largest of the relays' data directories.
func (n *network) fullestDisk(t *testing.T) (most float64) {
	dirs, err := filepath.Glob(filepath.Join(n.Dir, "*", "data"))
	require.NoError(t, err)
	require.Len(t, dirs, len(n.Relays()))
	for _, dir := range dirs {
		bytes := 0.0
		require.NoError(t, filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
			if err == nil { // or it has just been replaced
				bytes += float64(info.Size())
			}
			return nil
		}))
		most = max(most, bytes)
	}
	return most
}

package beacon

import (
	"context"
	"net/http"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
)

func TestARestartedRelayReportsALoserThatItsNodeNoLongerShows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, dir := ethtest.Network(eth.Gloas, time.Now(), 12*time.Second), t.TempDir()
		mux := holdingBoth(network, stakedBlock(network, 0), stakedBlock(network, 1), true)
		var reports atomic.Int32
		mux.HandleFunc("POST "+slashingsPath, func(http.ResponseWriter, *http.Request) { reports.Add(1) })
		start := func(ctx context.Context) *Client {
			client := &Client{network: network, logger: quiet, feeds: []*feed{newFeed((&wire{handler: mux}).node())}}
			go client.GuardStake(ctx, func(*eth.SignedBlock) error { return nil })
			go client.KeepEvidence(ctx, dir)
			return client
		}
		firstRun, stop := context.WithTimeout(t.Context(), time.Second)
		defer stop()
		start(firstRun).Look(8, nil, false, func(Held) {})
		time.Sleep(time.Until(network.SlotStart(9)))
		start(t.Context())
		time.Sleep(time.Until(network.SlotStart(20)))
		require.EqualValues(t, 1, reports.Load())

		time.Sleep(time.Until(network.SlotStart(80)))
		left, err := os.ReadDir(dir)
		require.NoError(t, err)
		require.Empty(t, left)
	})
}

package e2e

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/lab/scenario"
	"github.com/tollgate-relay/tollgate/internal/ops/config/tomlfile"
	"github.com/tollgate-relay/tollgate/internal/records/datadir"
)

func TestAGloasBlockIsRecordedThoughNoDiskSyncsBeforeAllLosePower(t *testing.T) {
	n := startNetwork(t, "chain.fork=gloas", "chain.slot_length=4s", "chain.head_after=2s")
	a, bid := n.winSlot(t, usEast)
	mend, err := n.Break(t.Context(), scenario.Fault{Kind: scenario.SlowDisk, By: tomlfile.Duration{Duration: time.Minute}, Relays: []string{"all"}})
	require.NoError(t, err)
	n.Plan.Gossip(bid.SignBlock(n.eth, a))
	n.awaitEnvelope(t, bid, n.eth.SlotStart(a.Slot+1))
	start := n.breakNow(t, scenario.Kill, "all")
	mended := make(chan error, 1)
	go func() { mended <- mend() }() // the disks are mended while the relays are down, and it returns once they are up
	for _, m := range n.Roster.Relays {
		datadir.Forget(filepath.Join(n.Dir, m.Name, "data"), m.PeerKey[:])
	}
	sleepUntil(n.eth.SlotStart(a.Slot + 1))
	require.NoError(t, start())
	require.NoError(t, <-mended)
	n.awaitReady(t, tokyo)
	require.Eventually(t, func() bool {
		return strings.Contains(string(n.insist(t, tokyo, deliveredPath, jsonType, nil).body), bid.Message.BlockHash.String())
	}, 20*time.Second, 200*time.Millisecond)
	require.Equal(t, []string{"100000000000"}, n.valuesAt(t, deliveredPath, tokyo))
}

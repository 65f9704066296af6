package membership

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/node"
)

func TestNoWaiverGoesBackOnAFileThatAnyRelayHasInstalled(t *testing.T) {
	l := start(t, Config{Installed: fileOf(1)})
	same := &Progress{Version: 1}
	require.NoError(t, l.CheckWaiver(map[string]*Progress{"bo": same, "cy": same, "a follower": nil}))
	require.ErrorContains(t, l.CheckWaiver(map[string]*Progress{"bo": same, "cy": nil}), "no word from cy")
	for _, later := range []*Progress{{Version: 1, Later: 2}, {Version: 1, Waiting: 2}, {Version: 2}, {Later: 2}} {
		require.ErrorContains(t, l.CheckWaiver(map[string]*Progress{"bo": same, "cy": same, "dee": later}), "version 2 is installed at dee")
	}
}

func TestOnlyASuccessorWhoseFirstSlotIsDistantCannotHaveTakenOver(t *testing.T) {
	for version, want := range map[byte]uint32{1: 0, 2: 0, 3: 3} {
		l, file := start(t, Config{Installed: fileOf(1)}), fileOf(version)
		file.NotBefore = 100
		l.Step(node.Time{}, Installed{file})
		require.Equal(t, want, l.Progress(node.Time{}).Later)
		l.now.Wall = 100e9
		require.Equal(t, version > 1, l.Progress(l.now).Later > 0)
	}
}

func TestARefusedWaiverNamesBothRemediesInWhatACommandPrints(t *testing.T) {
	err := start(t, Config{Installed: fileOf(1)}).CheckWaiver(map[string]*Progress{"kestrel-operations-eu-west-1": {Later: 12}})
	require.Regexp(t, "roster withdraw.*roster refound.*describes$", fmt.Sprintf("%.300s", err))
}

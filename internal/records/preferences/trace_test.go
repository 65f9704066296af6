package preferences

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

func TestARelayThatWasDownLogsEachCommandOnce(t *testing.T) {
	n, tables := openAll(t)
	var log strings.Builder
	tables[5].logger = slog.New(slog.NewTextHandler(&log, nil))
	n.SetDown(true, 5)
	require.NoError(t, tables[0].Leave(t.Context(), TokenTrace("acme", noon, []auction.PublicKey{validator}, TokenDigest("own"))))
	require.NoError(t, tables[0].Leave(t.Context(), ListTrace("acme", noon, eth.NewAddressList([]eth.Address{{1}, {2}}), eth.NewAddressList([]eth.Address{{2}}))))
	for range 2 {
		require.NoError(t, tables[5].Pull(t.Context(), 0))
	}
	require.Equal(t, 2, strings.Count(log.String(), "member=acme"))
	require.Contains(t, log.String(), `command="terms issue" detail="validators: 1 [0x07000000]"`)
	require.Contains(t, log.String(), `command="terms addresses" detail="removed: 1 [0x01000000], added: 0 []"`)
}

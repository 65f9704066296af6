package doctor

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
)

func TestAFolderOfAnotherChainOrNetworkFails(t *testing.T) {
	check := func(e *exam) {
		e.setup.Roster.Name = "founded-again"
		e.checkFolder(&eth.Network{})
	}
	require.Regexp(t, `^FAIL .*was written for chain-.*\nFAIL .*the installed roster is of "founded-again"`,
		findings(config.Relay{DataDir: "../../records/released/testdata/3e12890/data"}, check))
	later := t.TempDir()
	require.Empty(t, findings(config.Relay{DataDir: later}, check))
	require.NoError(t, os.MkdirAll(filepath.Join(later, "bids", "format-9"), 0o700))
	require.Regexp(t, `^FAIL .*was written for format-9`, findings(config.Relay{DataDir: later}, check))
}

package doctor

import (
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
	require.Empty(t, findings(config.Relay{DataDir: t.TempDir()}, check))
}

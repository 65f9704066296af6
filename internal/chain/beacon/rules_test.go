package beacon

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
)

func TestOnlyKeysThatStartARuleAreRules(t *testing.T) {
	config, err := mainnet.node(values{
		eth.NoAttesterSlashings: "501248", "SOME_LATER_RULE_EPOCH": 600000, "TERMINAL_BLOCK_HASH_ACTIVATION_EPOCH": fmt.Sprint(eth.Never),
		"MAX_PENDING_DEPOSITS_PER_EPOCH": "16", "GENESIS_EPOCH": "0", "ODD_EPOCH": "soon",
	}).chainConfig(t.Context())
	require.NoError(t, err)
	require.Equal(t, eth.Rules{eth.NoAttesterSlashings: 501248, "SOME_LATER_RULE_EPOCH": 600000}, config.rules())
}

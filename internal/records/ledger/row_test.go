package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

func TestARowNamesTheProposerThoughItsTraceNamesTheWallet(t *testing.T) {
	network := ethtest.Network(eth.Gloas, time.Unix(1_700_000_000, 0), 12*time.Second)
	attributes, registration := ethtest.Attributes(network, 7, auction.Hash{1}, 0), ethtest.Registration(network, 0, network.GenesisTime)
	intent := ethtest.NewBid(network, attributes, ethtest.Builder(0), auction.Wei(1e9))
	intent.FeeRecipient, registration.Wallet = ethtest.CoopWallet, ethtest.CoopWallet
	sent := intent.Submit(ethtest.NewBody(eth.Gloas, 1, 2000, 0))
	bid, err := eth.NewValidator(network).Validate(sent.Trace, sent.Payload, attributes, registration)
	require.NoError(t, err)
	row, err := rowOf(bid)
	require.NoError(t, err)
	require.Equal(t, registration.FeeRecipient, row.FeeRecipient)
}

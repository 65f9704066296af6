package serve_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/serve"
)

func TestAHeaderIsSignedOnceForWhatItDependsOn(t *testing.T) {
	for _, fork := range []eth.Fork{eth.Fulu, eth.Gloas} {
		network := ethtest.Network(fork, time.Now(), 12*time.Second)
		attributes := ethtest.Attributes(network, 1, auction.Hash{1}, 0)
		submitted := ethtest.NewBid(network, attributes, ethtest.Builder(0), auction.Wei(5e9)).Submit(ethtest.NewBody(fork, 1, 2000, 0))
		bid, err := eth.NewValidator(network).Validate(submitted.Trace, submitted.Payload, attributes, ethtest.Registration(network, 0, time.Now()))
		require.NoError(t, err)
		builder, paymentCap := ethtest.OnChainBuilder(), eth.Gwei(0)
		signer := serve.NewSigner(serve.SignerConfig{
			Network: network, Key: ethtest.Relay(),
			Builder:    func(auction.Slot) (eth.OnChainBuilder, error) { return builder, nil },
			PaymentCap: func(auction.Slot, auction.PublicKey) (eth.Gwei, bool) { return paymentCap, true },
		})
		sign := func() *eth.SignedBuilderBid {
			header, err := signer.Sign(bid)
			require.NoError(t, err)
			return header
		}

		first := sign()
		signer.Forget(1)
		require.Same(t, first, sign())
		paymentCap = 2
		second := sign()
		require.Equal(t, fork == eth.Gloas, first != second, "only Gloas has a cap")
		signer.Forget(2)
		require.NotSame(t, second, sign())
	}
}

package eth_test

import (
	"bytes"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

func TestABlockMustEndWithItsPayment(t *testing.T) {
	f := newFixture(eth.Fulu, 2000, 1)
	to, value := f.bid.FeeRecipient, f.bid.Value
	check := func(last payload.Piece) error {
		f.bid.Payment = last
		s := f.submit()
		f.accept(t, s)
		return eth.CheckPayment(f.fork, s.Payload)
	}
	require.NoError(t, check(ethtest.Payment(to, value)))
	require.NoError(t, check(ethtest.Payment(to, auction.Wei(2e18))), "paying more is allowed")

	unsigned, err := types.NewTx(&types.LegacyTx{To: new(common.Address(to)), Value: value.Big(), Gas: 21_000, GasPrice: common.Big32}).MarshalBinary()
	require.NoError(t, err)
	for flaw, lasts := range map[string][]payload.Piece{
		"another recipient": {
			ethtest.Transaction(1, 200),
			ethtest.Payment(to, value, func(tx *types.DynamicFeeTx) { tx.To = nil }),
		},
		"transfers 999999999999999999": {ethtest.Payment(to, auction.Wei(1e18-1))},
		"call data":                    {ethtest.Payment(to, value, func(tx *types.DynamicFeeTx) { tx.Data = []byte{1} })},
		"its gas": {
			ethtest.Payment(to, value, func(tx *types.DynamicFeeTx) { tx.Gas-- }),
			ethtest.Payment(to, value, func(tx *types.DynamicFeeTx) { tx.GasFeeCap = common.Big1 }),
		},
		"no valid signature": {payload.NewPiece(unsigned)},
	} {
		for _, last := range lasts {
			requireRefusal(t, check(last), auction.BadPayload, flaw)
		}
	}

	f.body.Blobs, f.body.Transactions = nil, []payload.Piece{ethtest.Payment(to, value)}
	requireRefusal(t, check(ethtest.Transaction(1, 200)), auction.BadPayload, "another recipient")

	f.bid.Value = auction.Value(bytes.Repeat([]byte{0xff}, 32))
	requireRefusal(t, check(ethtest.Payment(to, auction.Value{})), auction.BadPayload, "transfers 0")
}

// The trie changes shape where a position's encoding grows, and at each 16 positions.
func TestThePaymentFitsAfterAnyNumberOfTransactions(t *testing.T) {
	f := newFixture(eth.Fulu, 2000, 0)
	transactions := ethtest.Transactions(1, 300, 120)
	for count := range transactions {
		f.body.Transactions = transactions[:count]
		_, err := f.validate(f.submit())
		require.NoError(t, err, count)
	}
}

package eth_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/gethtest"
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
		return f.network.CheckPayment(f.fork, s.Payload)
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
			ethtest.Payment(to, value, func(tx *types.DynamicFeeTx) { tx.AccessList = types.AccessList{{}} }),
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

// go-ethereum executes each block, and says whether its payment succeeded. The relay must say the same.
func TestThePaymentCheckAgreesWithExecution(t *testing.T) {
	type change = func(*types.DynamicFeeTx)
	sample := newFixture(eth.Gloas, 0, 0)
	to, value, timestamp := sample.bid.FeeRecipient, sample.bid.Value, sample.attributes.Timestamp
	gas := func(limit uint64) change { return func(tx *types.DynamicFeeTx) { tx.Gas = limit } }
	forward := func(call []byte, limit uint64) change {
		return func(tx *types.DynamicFeeTx) { tx.To, tx.Data, tx.Gas = new(common.Address(eth.Forwarder)), call, limit }
	}
	call := eth.ForwarderCall(timestamp, to)
	exactGas := 29_022 - 12*uint64(bytes.Count(call, []byte{0}))
	tip := func(tx *types.DynamicFeeTx) { tx.GasTipCap, tx.GasFeeCap = common.Big1, common.Big32 }
	listed := func(tx *types.DynamicFeeTx) { tx.AccessList = types.AccessList{{}} }
	var (
		unused    = types.Account{}
		plain     = types.Account{Nonce: 1}
		logging   = types.Account{Code: common.FromHex("5f5fa000")}
		reverting = types.Account{Code: common.FromHex("5f5ffd")}
		passingOn = types.Account{Code: common.FromHex("600119ff")} // sends all that it has to another account
	)
	both, fulu, gloas := []eth.Fork{eth.Fulu, eth.Gloas}, []eth.Fork{eth.Fulu}, []eth.Fork{eth.Gloas}
	for name, c := range map[string]struct {
		forks      []eth.Fork
		recipient  types.Account
		changes    []change
		isCoinbase bool
		pays       bool
	}{
		"21,000 gas":                         {forks: both, recipient: plain, pays: true},
		"21,000 gas to a new account":        {forks: gloas, recipient: unused},
		"204,600 gas to a new account":       {forks: both, recipient: unused, changes: []change{gas(204_600)}, pays: true},
		"204,600 gas and an access list":     {forks: gloas, recipient: unused, changes: []change{gas(204_600), listed}},
		"21,000 gas to a contract":           {forks: gloas, recipient: logging},
		"enough gas to a contract":           {forks: both, recipient: logging, changes: []change{gas(30_000)}, pays: true},
		"a contract that reverts":            {forks: gloas, recipient: reverting, changes: []change{gas(300_000)}},
		"a contract that passes it on":       {forks: both, recipient: passingOn, changes: []change{gas(300_000)}, pays: true},
		"a tip to a coinbase that reverts":   {forks: gloas, recipient: reverting, changes: []change{gas(300_000), tip}, isCoinbase: true},
		"a tip to a coinbase that takes it":  {forks: both, recipient: plain, changes: []change{tip}, isCoinbase: true, pays: true},
		"forwarded":                          {forks: both, recipient: plain, changes: []change{forward(call, 60_000)}, pays: true},
		"forwarded to a contract":            {forks: both, recipient: reverting, changes: []change{forward(call, 60_000)}, pays: true},
		"forwarded with just enough gas":     {forks: fulu, recipient: plain, changes: []change{forward(call, exactGas)}, pays: true},
		"forwarded with too little gas":      {forks: both, recipient: plain, changes: []change{forward(call, exactGas-1)}},
		"forwarded to a new account":         {forks: gloas, recipient: unused, changes: []change{forward(call, 60_000)}},
		"forwarded in another slot":          {forks: both, recipient: plain, changes: []change{forward(eth.ForwarderCall(timestamp-12, to), 60_000)}},
		"forwarded to someone else":          {forks: both, recipient: plain, changes: []change{forward(eth.ForwarderCall(timestamp, eth.Address{1}), 300_000)}},
		"forwarded with the recipient short": {forks: both, recipient: plain, changes: []change{forward(call[:23], 300_000)}},
	} {
		for _, fork := range c.forks {
			t.Run(fmt.Sprint(name, "/", fork), func(t *testing.T) {
				f, coinbase := newFixture(fork, 0, 0), ethtest.Wallet
				f.network.GenesisValidatorsRoot = eth.MainnetValidatorsRoot
				if c.isCoinbase {
					coinbase = to
				}
				// An earlier gift to the recipient must not pass for the payment.
				gift := ethtest.Payment(to, auction.Wei(1))
				second := func(tx *types.DynamicFeeTx) { tx.Nonce = 1 }
				block := gethtest.Build(t, f.bid, coinbase, types.GenesisAlloc{common.Address(to): c.recipient},
					gift, ethtest.Payment(to, value, append(c.changes, second)...))
				passedOn := bytes.Equal(c.recipient.Code, passingOn.Code)
				require.Equal(t, c.pays, block.Paid && (passedOn || block.Gain.Cmp(value.Big()) >= 0), "by go-ethereum")

				_, err := f.validate(block.Submission)
				require.NoError(t, err)
				if err := f.network.CheckPayment(fork, block.Payload); c.pays {
					require.NoError(t, err)
				} else {
					requireRefusal(t, err, auction.BadPayload, "last transaction")
				}
			})
		}
	}
}

func TestAPaymentToAForwarderThatTheChainLacksIsRefused(t *testing.T) {
	for _, fork := range []eth.Fork{eth.Fulu, eth.Gloas} {
		t.Run(fork.String(), func(t *testing.T) {
			f := newFixture(fork, 0, 0)
			payment := ethtest.Payment(eth.Forwarder, f.bid.Value, func(tx *types.DynamicFeeTx) {
				tx.Data, tx.Gas = eth.ForwarderCall(f.attributes.Timestamp, f.bid.FeeRecipient), 300_000
			})
			block := gethtest.Build(t, f.bid, ethtest.Wallet, types.GenesisAlloc{common.Address(eth.Forwarder): {}}, payment)
			require.True(t, block.Paid && block.Gain.Sign() == 0, "the transfer succeeds, and the proposer gains nothing")
			requireRefusal(t, f.network.CheckPayment(fork, block.Payload), auction.BadPayload, "this chain")
		})
	}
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

func TestOnlyABlockThatPaysAnotherAmountBeforeGloasInvitesRebids(t *testing.T) {
	for _, fork := range []eth.Fork{eth.Fulu, eth.Gloas} {
		f := newFixture(fork, 2000, 0)
		invites := func(last payload.Piece) bool {
			f.bid.Payment = last
			s := f.submit()
			return eth.InvitesRebids(fork, &s.Trace, s.Payload)
		}
		require.Equal(t, fork == eth.Fulu, invites(ethtest.Payment(f.bid.FeeRecipient, auction.Wei(2e18))))
		require.False(t, invites(ethtest.Payment(f.bid.FeeRecipient, f.bid.Value)))
		require.False(t, invites(ethtest.Transaction(1, 200)), "a block that pays by its coinbase must not wait for notes")
	}
}

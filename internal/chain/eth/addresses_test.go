package eth_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

func avoiding(address eth.Address) *eth.Terms {
	return &eth.Terms{Filtered: true, Avoided: eth.NewAddressList([]eth.Address{address})}
}

func bidIn(fork eth.Fork) ethtest.Bid {
	network := ethtest.Network(fork, time.Unix(0, 0), 12*time.Second)
	return ethtest.NewBid(network, ethtest.Attributes(network, 10, auction.Hash{1}, 0), ethtest.Builder(0), auction.Wei(1))
}

func blockOf(fork eth.Fork, transactions ...payload.Piece) payload.Payload {
	return bidIn(fork).Submit(ethtest.Body{Transactions: transactions}).Payload
}

func TestEveryPartyToABlockIsCheckedAgainstTheList(t *testing.T) {
	sender, authority := crypto.ToECDSAUnsafe(common.Hash{31: 1}.Bytes()), crypto.ToECDSAUnsafe(common.Hash{31: 2}.Bytes())
	from, to, code := crypto.PubkeyToAddress(sender.PublicKey), common.Address{1}, common.Address{2}
	delegation, err := types.SignSetCode(authority, types.SetCodeAuthorization{Address: code})
	require.NoError(t, err)
	latest, delegating := types.LatestSignerForChainID(common.Big1), &types.SetCodeTx{AuthList: []types.SetCodeAuthorization{delegation}}
	builder := ethtest.Builder(0).Public()
	forEachFork(t, func(t *testing.T, fork eth.Fork) {
		for name, c := range map[string]struct {
			signer      types.Signer
			transaction types.TxData
			listed      common.Address
		}{
			"sender":             {latest, &types.DynamicFeeTx{To: &to}, from},
			"legacy sender":      {latest, &types.LegacyTx{To: &to}, from},
			"unprotected sender": {types.HomesteadSigner{}, &types.LegacyTx{To: &to}, from},
			"recipient":          {latest, &types.AccessListTx{To: &to}, to},
			"new contract":       {latest, &types.DynamicFeeTx{Nonce: 3}, crypto.CreateAddress(from, 3)},
			"authority":          {latest, delegating, crypto.PubkeyToAddress(authority.PublicKey)},
			"delegate":           {latest, delegating, code},
			"coinbase":           {latest, delegating, common.Address(builder[:])},
		} {
			encoded, err := types.MustSignNewTx(sender, c.signer, c.transaction).MarshalBinary()
			require.NoError(t, err)
			block, terms := blockOf(fork, ethtest.Transaction(1, 200), payload.NewPiece(encoded)), avoiding(eth.Address(c.listed))
			for range 2 { // the second time from memory
				_, err = terms.CheckAddresses(fork, block)
				require.Error(t, err, name)
				requireRefusal(t, err, eth.ListedAddress, "blacklisted address "+eth.Address(c.listed).String())
			}
			_, err = avoiding(eth.Address{9}).CheckAddresses(fork, block)
			require.NoError(t, err, name)
		}
	})
}

func TestAnAccessListShowsWhatATransactionChangedAndNotWhatNoBuilderCanAvoid(t *testing.T) {
	listed, none := eth.Address{9}, []any{}
	at := func(index uint) []any { return []any{[]any{index, uint(1)}} }
	for name, c := range map[string]struct {
		account []any
		want    auction.Code
	}{
		"paid by a contract": {[]any{listed, none, none, at(1), none, none}, eth.ListedAddress},
		"by the payment":     {[]any{listed, none, none, at(2), none, none}, eth.ListedAddress},
		"storage":            {[]any{listed, []any{[]any{uint(1), at(1)}}, none, none, none, none}, eth.ListedAddress},
		"nonce":              {[]any{listed, none, none, none, at(1), none}, eth.ListedAddress},
		"code":               {[]any{listed, none, none, none, none, at(1)}, eth.ListedAddress},
		"malformed":          {[]any{listed, none}, auction.BadPayload},
		"only read":          {[]any{listed, none, []any{uint(1)}, none, none, none}, ""},
		"a system call":      {[]any{listed, none, none, at(0), none, none}, ""},
		"a withdrawal":       {[]any{listed, none, none, at(3), none, none}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			bid := bidIn(eth.Gloas)
			bid.Accesses, _ = rlp.EncodeToBytes([]any{c.account})
			_, err := avoiding(listed).CheckAddresses(eth.Gloas, bid.Submit(ethtest.NewBody(eth.Gloas, 1, 200, 0)).Payload)
			if c.want == "" {
				require.NoError(t, err)
			} else {
				requireRefusal(t, err, c.want, "access list")
			}
		})
	}
}

func TestEachSenderIsRecoveredOnceAndOnlyForAProposerThatFilters(t *testing.T) {
	block, terms := blockOf(eth.Fulu, ethtest.Transactions(1, 99, 200)...), avoiding(eth.Address{9})
	var total atomic.Int64
	var bids sync.WaitGroup
	for _, terms := range []*eth.Terms{terms, terms, terms, nil, {SimulatedOnly: true}} {
		bids.Go(func() {
			recovered, err := terms.CheckAddresses(eth.Fulu, block)
			assert.NoError(t, err)
			total.Add(int64(recovered))
		})
	}
	bids.Wait()
	require.EqualValues(t, 100, total.Load())
}

func BenchmarkCheckAddresses(b *testing.B) {
	transactions := make([]payload.Piece, 2000)
	for i := range transactions {
		transactions[i] = ethtest.Payment(eth.Address{1}, auction.Wei(uint64(i)))
	}
	bid := bidIn(eth.Gloas).WithList(0, len(transactions))
	bid.AccessListBytes = 900 << 10
	block, warm := bid.Submit(ethtest.Body{Transactions: transactions}).Payload, avoiding(eth.Address{9})
	for name, terms := range map[string]func() *eth.Terms{
		"no terms": func() *eth.Terms { return nil },
		"known":    func() *eth.Terms { return warm },
		"new":      func() *eth.Terms { return avoiding(eth.Address{9}) },
	} {
		b.Run(name, func(b *testing.B) {
			_, err := terms().CheckAddresses(eth.Gloas, block)
			for b.Loop() {
				_, err = terms().CheckAddresses(eth.Gloas, block)
			}
			require.NoError(b, err)
		})
	}
}

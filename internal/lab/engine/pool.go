package engine

import (
	"math/big"
	"math/rand/v2"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
)

const (
	// A pool has enough for poolBlocks, at meanGas a transaction.
	poolBlocks, meanGas = 3, 100_000
	feeCap              = 1000 * params.GWei
)

// Pool is the transactions that wait on one parent: one from each user.
type Pool struct {
	*Engine
	attributes   *eth.Attributes
	signer       types.Signer
	transactions []*types.Transaction
}

// NewPool has users sign transfers, token transfers and swaps, in the ratio 1:1:2. A few exchanges get most of the swaps.
func (e *Engine) NewPool(a *eth.Attributes) (*Pool, error) {
	_, world, err := e.after(common.Hash(a.ParentHash))
	if err != nil {
		return nil, err
	}
	p := &Pool{Engine: e, attributes: a, signer: types.LatestSigner(e.chain.Config())}
	random := rand.New(rand.NewPCG(e.seed, uint64(a.Slot)))
	popular := rand.NewZipf(random, 1.1, 4, exchanges-1)
	for i, user := range e.users {
		amount, friend := big.NewInt(1+random.Int64N(params.Ether)), named("friend", uint64(i))
		tx := &types.DynamicFeeTx{Nonce: world.GetNonce(user.address), GasTipCap: big.NewInt(random.Int64N(params.GWei)), GasFeeCap: big.NewInt(feeCap), Gas: 300_000}
		switch i % 4 {
		case 0:
			tx.To, tx.Value = &friend, amount
		case 1:
			tx.To, tx.Data = new(named("token", random.Uint64N(tokens))), slices.Concat(word(user.address), word(friend), common.BigToHash(amount).Bytes())
		default:
			tx.To, tx.Data = new(named("exchange", popular.Uint64())), append(common.BigToHash(amount).Bytes(), make([]byte, 400)...)
		}
		p.transactions = append(p.transactions, types.MustSignNewTx(user.key, p.signer, tx))
	}
	return p, world.Error()
}

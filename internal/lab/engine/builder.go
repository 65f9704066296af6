package engine

import (
	"cmp"
	"context"
	"math/big"
	"math/rand/v2"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto/kzg4844"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/trie"
	"github.com/holiman/uint256"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/gethblock"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

// paymentGas is enough to pay an account that does not exist yet.
const paymentGas = 400_000

// Flaw is something wrong with a block that only execution can find.
type Flaw int

// Flaws counts those after Sound.
const (
	Sound Flaw = iota
	Underpays
	WrongStateRoot
	RepeatsTransaction
	HidesAnAccess
	Flaws = iota - 1
)

// Builder makes one builder's bids on one parent, one at a time. Each has the transactions of the last, and one more.
type Builder struct {
	*Pool
	coinbase account
	nonce    uint64
	draft    *gethblock.Draft
	unused   []int
}

// NewBuilder returns a builder that takes from the pool in an order of its own.
func (p *Pool) NewBuilder(number int) (*Builder, error) {
	_, world, err := p.after(common.Hash(p.attributes.ParentHash))
	if err != nil {
		return nil, err
	}
	b := &Builder{Pool: p, coinbase: newAccount("coinbase", uint64(number%coinbases))}
	b.nonce = world.GetNonce(b.coinbase.address)
	b.unused = rand.New(rand.NewPCG(p.seed+uint64(p.attributes.Slot), uint64(number))).Perm(len(p.transactions))
	b.draft, err = p.begin(p.attributes, b.coinbase.address)
	return b, err
}

// Bid builds and signs a block that carries some blobs, and ends with the intended payment.
func (b *Builder) Bid(ctx context.Context, intent ethtest.Bid, blobs payload.Payload, flaw Flaw) (none ethtest.Submission, _ error) {
	for more := b.draft.GasUsed() < b.gas*5/4; more && len(b.unused) > 0; more = b.draft.GasUsed() < b.gas {
		if err := b.draft.Add(ctx, b.transactions[b.unused[0]]); err != nil {
			return none, err
		}
		b.unused = b.unused[1:]
	}
	draft := b.draft.Copy()
	for _, own := range b.ownTransactions(intent, blobs, flaw) {
		if err := draft.Add(ctx, types.MustSignNewTx(b.coinbase.key, b.signer, own)); err != nil {
			return none, err
		}
	}
	block, _, err := draft.Finish(ctx, b.attributes.Withdrawals)
	if err != nil {
		return none, err
	}
	return gethblock.Sign(intent, spoil(block, flaw), blobs...)
}

func (b *Builder) ownTransactions(intent ethtest.Bid, blobs payload.Payload, flaw Flaw) (own []types.TxData) {
	for i, blob := range blobs {
		own = append(own, &types.BlobTx{
			Nonce: b.nonce + uint64(i), GasFeeCap: uint256.NewInt(feeCap), BlobFeeCap: uint256.NewInt(feeCap), Gas: params.TxGas, To: named("friend", 0),
			BlobHashes: []common.Hash{common.Hash(eth.VersionedHash(blob.Data[:len(kzg4844.Commitment{})]))},
		})
	}
	wei := intent.Value.Big()
	if flaw == Underpays {
		wei.Sub(wei, common.Big1)
	}
	payee := common.Address(cmp.Or(intent.Wallet, intent.FeeRecipient))
	return append(own, &types.DynamicFeeTx{Nonce: b.nonce + uint64(len(blobs)), GasFeeCap: big.NewInt(feeCap), Gas: paymentGas, To: &payee, Value: wei})
}

// spoil keeps the block's hashes true to its contents, so that a relay's own checks pass.
func spoil(block *types.Block, flaw Flaw) *types.Block {
	header, body, accesses := block.Header(), *block.Body(), *block.AccessList()
	switch flaw {
	case WrongStateRoot:
		header.Root[0]++
	case RepeatsTransaction:
		body.Transactions = slices.Concat(body.Transactions[:1], body.Transactions)
		header.TxHash = types.DeriveSha(types.Transactions(body.Transactions), trie.NewStackTrie(nil))
	case HidesAnAccess:
		accesses = accesses[:len(accesses)-1]
		header.BlockAccessListHash = new(accesses.Hash())
	default:
		return block
	}
	return types.NewBlockWithHeader(header).WithBody(body).WithAccessListUnsafe(&accesses)
}

package ethtest

import (
	"errors"
	"slices"

	"github.com/ethereum/go-ethereum/beacon/engine"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/ethereum/go-ethereum/trie"
	"github.com/holiman/uint256"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/frametx"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

// FrameTransaction returns one of Bogotá's, with a proof of a size and a call that pays a recipient.
func FrameTransaction(seed uint64, proofSize int, recipient eth.Address, blobs ...common.Hash) payload.Piece {
	const claimSize = 2 + 32 + 40
	noise := make([]byte, claimSize+proofSize)
	must(random("frame transaction", seed).Read(noise))
	noise[0], noise[1] = 32, 40
	tx := frametx.Transaction{ChainID: uint256.NewInt(1), Nonce: seed, Sender: common.Address(noise[2:]), BlobHashes: blobs, Frames: []frametx.Frame{
		{Mode: frametx.ProofMode, Target: common.Address{18: 0x81, 19: 0xa3}, Value: new(uint256.Int), Data: noise},
		{Mode: 2, Flags: 3, Target: common.Address(recipient), Value: new(uint256.Int).Lsh(uint256.NewInt(7), 200), Data: noise[:45]},
	}}
	tx.Frames[1].Limits.Execution, tx.Frames[1].Limits.State = 50_000, 1_000
	tx.Fees.Max, tx.Fees.Tip = new(uint256.Int).Lsh(uint256.NewInt(1), 100), uint256.NewInt(2)
	return payload.NewPiece(append([]byte{frametx.Type}, must(rlp.EncodeToBytes(&tx))...))
}

// blockWithFrames checks a payload's hash and blobs. The block has no transactions, since go-ethereum cannot hold these.
func blockWithFrames(data engine.ExecutableData, blobs []common.Hash, parentRoot *common.Hash, requests [][]byte) (*types.Block, error) {
	var all derivable
	var named []common.Hash
	for _, encoded := range data.Transactions {
		var usual types.Transaction
		if tx, err := frametx.Decode(encoded); err == nil {
			named = append(named, tx.BlobHashes...)
		} else if err := usual.UnmarshalBinary(encoded); err != nil {
			return nil, err
		} else {
			named = append(named, usual.BlobHashes()...)
		}
		all = append(all, payload.Piece{Data: encoded})
	}
	data.Transactions = nil
	empty, err := engine.ExecutableDataToBlockNoHash(data, nil, parentRoot, requests)
	if err != nil {
		return nil, err
	}
	header := empty.Header()
	if header.TxHash = types.DeriveSha(all, trie.NewStackTrie(nil)); header.Hash() != data.BlockHash || !slices.Equal(named, blobs) {
		return nil, errors.New("the payload does not have its block hash, or names other blobs")
	}
	return types.NewBlockWithHeader(header).WithBody(types.Body{Withdrawals: empty.Withdrawals()}), nil
}

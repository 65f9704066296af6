package ethtest

import (
	"bytes"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/submission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

// BaseFee is that of every block made here, in wei.
const BaseFee = 7

var (
	walletSecret = Hash("wallet", 0)
	wallet       = must(crypto.ToECDSA(walletSecret[:]))
	signer       = types.LatestSignerForChainID(common.Big1)
	// Wallet is the account from which builders pay.
	Wallet = eth.Address(crypto.PubkeyToAddress(wallet.PublicKey))
)

// Payment returns the signed transfer with which a builder ends its block. The
// changes are made before it is signed.
func Payment(to eth.Address, value auction.Value, changes ...func(*types.DynamicFeeTx)) payload.Piece {
	transfer := &types.DynamicFeeTx{
		ChainID: common.Big1, GasFeeCap: auction.Wei(BaseFee).Big(), Gas: params.TxGas, To: new(common.Address(to)), Value: value.Big(),
	}
	for _, change := range changes {
		change(transfer)
	}
	return payload.NewPiece(must(types.MustSignNewTx(wallet, signer, transfer).MarshalBinary()))
}

// withCredit adds to an access list that an account's balance became value at an index.
func withCredit(list []byte, account eth.Address, index int, value auction.Value) submission.Rope {
	accounts, _, _ := rlp.SplitList(list) // AccessList encoded it
	later := accounts
	for len(later) > 0 {
		fields, rest, _ := rlp.SplitList(later)
		if address, _, _ := rlp.SplitString(fields); bytes.Compare(address, account[:]) > 0 {
			break
		}
		later = rest
	}
	none, change := []any{}, []any{uint(index), value.Big()} //nolint:gosec // not negative
	credit := must(rlp.EncodeToBytes([]any{account, none, none, []any{change}, none, none}))
	return submission.Rope{AppendLength(nil, RLPList, len(accounts)+len(credit)), accounts[:len(accounts)-len(later)], credit, later}
}

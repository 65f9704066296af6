package eth

import (
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/tollgate-relay/tollgate/internal/chain/submission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// bodyDigest is all that validation needs to know of a payload's transactions and access list.
type bodyDigest struct {
	*transactionsDigest
	accessList auction.Hash
}

// digest hashes the access list beside the transactions. It is new in every bid, and one Keccak takes one core.
func (v *Validator) digest(fork Fork, slot auction.Slot, b *submission.Body) (digest bodyDigest, err error) {
	if fork < Gloas {
		digest.transactionsDigest, err = v.transactions.digest(slot, b.Transactions)
		return digest, err
	}
	// Only execution can tell whether the list's contents are right.
	if _, rest, err := rlp.SplitList(b.AccessList); err != nil || len(rest) > 0 {
		return digest, auction.Refuse(auction.BadPayload, "block_access_list is not an RLP list")
	}
	hashed := make(chan auction.Hash)
	go func() { hashed <- auction.Hash(crypto.Keccak256Hash(b.AccessList)) }()
	digest.transactionsDigest, err = v.transactions.digest(slot, b.Transactions)
	digest.accessList = <-hashed
	return digest, err
}

package eth

import (
	"github.com/ethereum/go-ethereum/crypto"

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
		digest.transactionsDigest, err = v.transactions.digest(slot, b.Transactions, true)
		return digest, err
	}
	hashed := make(chan auction.Hash)
	go func() { hashed <- auction.Hash(crypto.Keccak256Hash(b.AccessList...)) }()
	digest.transactionsDigest, err = v.transactions.digest(slot, b.Transactions, false)
	digest.accessList = <-hashed
	return digest, err
}

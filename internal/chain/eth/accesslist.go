package eth

import (
	"sync"

	"github.com/ethereum/go-ethereum/crypto"

	"github.com/tollgate-relay/tollgate/internal/chain/submission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

// bodyDigest is all that validation needs to know of a payload's transactions and access list.
type bodyDigest struct {
	*transactionsDigest
	// accessList waits for the hash, which is zero before Gloas.
	accessList func() auction.Hash
}

// digest hashes the access list beside the transactions. It is new in every bid, and one Keccak takes one core.
func (v *Validator) digest(fork Fork, slot auction.Slot, p payload.Payload, b *submission.Body) (digest bodyDigest, err error) {
	if fork < Gloas {
		digest.transactionsDigest, err = v.transactions.digest(slot, b.Transactions, true)
		digest.accessList = func() (none auction.Hash) { return none }
		return digest, err
	}
	hashed, begun := v.lists.get(p[1:][:len(b.AccessList)].RootOfNames())
	if !begun {
		hashed = sync.OnceValue(func() auction.Hash { return auction.Hash(crypto.Keccak256Hash(b.AccessList...)) })
		go hashed()
	}
	digest.transactionsDigest, err = v.transactions.digest(slot, b.Transactions, false)
	digest.accessList = hashed
	return digest, err
}

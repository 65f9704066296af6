package eth

import (
	"hash"
	"sync"

	"golang.org/x/crypto/sha3"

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

// newListHasher is a fifth faster than go-ethereum's (journal/payload-costs.md), and a bid's validation waits for it.
func newListHasher() hash.Hash { return sha3.NewLegacyKeccak256() }

func hashOfList(runs [][]byte) auction.Hash {
	hasher := newListHasher()
	for _, run := range runs {
		hasher.Write(run)
	}
	return auction.Hash(hasher.Sum(nil))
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
		hashed = sync.OnceValue(func() auction.Hash { return hashOfList(b.AccessList) })
		go hashed()
	}
	digest.transactionsDigest, err = v.transactions.digest(slot, b.Transactions, false)
	digest.accessList = hashed
	return digest, err
}

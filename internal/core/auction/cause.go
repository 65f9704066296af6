package auction

import (
	"slices"
	"strings"
)

// Cause tells apart the refusals of one code that relays act on differently. Forfeits store it, so no value may change.
type Cause string

const (
	// InvalidBlock is a simulator's verdict that no chain would take the block.
	InvalidBlock Cause = "block"
	// Unpaid is its verdict that the block does not pay what it bids.
	Unpaid Cause = "payment"
	// NodesRule is said of a block that the chain takes. A node has its own blacklist, and its own idea of the gas limit that a proposer wants.
	NodesRule Cause = "node_rule"
	// BadBlobs says nothing of the builder's block either, since blobs are not signed.
	BadBlobs Cause = "blobs"
	// OtherHash is a relay's finding that a payload does not have its trace's block hash.
	OtherHash Cause = "block_hash"
)

// CauseOfVerdict reads a simulator's own words, as no node gives a code. Pass nothing that a relay has added to them.
func CauseOfVerdict(words string) Cause {
	says := func(phrase string) bool { return strings.Contains(strings.ToLower(words), phrase) }
	switch {
	case says("invalid blobs bundle"):
		return BadBlobs
	case says("blacklisted"), says("gas limit mismatch"), says("incorrect gas limit set"):
		return NodesRule
	case says("payment"):
		return Unpaid
	}
	return InvalidBlock
}

// Because returns the refusal with a cause.
func (r Refusal) Because(cause Cause) *Refusal {
	r.Cause = cause
	return &r
}

// ofHashedBlock are verdicts that reth and geth reach only once a payload has been found to have its block hash.
var ofHashedBlock = []string{
	"mismatched block state root", "receipt root mismatch", "bloom filter mismatch", "evm reported invalid transaction", "base fee mismatch",
	"invalid merkle root", "invalid receipt root", "invalid bloom", "invalid gas used", "could not apply tx", "invalid basefee",
}

// CondemnsEveryCopy reports whether a refusal is of the block that its builder signed. No forged payload, blob or wrong parent root can cause one.
func (r *Refusal) CondemnsEveryCopy() bool {
	words := strings.ToLower(r.Detail)
	return r.Cause == InvalidBlock && slices.ContainsFunc(ofHashedBlock, func(phrase string) bool { return strings.Contains(words, phrase) })
}

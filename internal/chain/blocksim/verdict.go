package blocksim

import (
	"fmt"
	"slices"
	"strings"
)

const invalidParams = -32602

// rpcError is a node's objection. From 2.11 on, reth gives invalidParams for a bad block.
// No other code tells that from a broken node: geth gives -32000 for both, and older reth -32603.
type rpcError struct {
	Code    int    `json:"code"`
	Message string `json:"message"`
}

// Error is read by builders. It leaves out the message, which may name the node's
// files, or hold the very words on which a builder gives up the slot.
func (e *rpcError) Error() string { return fmt.Sprintf("it answered with error %d", e.Code) }

// verdicts are what nodes say of a block that they have judged.
var verdicts = []string{
	// reth: ValidationApiError, ConsensusError and BlockValidationError.
	"could not verify proposer payment", "invalid blobs bundle", "blacklisted address",
	"gas limit mismatch", "gas used mismatch", "block hash mismatch", "mismatched block ", "receipt root mismatch",
	"bloom filter mismatch", "base fee mismatch", "invalid excess blob gas", "signer recovery error", "block is too large",
	"is greater than the cap", "exceeds max length", "evm reported invalid transaction", "is more than blocks available gas",
	// geth, and the Flashbots builder that adds the methods to it.
	"could not apply tx", "nonce too low", "nonce too high", "insufficient funds", "invalid merkle root", "invalid receipt root",
	"invalid bloom", "invalid gas used", "invalid requests hash", "root hash mismatch", "invalid basefee", "invalid excessblobgas",
	"incorrect gas limit set", "incorrect gaslimit", "incorrect gasused", "incorrect blockhash",
	"gas limit reached", "gas limit overflow", "block gas overflow", "invalid gas limit", "invalid gaslimit", "invalid gasused", "blob gas used",
	"invalid block number", "invalid timestamp", "extra-data longer", "size exceeds maximum", "blockhash mismatch", "invalid transaction",
	"versionedhash", "unexpected blob sidecar", "failed to parse deposit logs",
	"inaccurate payment", "malformed proposer payment", "payment tx not", "proposer payment not", "no proposer payment",
	// Both, on the block access list.
	"access list hash mismatch", "invalid block access list", "block access list item cost", "block access list exceeds", "failed to decode bal",
}

// symptoms overrule a verdict. geth reports a failed read of its state inside
// "invalid merkle root" and "could not apply tx".
var symptoms = []string{"missing trie node", "unknown ancestor", "database", "pebble", "leveldb", "snapshot stale", "layer stale", "timeout", "timed out"}

// misgivings come with invalidParams, but are of the call's form, or of the node's clock, forks or chain.
var misgivings = []string{"param", "argument", "args", "in the future", "pre-", "unsupported fork", "unexpected ", "missing ", " known", "unknown field"}

// isVerdict reports whether the node is known to be speaking of the block.
func (e *rpcError) isVerdict() bool {
	message := strings.ToLower(e.Message)
	says := func(phrase string) bool { return strings.Contains(message, phrase) }
	byCode := e.Code == invalidParams && message != "" && !slices.ContainsFunc(misgivings, says)
	return (byCode || slices.ContainsFunc(verdicts, says)) && !slices.ContainsFunc(symptoms, says)
}

// isByRule reports whether a verdict is on what a block pays or whom it serves. Nodes may differ on that
// by design, and one that is laxer does not overrule it.
func (e *rpcError) isByRule() bool {
	message := strings.ToLower(e.Message)
	return strings.Contains(message, "payment") || strings.Contains(message, "blacklisted")
}

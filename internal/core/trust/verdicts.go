package trust

import (
	"slices"
	"strings"
)

// A forfeit is weighed by the simulator's words in its note, so that those which earlier releases stored are weighed alike.

// harmless are said of blocks that the chain takes. A node has its own blacklist, and its own idea of the gas
// limit that a proposer wants. Blobs are not signed, and those of a pledged bid have passed the relay's own check.
var harmless = []string{"blacklisted", "gas limit mismatch", "incorrect gas limit set", "invalid blobs bundle"}

func (d Decision) says(phrase string) bool { return strings.Contains(strings.ToLower(d.Note), phrase) }

// condemns reports whether a forfeit shows that a block failed the proposer who bought it. One that does not pay a value may pay a lower.
func (d Decision) condemns(sold Evidence) bool {
	bid := d.Evidence
	return bid.BlockHash == sold.BlockHash && !slices.ContainsFunc(harmless, d.says) && (!d.says("payment") || lesser(bid.Value, sold.Value) == bid.Value)
}

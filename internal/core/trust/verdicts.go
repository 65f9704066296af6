package trust

import (
	"fmt"
	"slices"
	"strings"
)

// A forfeit is weighed by the simulator's words in its note, so that those which earlier releases stored are weighed alike.

// harmless are said of blocks that the chain takes. A node has its own blacklist, and its own idea of the gas
// limit that a proposer wants. Blobs are not signed, and those of a pledged bid have passed the relay's own check.
var harmless = []string{"blacklisted", "gas limit mismatch", "incorrect gas limit set", badBlobs}

const badBlobs, checkedBlobs = "invalid blobs bundle", ", whose own check had passed them"

func (d Decision) says(phrase string) bool { return strings.Contains(strings.ToLower(d.Note), phrase) }

// condemns reports whether a forfeit shows that a block failed the proposer who bought it. One that does not pay a value may pay a lower.
func (d Decision) condemns(sold Evidence, imported bool) bool {
	switch bid := d.Evidence; {
	case bid.BlockHash != sold.BlockHash || slices.ContainsFunc(harmless, d.says):
		return false
	case IsOnPayment(d.Note):
		return lesser(bid.Value, sold.Value) == bid.Value
	}
	return !imported
}

// IsOnPayment reports whether a verdict says that a block does not pay what it bids.
func IsOnPayment(verdict string) bool { return Decision{Note: verdict}.says("payment") }

// VerdictAt returns the note for a forfeit at a relay.
func VerdictAt(relay, verdict string) string {
	if (Decision{Note: verdict}).says(badBlobs) {
		relay += checkedBlobs
	}
	return fmt.Sprintf("%.200s (at %s)", verdict, relay)
}

// Unfounded ends the forfeits that v0.6.0 took for blobs which it had not checked. Anybody could have sent those.
func (b *Book) Unfounded() (entries []Entry) {
	for builder := range b.pages {
		for _, e := range b.InForce(builder, Forfeit) {
			if e.says(badBlobs) && !e.says(checkedBlobs) {
				entries = append(entries, b.withdrawn(e.Decision))
			}
		}
	}
	return entries
}

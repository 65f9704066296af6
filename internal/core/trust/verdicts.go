package trust

import (
	"strings"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Up to v0.6.1 a forfeit had no cause. Its note was "WORDS (at RELAY)", and v0.6.1 ended that with checkedBlobs if the words were of blobs.
const atRelay, checkedBlobs = " (at ", ", whose own check had passed them)"

// cause returns a forfeit's. Of an earlier release's note it reads only the simulator's words, since a relay may be named "payments-1".
func (d Decision) cause() auction.Cause {
	if d.Cause != "" {
		return d.Cause
	}
	words := d.Note
	if at := strings.LastIndex(words, atRelay); at >= 0 {
		words = words[:at]
	}
	return auction.CauseOfVerdict(words)
}

// condemns reports whether a forfeit shows that a block failed the proposer who bought it. One that does not pay a value may pay a lower.
func (d Decision) condemns(sold Evidence, imported bool) bool {
	switch bid, cause := d.Evidence, d.cause(); {
	case bid.BlockHash != sold.BlockHash:
		return false
	case cause == auction.Unpaid:
		return lesser(bid.Value, sold.Value) == bid.Value
	default:
		return cause == auction.InvalidBlock && !imported
	}
}

// Unfounded ends the forfeits that v0.6.0 took for blobs which it had not checked. Anybody could have sent those.
func (b *Book) Unfounded() (entries []Entry) {
	for builder := range b.pages {
		for _, e := range b.InForce(builder, Forfeit) {
			if e.Cause == "" && e.cause() == auction.BadBlobs && !strings.HasSuffix(e.Note, checkedBlobs) {
				entries = append(entries, b.withdrawn(e.Decision))
			}
		}
	}
	return entries
}

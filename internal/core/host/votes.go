package host

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// VoteLifetime is how long after it was asked for a vote may be counted. A voter
// that restarts waits that long, and so can never be counted for what it has forgotten.
const VoteLifetime = time.Second

// VoteExpiry adds a margin for the rates of two clocks.
const VoteExpiry = VoteLifetime + VoteLifetime/20

// Votes holds, for each voter that said yes, when it was asked.
type Votes map[roster.RelayID]time.Duration

// Add records a vote that echoed a stamp.
func (v Votes) Add(voter roster.RelayID, asked message.Stamp) {
	if at, voted := v[voter]; !voted || asked.At > at {
		v[voter] = asked.At
	}
}

// Unexpired returns the set of voters whose votes still count.
func (v Votes) Unexpired(now time.Duration) func(roster.RelayID) bool {
	return func(voter roster.RelayID) bool {
		at, voted := v[voter]
		return voted && now-at < VoteLifetime
	}
}

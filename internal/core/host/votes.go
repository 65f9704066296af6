package host

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/level"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// VoteLifetime is how long after it was asked for a vote may be counted. A voter
// that restarts waits that long, and so can never be counted for what it has forgotten.
const VoteLifetime = time.Second

// VoteExpiry adds a margin for the rates of two clocks.
const VoteExpiry = VoteLifetime + VoteLifetime/20

// KeptVoteLifetime is that of a vote for a signed block, if it is on its voter's disk. No slot has longer for a payload.
const KeptVoteLifetime = 6 * VoteLifetime

// KeptLifetime returns how long such a vote counts at this level. Below level.Facts a voter that restarts does not reload it.
func (h *Host) KeptLifetime() time.Duration {
	if h.Level < level.Facts {
		return VoteLifetime
	}
	return KeptVoteLifetime
}

// KeptExpiry adds the same margin to it.
func (h *Host) KeptExpiry() time.Duration { return h.KeptLifetime() + h.KeptLifetime()/20 }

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
	return v.Within(VoteLifetime, now)
}

// Cast reports whether a voter has voted, however long ago.
func (v Votes) Cast(voter roster.RelayID) bool {
	_, voted := v[voter]
	return voted
}

// Within returns the set of voters that were asked less than a lifetime ago.
func (v Votes) Within(lifetime, now time.Duration) func(roster.RelayID) bool {
	return func(voter roster.RelayID) bool {
		at, voted := v[voter]
		return voted && now-at < lifetime
	}
}

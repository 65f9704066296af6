// Package standing says when a relay's copy of a table counts toward a quorum.
//
// The invariant is that a read by a quorum of copies that count meets every write that was confirmed before it began.
// Quorums of one roster meet, so that can fail in three ways:
//
//   - A voter has forgotten. A copy that is new, damaged or restored is not whole until it has been refilled (refill.go).
//   - It forgot while the write was still on its way to those who refilled it. Such a write is made again (calm.go).
//   - The voters have changed. The old ones stop confirming as they agree to that, and a new one counts once it has their writes.
//
// The package has no clock, lock or I/O. Package replicated drives it in a relay, and lab/sim under seeded faults.
package standing

import (
	"cmp"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// View is what a relay knows of those who share its tables.
type View struct {
	// Roster need not list this relay, which may be about to join.
	Roster *roster.Roster
	// Fingerprint is that roster's.
	Fingerprint roster.Fingerprint
	// From is its first slot, and Previous the roster before it, for as long as that has slots to finish.
	From     auction.Slot
	Previous *roster.Roster
	// Retired is that roster from then on, until it is drained.
	Retired *roster.Roster
	// Skipped is set if other rosters may have come between, and Undrained if Previous may itself still need a leaver.
	Skipped, Undrained bool
	// Former are the voters of earlier rosters, for as long as a bid may depend on one that has left.
	Former []roster.RelayID
	// Untraced is set while Former may lack some.
	Untraced bool
	// Serial is greater for each later roster. It is zero while Roster is only proposed.
	Serial uint64
	// Proposed is set while the roster is not known to be in force. Its voters are then no quorum.
	Proposed bool
	// Elect is set if this relay votes in a roster that may take over.
	Elect bool
}

// predecessor returns the roster just before this one, until that is drained.
func (v *View) predecessor() *roster.Roster {
	if v.Skipped {
		return nil
	}
	return cmp.Or(v.Previous, v.Retired)
}

// Facts are what the rest of a relay has to tell its tables.
type Facts struct {
	View View
	// Withheld is set while peers may yet show that the data folder is an old one.
	Withheld bool
	// Recovering is set until the relay is sure that it has forgotten no roster change.
	Recovering bool
	// Successor is the least Serial that a roster can have which may have taken over unseen.
	Successor uint64
	// Awaited is a roster that had not taken over when this run began.
	Awaited roster.Fingerprint
	// Gone are the voters that, on an operator's word, hold nothing that the rest have lost.
	Gone []roster.RelayID
}

// Relay owns the standing of all of one relay's copies. The zero value has none.
type Relay struct {
	facts  Facts
	now    time.Duration
	copies []*Copy
}

// Facts returns what the relay was last told.
func (r *Relay) Facts() Facts { return r.facts }

// Advance gives the time, by a monotonic clock. It comes before any other call.
func (r *Relay) Advance(now time.Duration) {
	host.Assert(now >= r.now, "the tables' clock never goes back")
	before := r.now
	r.now = now
	for _, c := range r.copies {
		if before < c.patientUntil && c.patientUntil <= now {
			c.conclude()
		}
	}
}

// Learn takes in new facts.
func (r *Relay) Learn(facts Facts) {
	before := r.facts.View
	r.facts = facts
	for _, c := range r.copies {
		c.viewChanged(before)
		c.conclude()
	}
}

// newest returns the Serial of the last roster that may have taken over, or a lower bound that is above this one's.
func (r *Relay) newest() uint64 { return max(r.facts.View.Serial, r.facts.Successor) }

// Serves reports whether this relay may take part in a roster's quorum, which it must both before and after its part.
// Any quorum of an earlier roster has a voter that knows better, so a relay that has missed a change finds none.
func (r *Relay) Serves(serial uint64) bool {
	return r.facts.View.Serial == serial && r.newest() == serial
}

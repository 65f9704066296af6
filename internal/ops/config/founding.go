package config

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/text/unicode/norm"

	"github.com/tollgate-relay/tollgate/internal/core/level"
	"github.com/tollgate-relay/tollgate/internal/core/membership"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// FoundWithin is long enough for a script to start a network, and too short for one to change its roster and lose every disk.
const FoundWithin = 10 * time.Minute

// Found makes a roster the first of a new network, whose voters start on empty disks by themselves until a time.
func (r *Roster) Found(by time.Time) {
	r.Identity, r.FoundBy = roster.Fingerprint(rand.Uint64()), new(by.UTC().Truncate(time.Second)) //nolint:gosec // a label, not a secret
	r.Version, r.Replaces, r.FirstSlot, r.FirstLevel, r.Format = 1, 0, 0, level.Newest, PolicyFormat
}

// SetName founds a new network, unless the roster has that name already. Fingerprints cover a name's
// bytes, so a new one gets the composed form of its accents, and an old one keeps the form that it has.
func (r *Roster) SetName(name string, by time.Time) {
	if name = norm.NFC.String(name); name != norm.NFC.String(r.Name) {
		r.Name = name
		r.Found(by)
	}
}

// Composed returns the roster with its name as SetName would write it.
func (r *Roster) Composed() *Roster {
	composed := *r
	composed.Name = norm.NFC.String(r.Name)
	return &composed
}

// Refounded returns the first roster of a network that takes the place of a loaded roster's.
func (r *Roster) Refounded(change Change, by time.Time) (*Roster, error) {
	next, err := r.changed(change)
	if err != nil {
		return nil, err
	}
	next.Found(by)
	next.FoundedAgain = true
	next.FirstLevel = max(r.FirstLevel, change.Reached, level.Oldest) // a member may be holding the level back
	last, err := r.WithVoting(change.Voting)
	if err != nil {
		return nil, err
	}
	if err := next.CheckSurvivors(last.Seats()); err != nil {
		return nil, fmt.Errorf("%w (if seats had moved, pass those who voted last to --voting)", err)
	}
	return next, nil
}

// SeatedAs fills in who votes in a roster from the one that a relay last saw take over, which may be nil.
func (c Change) SeatedAs(r *Roster, agreed *membership.File) Change {
	if len(c.Voting) == 0 && agreed != nil && agreed.Listing().Fingerprint == r.Fingerprint() {
		for _, m := range r.Relays {
			if agreed.Members.Votes(m.ID) {
				c.Voting = append(c.Voting, m.Name)
			}
		}
	}
	return c
}

// CheckSurvivors refuses a new network that demotes a voter. Any of the others may have lost its disk, so it may have last copies.
// A new network waits only for its voters, and takes what they have between them for all that there is.
func (r *Roster) CheckSurvivors(last []membership.Seat) error {
	for _, m := range r.Relays {
		if !m.Voter && slices.ContainsFunc(last, func(seat membership.Seat) bool { return seat.IsOf(m.PeerKey) }) {
			return DemotedSurvivor(m.Name)
		}
	}
	return nil
}

// DemotedSurvivor is CheckSurvivors' refusal.
func DemotedSurvivor(name string) error {
	return fmt.Errorf("%s may have the last copies of bids and records: keep it as a voter, with one more if its region needs an odd number, "+
		"and demote it once the new network has repaired them", name)
}

// Network returns the network's full name. Relays talk, and start on a folder, only if they agree on it.
func (r *Roster) Network() string {
	if r.Identity == 0 {
		return r.Name
	}
	return fmt.Sprintf("%s (%v)", r.Name, r.Identity)
}

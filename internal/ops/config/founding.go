package config

import (
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/text/unicode/norm"

	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// FoundWithin is long enough for a script to start a network, and too short for one to change its roster and lose every disk.
const FoundWithin = 10 * time.Minute

// Found makes a roster the first of a new network, whose voters start on empty disks by themselves until a time.
func (r *Roster) Found(by time.Time) {
	r.Identity, r.FoundBy = roster.Fingerprint(rand.Uint64()), new(by.UTC().Truncate(time.Second)) //nolint:gosec // a label, not a secret
	r.Version, r.Replaces, r.FirstSlot = 1, 0, 0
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
	if err == nil {
		next.Found(by)
	}
	return next, err
}

// Network returns the network's full name. Relays talk, and start on a folder, only if they agree on it.
func (r *Roster) Network() string {
	if r.Identity == 0 {
		return r.Name
	}
	return fmt.Sprintf("%s (%v)", r.Name, r.Identity)
}

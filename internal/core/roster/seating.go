package roster

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tollgate-relay/tollgate/internal/core/level"
)

// Seating says who votes, once the voters have moved seats without an operator. The zero
// value leaves that as the roster file lists it.
type Seating struct {
	// Turn counts the moves and rises since the file took over.
	Turn   uint32
	Voters Set
	// Silent has the file's voters that lost their seats by their silence, and have not got them back.
	Silent Set
	// Rises counts the turns that only raised the level. RisesTo is set if this is one.
	Rises   uint32      `json:",omitzero"`
	RisesTo level.Level `json:",omitzero"`
}

// Set is relays' ids in ascending order, as text, so that it can be compared and agreed on.
type Set string

// SetOf returns the set of some relays.
func SetOf(ids []RelayID) Set {
	return Set(strings.Trim(fmt.Sprint(slices.Sorted(slices.Values(ids))), "[]"))
}

// IDs returns the set's relays.
func (s Set) IDs() (ids []RelayID) {
	for field := range strings.FieldsSeq(string(s)) {
		if id, err := strconv.ParseUint(field, 10, 16); err == nil {
			ids = append(ids, RelayID(id))
		}
	}
	return ids
}

// WithVoters returns a roster of the same relays, in which only the given ones vote.
func (r *Roster) WithVoters(voters []RelayID) (*Roster, error) {
	members := make([]Member, 0, r.size)
	for _, e := range r.members {
		if !e.listed {
			continue
		}
		m := e.Member
		m.Voter = slices.Contains(voters, m.ID)
		members = append(members, m)
	}
	seated, err := New(members)
	if err == nil {
		seated.unseated = slices.DeleteFunc(slices.Clone(r.allVoters), seated.Votes)
	}
	return seated, err
}

// Unseated returns the followers that the roster file lists as voters. Their disks may still hold bids.
func (r *Roster) Unseated() []RelayID { return r.unseated }

// Votes reports whether a relay is a voter.
func (r *Roster) Votes(id RelayID) bool {
	m, _ := r.Member(id)
	return m.Voter
}

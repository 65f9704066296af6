// Package level numbers what relays may say to each other and write to disk.
//
// Each roster has one level, so each slot has. It rises by a change of roster, once every voter
// offers the next. docs/dev/membership.md says how to add a message, a field or a format behind one.
package level

import "fmt"

// Level is a wire version, together with the stored formats that go with it.
type Level uint8

const (
	// Unnamed is that of a stored folder or roster which names none, as v0.6.0's do. Fingerprints depend on it.
	Unnamed Level = 6
	// Oldest is the lowest that this release speaks. It reads the data of every lower one, and raises that to Oldest.
	Oldest Level = 8
	// Facts is the level after v0.7.0's. Relays say outright what they used to infer.
	Facts Level = 9
	// Newest is the highest that this release knows.
	Newest = Facts
)

// Range is the levels at which a relay can work, both included.
type Range struct {
	Oldest Level `json:"oldest"`
	Newest Level `json:"newest"`
}

// Supported returns this release's range.
func Supported() Range { return Range{Oldest, Newest} }

// Agree returns the highest level in both ranges. If there is none, it returns the nearest of the other's.
func (r Range) Agree(other Range) (level Level, agreed bool) {
	level = max(min(r.Newest, other.Newest), other.Oldest)
	return level, r.Oldest <= level && level <= r.Newest
}

// Admit says why a relay with this range must not work in a network that has reached a level, if it must not.
func (r Range) Admit(reached Level) error {
	if reached > r.Newest {
		return fmt.Errorf("the network has risen to level %d, and this relay offers only %v: run a newer release, or raise max_level", reached, r)
	}
	return nil
}

func (r Range) String() string {
	if r.Oldest == r.Newest {
		return fmt.Sprint(r.Newest)
	}
	return fmt.Sprintf("%d to %d", r.Oldest, r.Newest)
}

package config

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/pelletier/go-toml/v2"

	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/ops/config/tomlfile"
)

// publicHalf is what a member sends to whoever assembles the roster. Several
// may be pasted into one file.
type publicHalf struct {
	Relays []Member `toml:"relays"`
}

// PublicHalf returns the text that Roster.Add reads, or what is wrong with the member.
func (m Member) PublicHalf() ([]byte, error) {
	f := tomlfile.Unwritten("the new relay")
	m.validate(f, "")
	if err := f.Err(); err != nil {
		return nil, err
	}
	return toml.Marshal(publicHalf{Relays: []Member{m}})
}

// Add takes in the relays of a file of public halves. One with the name of an
// existing relay replaces it, and keeps its id.
func (r *Roster) Add(path string) error {
	var half publicHalf
	f, err := tomlfile.Read(path, &half)
	if err != nil {
		return err
	}
	f.Require(len(half.Relays) > 0, "relays", "missing: this file should hold what `tollgate keys` printed")
	for i, m := range half.Relays {
		m.validate(f, fmt.Sprintf("relays.%d.", i))
		r.put(m)
	}
	return f.Err()
}

func (r *Roster) put(m Member) {
	if !slices.Contains(r.Regions, m.Region) {
		r.Regions = append(r.Regions, m.Region)
	}
	for i, other := range r.Relays {
		if other.Name == m.Name {
			if m.ID = other.ID; m.Address == other.Address { // `tollgate keys` prints no local address
				m.LocalAddress = cmp.Or(m.LocalAddress, other.LocalAddress)
			}
			m.URL = cmp.Or(m.URL, other.URL)
			r.Relays[i] = m
			return
		}
	}
	m.ID = r.highestID() + 1
	r.Relays = append(r.Relays, m)
}

// highestID counts the relays that have left, since one that missed their removal still knows their ids by their keys.
func (r *Roster) highestID() roster.RelayID {
	highest := r.LastID
	for _, m := range r.Relays {
		highest = max(highest, m.ID)
	}
	return highest
}

// Marshal returns the roster as a file, provided that it is valid.
func (r *Roster) Marshal() ([]byte, error) {
	if err := r.validate(tomlfile.Unwritten("the new roster")); err != nil {
		return nil, err
	}
	return toml.Marshal(r)
}

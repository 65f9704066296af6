package config

import (
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/membership"
	"github.com/tollgate-relay/tollgate/internal/records/datadir"
)

// AgreedIn returns the newest roster of this one's network that a data folder knows to take over, with its seats as they are, or nil.
// An installed file may be only a proposal.
func (r *Roster) AgreedIn(dataDir string) *membership.File {
	for _, record := range slices.Backward(datadir.ReadRosters(dataDir)) {
		held, err := ParseRoster("a saved roster", record.Document)
		if err != nil || record.From == membership.Undecided || held.Network() != r.Network() {
			continue
		}
		if held.Version <= r.Version {
			held.TakeEdits(r)
		}
		if _, err := held.Marshal(); err != nil { // one that stays has taken a leaver's name or address
			held, _ = ParseRoster("a saved roster", record.Document)
		}
		if file, err := held.File().Reseated(record.Seating); err == nil {
			return file
		}
	}
	return nil
}

// WithJoiners returns a roster's relays, and those that a later file adds.
func (r *Roster) WithJoiners(installed *Roster) []Member {
	if installed.Version <= r.Version {
		return r.Relays
	}
	return append(slices.Clone(r.Relays), slices.DeleteFunc(slices.Clone(installed.Relays), func(joiner Member) bool {
		return slices.ContainsFunc(r.Relays, func(m Member) bool { return m.ID == joiner.ID || m.Name == joiner.Name })
	})...)
}

package config

import (
	"fmt"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/payload/archive"
	"github.com/tollgate-relay/tollgate/internal/records/datadir"
)

// Setup is a relay's three files, found to agree with each other.
type Setup struct {
	Relay  *Relay
	Roster *Roster
	Keys   *Keys
	// BuilderKeys are those that it had as it started.
	BuilderKeys BuilderKeys
	// BuilderKeyProblem says why a file in their folder was left out.
	BuilderKeyProblem error
	// Shelf is nil unless the settings name an archive.
	Shelf archive.Shelf
	// Self is the relay's own entry in the roster, or in the one before if the roster leaves it out or gives it a key that it does not have yet.
	Self Member
}

// LoadSetup reads a relay's settings, and the roster and keys that they name.
func LoadSetup(path string) (s *Setup, err error) {
	s = &Setup{}
	if s.Relay, err = Load(path); err != nil {
		return nil, err
	}
	if s.Relay.Simulator == "" && len(s.Relay.Simulators) == 0 {
		return nil, fmt.Errorf(`%s names no block simulator, and without one an invalid block can win: set simulator = "http://localhost:8545", `+
			`or set simulator = %q to take listed builders' blocks on trust`, path, NoSimulator)
	}
	if s.Roster, err = LoadRoster(s.Relay.Roster); err != nil {
		return nil, err
	}
	if s.Keys, err = LoadKeys(s.Relay.KeyFile); err != nil {
		return nil, err
	}
	if s.BuilderKeys, s.BuilderKeyProblem, err = s.Relay.LoadAllBuilderKeys(); err != nil {
		return nil, err
	}
	if s.Shelf, err = s.Relay.shelf(); err != nil {
		return nil, err
	}
	if err := s.Relay.Offers().Admit(max(s.Roster.FirstLevel, datadir.ReadLevel(s.Relay.DataDir))); err != nil {
		return nil, err // before anything opens a format that it may not know
	}
	i := slices.IndexFunc(s.Roster.Relays, func(m Member) bool { return m.Name == s.Relay.Name })
	if i >= 0 {
		s.Self = s.Roster.Relays[i]
	}
	switch renamed := slices.IndexFunc(s.Roster.Relays, s.hasKeysOf); {
	case s.hasKeysOf(s.Self) || s.findEarlierSelf():
		return s, nil
	case i < 0 && renamed >= 0 && datadir.HasRun(s.Relay.DataDir):
		s.Self, s.Relay.Name = s.Roster.Relays[renamed], s.Roster.Relays[renamed].Name
		return s, nil
	case i < 0 && renamed >= 0:
		return nil, fmt.Errorf("%s has no relay named %q, and lists its keys under another name: if they are this relay's, set name = %q in %s",
			s.Relay.Roster, s.Relay.Name, s.Roster.Relays[renamed].Name, path)
	case i < 0:
		return nil, fmt.Errorf("%s has no relay named %q: correct the name in %s, or add the relay with `tollgate roster assemble`",
			s.Relay.Roster, s.Relay.Name, path)
	}
	return nil, fmt.Errorf("%s lists other keys for %q than those in %s: use that relay's key file, or put these keys' public half in the roster",
		s.Relay.Roster, s.Relay.Name, s.Relay.KeyFile)
}

func (s *Setup) hasKeysOf(m Member) bool {
	peer, signing := s.Keys.Public()
	return peer == m.PeerKey && signing == m.SigningKey
}

// findEarlierSelf is for a file that drops the relay's id, by removing it or by listing its next keys.
// Until that has taken over, the data folder has the roster under which the relay still works.
func (s *Setup) findEarlierSelf() bool {
	for _, record := range slices.Backward(datadir.ReadRosters(s.Relay.DataDir)) {
		held, err := ParseRoster("a saved roster", record.Document)
		if err != nil || held.Network() != s.Roster.Network() || held.Version >= s.Roster.Version {
			continue
		}
		for _, m := range held.Relays {
			if _, stays := s.Roster.Members().Member(m.ID); !stays && m.Name == s.Relay.Name && s.hasKeysOf(m) {
				s.Self = m
				return true
			}
		}
	}
	return false
}

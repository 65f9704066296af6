package config

import (
	"fmt"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/membership"
	"github.com/tollgate-relay/tollgate/internal/payload/archive"
	"github.com/tollgate-relay/tollgate/internal/records/datadir"
)

// Setup is a relay's three files, found to agree with each other.
type Setup struct {
	Relay  *Relay
	Roster *Roster
	Keys   *Keys
	// BuilderKey is nil unless the settings name its file.
	BuilderKey *eth.SecretKey
	// Shelf is nil unless they name an archive.
	Shelf archive.Shelf
	// Self is the relay's own entry in the roster, or in the one before if the roster gives it a key that it does not have yet.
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
	if s.Relay.BuilderKeyFile != "" {
		if s.BuilderKey, err = LoadBuilderKey(s.Relay.BuilderKeyFile); err != nil {
			return nil, err
		}
	}
	if s.Shelf, err = s.Relay.shelf(); err != nil {
		return nil, err
	}
	if err := s.Relay.Offers().Admit(membership.LevelOn(datadir.ReadRosters(s.Relay.DataDir))); err != nil {
		return nil, err // before anything opens a format that it may not know
	}
	i := slices.IndexFunc(s.Roster.Relays, func(m Member) bool { return m.Name == s.Relay.Name })
	if i < 0 {
		return nil, fmt.Errorf("%s has no relay named %q: correct the name in %s, or add the relay with `tollgate roster assemble`",
			s.Relay.Roster, s.Relay.Name, path)
	}
	if s.Self = s.Roster.Relays[i]; !s.hasKeysOf(s.Self) && !s.findEarlierSelf() {
		return nil, fmt.Errorf("%s lists other keys for %q than those in %s: use that relay's key file, or put these keys' public half in the roster",
			s.Relay.Roster, s.Relay.Name, s.Relay.KeyFile)
	}
	return s, nil
}

func (s *Setup) hasKeysOf(m Member) bool {
	peer, signing := s.Keys.Public()
	return peer == m.PeerKey && signing == m.SigningKey
}

// findEarlierSelf is for a file that lists the relay's next keys. Until that has taken over, the data folder has the roster with its present ones.
func (s *Setup) findEarlierSelf() bool {
	for _, record := range slices.Backward(datadir.ReadRosters(s.Relay.DataDir)) {
		held, err := ParseRoster("a saved roster", record.Document)
		if err != nil || held.Network() != s.Roster.Network() || held.Version >= s.Roster.Version {
			continue
		}
		for _, m := range held.Relays {
			if m.Name == s.Self.Name && m.ID != s.Self.ID && s.hasKeysOf(m) {
				s.Self = m
				return true
			}
		}
	}
	return false
}

package config

import (
	"fmt"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
)

// Setup is a relay's three files, found to agree with each other.
type Setup struct {
	Relay  *Relay
	Roster *Roster
	Keys   *Keys
	// BuilderKey is nil unless the settings name its file.
	BuilderKey *eth.SecretKey
	// Self is the relay's own entry in the roster.
	Self Member
}

// LoadSetup reads a relay's settings, and the roster and keys that they name.
func LoadSetup(path string) (s *Setup, err error) {
	s = &Setup{}
	if s.Relay, err = Load(path); err != nil {
		return nil, err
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
	i := slices.IndexFunc(s.Roster.Relays, func(m Member) bool { return m.Name == s.Relay.Name })
	if i < 0 {
		return nil, fmt.Errorf("%s has no relay named %q: correct the name in %s, or add the relay with `tollgate roster assemble`",
			s.Relay.Roster, s.Relay.Name, path)
	}
	s.Self = s.Roster.Relays[i]
	if peer, signing := s.Keys.Public(); peer != s.Self.PeerKey || signing != s.Self.SigningKey {
		return nil, fmt.Errorf("%s lists other keys for %q than those in %s: use that relay's key file, or put these keys' public half in the roster",
			s.Relay.Roster, s.Relay.Name, s.Relay.KeyFile)
	}
	return s, nil
}

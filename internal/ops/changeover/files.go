package changeover

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/policy"
)

// New relays cannot see an old one's roster file, and bid no stake until they know each to match. An old voter's roll call
// does see them, so its findings are left in its folder.

// rollCallTime is how long an old voter takes to call every other relay. One that has just started lists none as amiss.
func rollCallTime(file *config.Roster) time.Duration {
	const callsPerRound, round = 8, 2 * time.Second
	return time.Duration((len(file.Relays)+callsPerRound-2)/callsPerRound) * round
}

// contrast fails if the relay's terms and others differ on what decides money.
func (s *Status) contrast(others map[string]string, where string) error {
	for _, key := range slices.Concat(slices.Sorted(maps.Keys(s.Terms)), slices.Sorted(maps.Keys(others))) {
		if others[key] != s.Terms[key] && (key == "close_at" || key == "require_simulator" || strings.HasPrefix(key, "on_chain_builder.")) {
			return fmt.Errorf("`%s` is %q here, but %q %s", key, s.Terms[key], others[key], where)
		}
	}
	return nil
}

func (s *Status) whyUnagreed() error {
	for _, p := range s.Peers {
		if err := s.contrast(p.Terms, "at "+p.Name); p.Terms != nil && err != nil {
			return fmt.Errorf("%w: make it the same, as `tollgate status` says", err)
		}
	}
	return nil
}

// silent names the relays that run neither release.
func (s *Status) silent() (names []string) {
	for _, p := range s.Peers {
		if p.Silent && p.Mismatch == "" {
			names = append(names, p.Name)
		}
	}
	return names
}

// note leaves word of the relays whose files match a voter's own. Once the old quorum has ended, it keeps no relay from the new one.
func (j *Job) note(s *Status) error {
	if !s.Voter || !s.sells() {
		return nil
	}
	file, err := j.Roster()
	if err != nil {
		return err
	}
	if err := s.contrast(config.NewTerms(file, 0), "in its roster file"); err != nil {
		return fmt.Errorf("%w: undo that edit, or restart the relay on the old release", err)
	}
	note := policy.Note{Policy: file.Policy().Text()}
	for _, m := range file.Relays {
		at := slices.IndexFunc(s.Peers, func(p Peer) bool { return p.Name == m.Name })
		if at < 0 || s.Peers[at].Terms != nil && s.contrast(s.Peers[at].Terms, "") == nil {
			note.Relays = append(note.Relays, m.ID)
		}
	}
	if err := j.Note(note); err != nil {
		return fmt.Errorf("the data folder takes no note of the relays' files: %w", err)
	}
	return nil
}

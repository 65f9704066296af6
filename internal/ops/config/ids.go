package config

import (
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// Leaver is a peer key that an earlier version listed.
type Leaver struct {
	ID      roster.RelayID `toml:"id"`
	PeerKey Key32          `toml:"peer_key"`
}

// renumber gives each peer key its id for life. That depends only on the key and on the roster before, so a relay has
// the same id whichever of several proposals is chosen. No id passes to another key, or two holders could speak for one voter.
func (r *Roster) renumber(before *Roster) error {
	known := slices.Clone(before.Left)
	for _, m := range before.Relays {
		known = append(known, Leaver{m.ID, m.PeerKey})
	}
	ids, taken := map[Key32]roster.RelayID{}, map[roster.RelayID]bool{}
	for _, k := range known {
		ids[k.PeerKey], taken[k.ID] = k.ID, true
	}
	if int(before.LastID)+len(taken) >= math.MaxUint16 {
		return errors.New("the network has used up its ids: found it again")
	}
	names := map[roster.RelayID]string{}
	for i, m := range r.Relays {
		id, has := ids[m.PeerKey]
		if !has {
			id = roster.RelayID(crc32.ChecksumIEEE(m.PeerKey[:])) //nolint:gosec // any 16 bits will do
			for id <= before.LastID || taken[id] {
				id++
			}
		}
		if other := names[id]; other != "" {
			return fmt.Errorf("the peer keys of %q and %q give the same id: make new keys for one, or add it in a later change", other, m.Name)
		}
		r.Relays[i].ID, names[id] = id, m.Name
	}
	r.Left = slices.DeleteFunc(known, func(k Leaver) bool { return names[k.ID] != "" })
	return nil
}

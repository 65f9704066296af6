package relay

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/membership"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/peer/transport"
)

// copiesPerLaunch is how many times a gate usually sends a payload on.
const copiesPerLaunch = 3

// rosters is the relay's rosters in hand, as files. It is never modified once made.
type rosters struct {
	all map[roster.Fingerprint]*config.Roster
	// home is the oldest that lists this relay. Repair, registrations and the
	// ledger go by it, and so move on once the last slot before a change is over.
	home *config.Roster
	// peers holds everyone in any of them.
	peers map[roster.RelayID]transport.Peer
}

func (r *Relay) home() *config.Roster { return r.rosters.Load().home }

func (r *Relay) rostersPath() string { return filepath.Join(r.setup.Relay.DataDir, "rosters.json") }

// openLine starts the protocol from the rosters on disk and the one installed.
func (r *Relay) openLine(chainSlot auction.Slot) (*membership.Epochs, error) {
	c := membership.Config{
		Node: node.Config{
			Self:                 r.setup.Self.ID,
			SlotDuration:         r.network.SlotDuration,
			LaunchBytesPerSecond: r.setup.Relay.BulkMbit * 1_000_000 / 8 / copiesPerLaunch,
			DiskSlot:             r.store.HighestSlot(),
			ChainSlot:            chainSlot,
			Seed:                 rand.Uint64(), //nolint:gosec // needs to differ between starts, not to be secret
		},
		Key: r.setup.Self.PeerKey, Installed: r.rosterFile.Load().File(), Read: readRosterFile,
	}
	text, err := os.ReadFile(r.rostersPath())
	if err == nil {
		err = json.Unmarshal(text, &c.Saved)
	}
	var line *membership.Epochs
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		line, err = membership.New(c, r.now())
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w: install the current roster and delete this file, to fetch it again from peers", r.rostersPath(), err)
	}
	r.rosters.Store(r.rostersOf(line.List()))
	return line, nil
}

func readRosterFile(document []byte) (*membership.File, error) {
	file, err := config.ParseRoster("a saved roster", document)
	if err != nil {
		return nil, err
	}
	return file.File(), nil
}

func (r *Relay) rostersOf(terms []membership.Epoch) *rosters {
	held := &rosters{all: map[roster.Fingerprint]*config.Roster{}, peers: map[roster.RelayID]transport.Peer{}}
	for _, t := range terms {
		file, err := config.ParseRoster("a roster in hand", t.Document)
		if err != nil {
			panic(err) // every document is made from a roster that was valid
		}
		held.all[t.Fingerprint] = file
		if held.home == nil && t.Keys[r.setup.Self.ID] == r.setup.Self.PeerKey {
			held.home = file
		}
		r.addPeers(held.peers, file, t)
	}
	if held.home == nil {
		held.home = held.all[terms[len(terms)-1].Fingerprint]
	}
	return held
}

func (r *Relay) addPeers(peers map[roster.RelayID]transport.Peer, file *config.Roster, t membership.Epoch) {
	self, _ := t.Members.Member(r.setup.Self.ID)
	for _, m := range file.Relays {
		earlier, listed := peers[m.ID]
		if listed && t.From == membership.Undecided && earlier.Key != m.PeerKey {
			continue // a file that is not in force cannot take an id from its owner
		}
		peers[m.ID] = transport.Peer{
			ID: m.ID, Region: r.distanceTo(m), Address: m.AddressFrom(r.setup.Self.Region), Key: m.PeerKey,
			// Any relay may have to reach any voter at once, and the reverse.
			Warm: earlier.Warm || m.Voter || self.Voter,
		}
	}
}

// Rosters may number their regions differently. The transport and the courier
// need only know which relays are in this one's.
const (
	nearby roster.Region = iota
	distant
)

func (r *Relay) distanceTo(m config.Member) roster.Region {
	if m.Region == r.setup.Self.Region {
		return nearby
	}
	return distant
}

func (r *Relay) regionOf(id roster.RelayID) roster.Region { return r.rosters.Load().peers[id].Region }

func (held *rosters) peerList() []transport.Peer { return slices.Collect(maps.Values(held.peers)) }

func (r *Relay) rostersChanged(terms []membership.Epoch) {
	held := r.rostersOf(terms)
	before := r.rosters.Swap(held)
	r.transport.SetPeers(held.peerList())
	if held.home.Fingerprint() != before.home.Fingerprint() {
		r.registry.SetRoster(held.home.Members())
		r.repairer.SetRoster(held.home.Members())
		r.ledger.SetRoster(held.home.Members())
	}
}

// installRoster offers the protocol the roster file that was last loaded.
func (r *Relay) installRoster() {
	file := r.rosterFile.Load().File()
	r.driver.step(membership.Installed{File: file})
}

func (r *Relay) saveRosters(records []membership.Record) {
	err := r.writeRosters(records)
	r.driver.step(membership.Saved{Synced: err == nil})
	if err != nil {
		r.log.Warn("could not save the rosters", "error", err)
	}
}

func (r *Relay) writeRosters(records []membership.Record) error {
	text, err := json.Marshal(records)
	if err = errors.Join(err, r.faults.disk()); err != nil {
		return err
	}
	if err := renameio.WriteFile(r.rostersPath(), text, 0o600, renameio.WithTempDir(r.setup.Relay.DataDir)); err != nil {
		return err
	}
	folder, err := os.Open(r.setup.Relay.DataDir)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}

func (r *Relay) rosterProgress() (progress membership.Progress) {
	r.driver.inspect(func(l *membership.Epochs, now node.Time) { progress = l.Progress(now) })
	return progress
}

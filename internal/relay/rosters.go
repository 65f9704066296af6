package relay

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/chain/beacon"
	"github.com/tollgate-relay/tollgate/internal/core/membership"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/peer/transport"
	"github.com/tollgate-relay/tollgate/internal/records/datadir"
)

// bulkShare is how much of the bulk rate one payload can count on, as several travel at once.
const bulkShare = 3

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

// openEpochs starts the protocol from the data folder and the roster that is installed.
func (r *Relay) openEpochs(chain beacon.Position) (*membership.Epochs, error) {
	dir, found, err := datadir.Open(r.setup.Relay.DataDir, datadir.SharedMemory, r.setup.Self.PeerKey[:])
	if err != nil {
		return nil, err
	}
	r.dataDir = dir
	if found.Doubt != "" && r.setup.Self.Voter {
		r.log.Warn("this voter does not trust its data folder, and recovers from its peers", "because", found.Doubt)
	}
	c := membership.Config{
		Node: node.Config{
			Self:           r.setup.Self.ID,
			SlotDuration:   r.network.SlotDuration,
			BytesPerSecond: r.setup.Relay.BulkMbit * 1_000_000 / 8 / bulkShare,
			DiskCurrent:    found.Current,
			Seed:           rand.Uint64(), //nolint:gosec // needs to differ between starts, not to be secret
		},
		Key: r.setup.Self.PeerKey, Installed: r.rosterFile.Load().File(), Read: readRosterFile,
		Saved: found.Records, Checkpoint: found.Checkpoint,
	}
	if chain.Current > 0 { // or else the chain may not have begun
		c.Node.ChainSlot = chain.Current + 1
	}
	epochs, err := membership.New(c, r.now())
	if err != nil {
		return nil, fmt.Errorf("rosters.json: %w: install the current roster and delete this file, to fetch it again from peers", err)
	}
	r.rosters.Store(r.rostersOf(epochs.List()))
	return epochs, nil
}

func readRosterFile(document []byte) (*membership.File, error) {
	file, err := config.ParseRoster("a saved roster", document)
	if err != nil {
		return nil, err
	}
	return file.File(), nil
}

func (r *Relay) rostersOf(epochs []membership.Epoch) *rosters {
	held := &rosters{all: map[roster.Fingerprint]*config.Roster{}, peers: map[roster.RelayID]transport.Peer{}}
	for _, t := range epochs {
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
		held.home = held.all[epochs[len(epochs)-1].Fingerprint]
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

// Rosters may number their regions differently. The transport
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

func (held *rosters) peerList() []transport.Peer { return slices.Collect(maps.Values(held.peers)) }

func (r *Relay) rostersChanged(epochs []membership.Epoch) {
	held := r.rostersOf(epochs)
	before := r.rosters.Swap(held)
	r.transport.SetPeers(held.peerList())
	if held.home.Fingerprint() != before.home.Fingerprint() {
		r.registry.SetRoster(held.home.Members())
		r.builders.SetRoster(held.home.Members())
		r.repairer.SetRoster(held.home.Members())
		r.ledger.SetRoster(held.home.Members())
	}
}

// installRoster offers the protocol the roster file that was last loaded.
func (r *Relay) installRoster() {
	r.builders.SetFile(r.rosterFile.Load().BuildersAt(r.setup.Self.Name))
	file := r.rosterFile.Load().File()
	r.driver.step(membership.Installed{File: file})
}

func (r *Relay) saveRosters(records []membership.Record) {
	err := r.faults.disk()
	if err == nil {
		err = r.dataDir.Save(records)
	}
	r.driver.step(membership.Saved{Synced: err == nil})
	if err != nil {
		r.log.Warn("not voting in new slots until the disk works", "error", err)
	}
}

func (r *Relay) rosterProgress() (progress membership.Progress) {
	r.driver.inspect(func(l *membership.Epochs, now node.Time) { progress = l.Progress(now) })
	return progress
}

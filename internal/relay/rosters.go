package relay

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/filewatch"
	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/beacon"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/membership"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/directory"
	"github.com/tollgate-relay/tollgate/internal/records/datadir"
)

// bulkShare is how much of the bulk rate one payload can count on, as several travel at once.
const bulkShare = 3

func (r *Relay) home() *config.Roster { return r.rosters.Load().Home }

// openEpochs starts the protocol from the data folder and the roster that is installed. The folder is intact if it is as the last run left it.
func (r *Relay) openEpochs(chain beacon.Position) (epochs *membership.Epochs, intact bool, err error) {
	dir, found, err := datadir.Open(r.setup.Relay.DataDir, r.store.Marker(), datadir.SharedMemory, r.setup.Self.PeerKey[:])
	if err != nil {
		return nil, false, err
	}
	if err := r.checkFounding(found.Voted); err != nil {
		return nil, false, errors.Join(err, dir.Close())
	}
	r.dataDir, r.tables.Doubted = dir, dir.TablesDoubted()
	if intact = found.Doubt == "" && !dir.TablesDoubted() && len(found.Records) > 0; !intact {
		if err := r.store.MarkUnchecked(); err != nil {
			r.log.Warn("a restart would cut the check of the stored bids short", "error", err)
		}
	}
	if found.Doubt != "" && r.setup.Self.Voter {
		r.log.Warn("this voter does not trust its data folder, and recovers from its peers", "because", found.Doubt)
	}
	c := membership.Config{
		Node: node.Config{
			Self:            r.setup.Self.ID,
			SlotDuration:    r.network.SlotDuration,
			Retimings:       r.network.Retimings,
			AttestationsDue: r.network.AttestationsDue,
			PayloadDue:      r.network.PayloadDue,
			ParentRootOf:    eth.ParentRootOf,
			Notices:         r.notices.board,
			TablesWhole:     r.tablesWhole,
			Covers:          r.covers,
			Lodged:          r.lodged,
			Liens:           r.liens,
			Grounds:         r.groundsOnceStarted,
			TakesStake:      r.takesStake,
			CloseAt:         r.closeAt,
			HasBuilderKey:   r.signsEnvelopes,
			BytesPerSecond:  r.setup.Relay.BulkMbit * 1_000_000 / 8 / bulkShare,
			Seed:            rand.Uint64(), //nolint:gosec // needs to differ between starts, not to be secret
		},
		Key: r.setup.Self.PeerKey, Installed: r.rosterFile.Load().File(), Read: directory.Read, Offers: r.setup.Relay.Offers(),
		Saved: found.Records, Checkpoint: found.Checkpoint, Filling: r.tables.Filling, Forgot: r.tables.Forgot,
	}
	var recorded []auction.Slot
	for _, record := range found.Records {
		recorded = append(recorded, record.Recovery.Slot)
	}
	if c.Node.Sales, c.Node.SalesLost, err = r.sales().Recall(recorded); err != nil {
		return nil, false, errors.Join(err, dir.Close())
	}
	if chain.Current > 0 { // or else the chain may not have begun
		c.Node.ChainSlot = chain.Current + 1
	}
	if found.LastNetwork != "" && found.LastNetwork != c.Installed.Network {
		c.Node.FoundBy = membership.Undecided // the folder comes straight from another network, so it has forgotten nothing of this one
	} else if by := r.rosterFile.Load().FoundBy; by != nil {
		c.Node.FoundBy = r.network.SlotAt(*by) + 2 // the next to go on sale then
	}
	if epochs, err = membership.New(c, r.now()); err != nil {
		return nil, false, fmt.Errorf("rosters.json: %w: install the current roster and delete this file, to fetch it again from peers", err)
	}
	r.tables.Withhold(epochs.MayBePutBack())
	r.tables.SetRecovering(true)
	r.rosters.Store(directory.New(r.setup.Self, epochs.List(), r.rosterFile.Load()))
	r.shareTables(epochs.List())
	r.passOnHandover(epochs)
	return epochs, intact, nil
}

func (r *Relay) rostersChanged(epochs []membership.Epoch) {
	held := directory.New(r.setup.Self, epochs, r.rosterFile.Load())
	r.transport.SetPeers(held.Peers())
	before := r.rosters.Load()
	for _, m := range before.Home.Relays {
		if !slices.ContainsFunc(held.Home.Relays, func(stays config.Member) bool { return stays.Name == m.Name }) {
			r.slots.Left(m.Name, held.HomeFrom)
		}
	}
	r.shareTables(epochs)
	r.rosters.Store(held)
	r.waiver.MembersChanged()
}

// review answers the protocol's question of how far repair and the tables have got.
func (r *Relay) review(e membership.Review) {
	r.tables.Waive(r.repairer.Waive(e.GoneFor, e.Gone))
	r.driver.step(membership.Reviewed{Repair: r.repairer.Progress(), TablesPending: r.tables.Pending() > 0})
}

// logRosters logs each step of a change.
func (r *Relay) logRosters(ctx context.Context) {
	var logged string
	for range wait.Every(ctx, filewatch.Poll) {
		if p := r.rosterProgress(); fmt.Sprint(p) != logged {
			logged = fmt.Sprint(p)
			r.log.Info("roster", "version", p.Version, "fingerprint", p.Fingerprint, "from_slot", p.From, "note", p.Note, "seats", p.Seats)
		}
	}
}

// installRoster offers the protocol the roster file that was last loaded.
func (r *Relay) installRoster() {
	r.builders.SetFile(r.rosterFile.Load().Seeds())
	file := r.rosterFile.Load().File()
	r.driver.step(membership.Installed{File: file})
}

// approve serves `tollgate roster approve` and `withdraw`, which have just written the roster file.
func (r *Relay) approve(ctx context.Context, word membership.Approved) (progress membership.Progress, err error) {
	r.reloadRoster()
	if found := r.rosterFile.Load().Fingerprint(); found != word.Roster {
		return progress, fmt.Errorf("the relay has roster %v from %s, and not %v", found, r.setup.Relay.Roster, word.Roster)
	}
	if err := r.signApproval(ctx, word); err != nil {
		return progress, err
	}
	r.driver.step(word)
	r.log.Info("an operator chooses a roster", "fingerprint", word.Roster, "for", word.For)
	for synced := false; !synced; {
		if !wait.For(ctx, 10*time.Millisecond) {
			return progress, errors.New("the disk has not stored this, so a restart may undo it: run the command again")
		}
		r.driver.inspect(func(l *membership.Epochs, _ node.Time) { synced = l.Synced() })
	}
	return r.rosterProgress(), nil
}

func (r *Relay) saveRosters(records []membership.Record) {
	r.driver.inspect(func(l *membership.Epochs, _ node.Time) { r.passOnHandover(l) })
	stop := r.diskTimer.Start()
	err := r.faults.disk()
	if err == nil {
		err = r.spreadDoubt()
	}
	if err == nil {
		r.saveKeptFrom()
		err = r.dataDir.Save(records)
	}
	stop()
	r.driver.step(membership.Saved{Synced: err == nil})
	if err != nil {
		r.log.Warn("not voting in new slots until the disk works", "error", err)
	}
}

func (r *Relay) rosterProgress() (progress membership.Progress) {
	silent := r.repairer.WaitsFor()
	r.driver.inspect(func(l *membership.Epochs, now node.Time) { progress = l.Progress(now, silent...) })
	if note := r.refoundingNote(); note != "" {
		progress.Note = note
	} else if note := r.refillNote(); note != "" && !strings.Contains(progress.Note, "tollgate recover") {
		progress.Note = strings.TrimSuffix(note+"; "+progress.Note, "; ")
	}
	return progress
}

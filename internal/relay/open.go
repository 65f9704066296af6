package relay

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/kv"
	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/beacon"
	"github.com/tollgate-relay/tollgate/internal/chain/blocksim"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/terms"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/membership"
	"github.com/tollgate-relay/tollgate/internal/core/timetable"
	"github.com/tollgate-relay/tollgate/internal/ops/backup"
	"github.com/tollgate-relay/tollgate/internal/ops/directory"
	"github.com/tollgate-relay/tollgate/internal/ops/onchain"
	"github.com/tollgate-relay/tollgate/internal/payload/repairer"
	"github.com/tollgate-relay/tollgate/internal/payload/store"
	"github.com/tollgate-relay/tollgate/internal/payload/transfer"
	"github.com/tollgate-relay/tollgate/internal/peer/rpc"
	"github.com/tollgate-relay/tollgate/internal/peer/transport"
	"github.com/tollgate-relay/tollgate/internal/records/preferences"
	"github.com/tollgate-relay/tollgate/internal/records/registry"
	"github.com/tollgate-relay/tollgate/internal/records/replicated"
	"github.com/tollgate-relay/tollgate/internal/serve"
)

// diskRetry leaves time to finish starting within 400 ms of the disk's mending.
const diskRetry = 50 * time.Millisecond

// open builds the relay's parts. The function that it returns closes those that were built.
func (r *Relay) open(ctx context.Context) (closeAll func(), err error) {
	var closers []func() error
	closeAll = func() {
		for i := len(closers) - 1; i >= 0; i-- {
			if err := closers[i](); err != nil {
				r.log.Error("close", "error", err)
			}
		}
	}
	settings, self := r.setup.Relay, r.setup.Self.ID

	if r.beacon, err = beacon.Connect(ctx, settings.BeaconNodes, r.log, r.checkStoredChain); err != nil {
		return closeAll, err
	}
	r.beacon.TrustClients(settings.TrustedClients)
	if settings.UnsafePublishing {
		r.beacon.AllowUnsafePublishing()
	}
	position, err := r.beacon.Position(ctx)
	if err != nil {
		return closeAll, err
	}
	r.phase.Store(opening)
	r.network = r.beacon.Network()
	r.beacon.Consult(r.networkTime)
	r.timetable = timetable.Timetable{SlotDuration: r.network.SlotDuration, Retimings: r.network.Retimings, Retention: settings.Retention.Duration}
	r.onChain = &onchain.Identity{Network: r.network, Policy: r.policies.In}
	r.validator = eth.NewValidator(r.network)
	if len(settings.Simulators) > 0 {
		r.simulator = blocksim.New(r.log, settings.Simulators...)
	}

	patiently := func(open func() error) error { return r.awaitDisk(ctx, position.Head, open) }
	if r.store, err = r.openStore(ctx, position.Head); err != nil {
		return closeAll, err
	}
	closers = append(closers, r.store.Close)
	foundWholeFrom := r.store.WholeFrom()

	var epochs *membership.Epochs
	var intact bool
	if err := patiently(func() (err error) { epochs, intact, err = r.openEpochs(position); return err }); err != nil {
		return closeAll, err
	}
	closers = append(closers, r.dataDir.Close)
	members := r.home().Members()
	if r.transport, err = transport.Listen(r.transportConfig(r.rosters.Load())); err != nil {
		return closeAll, err
	}
	closers = append(closers, r.transport.Close)
	r.payloads = transfer.New(r.transport, savedBids{r}, self, r.arrived, transfer.TableBytes)
	closers = append(closers, func() error { r.payloads.Close(); return nil })
	r.transport.HandleRestart(r.payloads.PeerRestarted)
	r.handleMessages()

	r.calls, r.tables.RoleOf, r.tables.InTouch = rpc.New(r.transport), r.roleOf, r.isInTouch
	askPast.Handle(r.calls, r.tellPast)
	r.openLeases()
	err = patiently(func() (err error) {
		r.registry, err = registry.New(registry.Config{
			Dir: filepath.Join(settings.DataDir, "registrations"), Self: self, Roster: members, Network: r.network,
			Peers: r.calls, Group: &r.tables, Validators: r.beacon.Validators, Now: r.networkTime, Ready: r.Ready, Writable: r.store.Writable, Logger: r.log,
		})
		return err
	})
	if err != nil {
		return closeAll, err
	}
	closers = append(closers, r.registry.Close)
	err = patiently(func() (err error) {
		r.preferences, err = preferences.Open(r.beacon.SlotNow, replicated.Config{
			Dir: filepath.Join(settings.DataDir, "preferences"), Self: self, Roster: members, Peers: r.calls, Group: &r.tables, Decides: true, Writable: r.store.Writable, Logger: r.log,
		})
		return err
	})
	if err != nil {
		return closeAll, err
	}
	closers = append(closers, r.preferences.Close)
	if err := patiently(r.openTreasury); err != nil {
		return closeAll, err
	}
	closers = append(closers, r.stakeBook.Close)
	r.auctions = terms.New(r.beacon, wishes{r}, r.log)
	r.auctions.Simulated, r.auctions.BorrowGasLimit = r.simulator != nil, r.borrowGasLimit
	r.auctions.Chosen = wishes{r}.chosen
	r.auctions.InTouch = func() bool { return gossiped{r}.Age() <= termsAge }
	askGasLimit.Handle(r.calls, r.lendGasLimit)
	r.beacon.BorrowHeader = r.borrowHeader
	askHeader.Handle(r.calls, r.lendHeader)
	closers = append(closers, r.auctions.Close)
	if err := patiently(func() error { return r.openBuilders(epochs.IsDraft()) }); err != nil {
		return closeAll, err
	}
	closers = append(closers, r.builders.Close)
	if err := patiently(func() error { return r.builders.AdoptStray(filepath.Join(settings.DataDir, "decisions")) }); err != nil {
		return closeAll, err
	}
	tellNotices.Handle(r.calls, r.toldNotices)

	r.repairer = repairer.New(repairer.Config{
		Self: self, Term: epochs.RepairTerm(),
		Network: r.transport, Store: r.store, Closed: r.lastClosedSlot, Damaged: r.diskDamaged, MayBePutBack: r.tables.Withheld, Logger: r.log,
		LinkBitsPerSecond: r.linkBits(), UntilLull: r.untilLull, Deleting: func(before auction.Slot) { r.ledger.Retire(before) },
		Archive: r.openArchive(),
	})
	if !intact {
		if err := patiently(r.repairer.Doubt); err != nil {
			return closeAll, err
		}
	}
	r.headers.Signer = serve.NewSigner(serve.SignerConfig{
		Network: r.network, Key: r.setup.Keys.SigningKey(), Builder: r.onChain.Builder, PaymentCap: r.preferences.PaymentCap,
	})
	r.driver = newDriver(epochs, r.now, r.notices.collect, r.perform, r.expose, r.transport.Gather)
	r.validation = r.newValidation()

	if err := patiently(func() error { return r.openReporting(foundWholeFrom, intact) }); err != nil {
		return closeAll, err
	}
	r.treasury.Sales = r.ledger
	r.dataDir.TablesTold()
	closers = append(closers, r.ledger.Close, r.openPublic())
	return closeAll, nil
}

func (r *Relay) openStore(ctx context.Context, head auction.Slot) (bids *store.Store, err error) {
	// A running relay of v0.6.1 may have lost its store's lock, and still has this one.
	if err := kv.CheckUnused(filepath.Join(r.setup.Relay.DataDir, "registrations")); err != nil {
		return nil, fmt.Errorf("open %s: %w", r.setup.Relay.DataDir, err)
	}
	r.archive.closed = r.closedStore()
	options := store.Options{Network: r.network.ID(), Logger: r.log, Fault: r.faults.disk}
	err = r.awaitDisk(ctx, head, func() (err error) {
		var heldBack error
		backup.Tidy(r.setup.Relay.DataDir) // its links would keep deleted packs' space
		if bids, err = store.Open(r.bidsDir(), options); kv.IsDiskFault(err) {
			options.KeepFrom, heldBack = r.keepFromAtStart(ctx, head)
		}
		return errors.Join(err, heldBack)
	})
	return bids, err
}

func (r *Relay) bidsDir() string { return filepath.Join(r.setup.Relay.DataDir, "bids") }

// checkStoredChain keeps a spare node of another chain from naming this relay's, just because it answers first.
func (r *Relay) checkStoredChain(network *eth.Network) error {
	if err := store.CheckChain(r.bidsDir(), network.ID()); err != nil {
		return fmt.Errorf("the store in %s: %w", r.bidsDir(), err)
	}
	return nil
}

// keepFromAtStart is for a disk that retention may free. The chain and the clock must both have passed a slot, and any archive must have it.
func (r *Relay) keepFromAtStart(ctx context.Context, head auction.Slot) (auction.Slot, error) {
	before := r.timetable.KeepFrom(min(head, r.network.SlotAt(r.wallClock())))
	if r.setup.Shelf == nil {
		return before, nil
	}
	return r.archive.closed.Secured(ctx, before)
}

// awaitDisk opens a part of the data folder, and waits out a disk that is full or failing, as a running relay would.
func (r *Relay) awaitDisk(ctx context.Context, head auction.Slot, open func() error) error {
	defer r.phase.Store(opening)
	for {
		err := open()
		if !kv.IsDiskFault(err) {
			return err
		}
		if r.store != nil {
			before, heldBack := r.keepFromAtStart(ctx, head)
			err = errors.Join(err, heldBack, r.store.Abandon(before))
		}
		r.phase.Store(auction.Refuse(auction.Unavailable, "waiting for the disk to take writes"))
		r.log.Error("the disk takes no writes", "error", err)
		if !wait.For(ctx, diskRetry) {
			return ctx.Err()
		}
	}
}

func (r *Relay) transportConfig(held *directory.Directory) transport.Config {
	// Relays that follow different chains must not take each other's word.
	identity := fmt.Sprintf("%s %d %s", r.setup.Roster.Network(), r.network.GenesisTime.Unix(), r.network.GenesisValidatorsRoot)
	return transport.Config{
		Self:              r.setup.Self.ID,
		Region:            directory.Nearby,
		PrivateKey:        r.setup.Keys.Peer,
		Listen:            r.setup.Relay.PeerListen,
		Network:           sha256.Sum256([]byte(identity)),
		Versions:          r.setup.Relay.Offers(),
		Peers:             held.Peers(),
		BulkBitsPerSecond: int64(r.setup.Relay.BulkMbit) * 1_000_000,
		Logger:            r.log,
	}
}

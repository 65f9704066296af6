// Package relay is the relay process. It drives the protocol in package node with
// a real clock, network, disk and beacon node, and holds no rule of its own.
package relay

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tollgate-relay/tollgate/internal/api"
	"github.com/tollgate-relay/tollgate/internal/beacon"
	"github.com/tollgate-relay/tollgate/internal/blocksim"
	"github.com/tollgate-relay/tollgate/internal/config"
	"github.com/tollgate-relay/tollgate/internal/courier"
	"github.com/tollgate-relay/tollgate/internal/eth"
	"github.com/tollgate-relay/tollgate/internal/ledger"
	"github.com/tollgate-relay/tollgate/internal/live"
	"github.com/tollgate-relay/tollgate/internal/logging"
	"github.com/tollgate-relay/tollgate/internal/metrics"
	"github.com/tollgate-relay/tollgate/internal/protocol/auction"
	"github.com/tollgate-relay/tollgate/internal/protocol/node"
	"github.com/tollgate-relay/tollgate/internal/protocol/succession"
	"github.com/tollgate-relay/tollgate/internal/registry"
	"github.com/tollgate-relay/tollgate/internal/repairer"
	"github.com/tollgate-relay/tollgate/internal/store"
	"github.com/tollgate-relay/tollgate/internal/transport"
	"github.com/tollgate-relay/tollgate/internal/transport/rpc"
)

// Relay is one running relay.
type Relay struct {
	setup   *config.Setup
	log     *slog.Logger
	network *eth.Network
	// builders is the roster whose lists of builders are in force.
	builders atomic.Pointer[config.Roster]
	rosters  atomic.Pointer[rosters]
	// rosterProblem says why the roster file was not reloaded, if it was not.
	rosterProblem atomic.Pointer[string]
	certificate   atomic.Pointer[tls.Certificate]
	faults        faults
	metrics       *metrics.Metrics
	// phase is why the relay is unready while it starts or stops, and nil in between.
	phase atomic.Pointer[auction.Refusal]
	// started is set once the parts below are built.
	started atomic.Bool

	beacon    *beacon.Client
	simulator *blocksim.Simulator
	validator *eth.Validator
	store     *store.Store
	transport *transport.Transport
	courier   *courier.Courier
	registry  *registry.Registry
	repairer  *repairer.Repairer
	calls     *rpc.Endpoint
	ledger    *ledger.Ledger
	page      *live.Page
	public    *api.API

	driver   *driver
	auctions auctions
	watchers watchers
	burst    burstDetector
	board    live.Board
}

// Run runs a relay until ctx ends.
func Run(ctx context.Context, setup *config.Setup, log *slog.Logger) error {
	settings := setup.Relay
	r := &Relay{setup: setup, log: slog.New(logging.LimitRepeats(log.Handler()))}
	r.metrics = metrics.New(r.status)
	r.builders.Store(setup.Roster)
	r.phase.Store(noBeaconYet)
	if err := r.loadCertificate(); err != nil {
		return err
	}

	// An operator can reach the relay from before it starts until after it stops.
	attended, leave := context.WithCancel(context.WithoutCancel(ctx))
	group, failed := errgroup.WithContext(ctx)
	group.Go(func() error { defer leave(); return r.run(failed) })
	group.Go(func() error { return r.serveAdmin(attended) })
	group.Go(func() error { watchFiles(attended, r.reloadRoster, settings.Roster); return nil })
	group.Go(func() error { watchFiles(attended, r.reloadCertificate, settings.TLSCert, settings.TLSKey); return nil })
	return group.Wait()
}

func (r *Relay) run(ctx context.Context) error {
	closeAll, err := r.open(ctx)
	defer closeAll()
	if errors.Is(err, context.Canceled) {
		return nil
	} else if err != nil {
		return err
	}
	r.started.Store(true)
	r.installRoster() // in case the file changed during the start
	r.phase.Store(nil)
	settings := r.setup.Relay
	r.log.Info("relay started", "name", settings.Name, "listen", settings.Listen, "admin", settings.AdminListen, "voter", r.setup.Self.Voter)

	// Peers and the disk must outlast the requests that are still being answered.
	background, stopBackground := context.WithCancel(context.WithoutCancel(ctx))
	group, failed := errgroup.WithContext(ctx)
	group.Go(func() error { defer stopBackground(); return r.servePublic(failed) })
	group.Go(func() error { return r.transport.Run(background) })
	group.Go(func() error { return r.registry.Run(background) })
	group.Go(func() error { return r.repairer.Run(background) })
	group.Go(func() error { r.driver.run(background, r.transport.Gather); return nil })
	group.Go(func() error { r.beacon.Follow(background, r.observe); return nil })
	group.Go(func() error { r.tendDisk(background); return nil })
	group.Go(func() error { r.ledger.Run(background); return nil })
	group.Go(func() error { r.logSlots(background); return nil })
	group.Go(func() error { r.logRosterProgress(background); return nil })
	return group.Wait()
}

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

	if r.beacon, err = beacon.Connect(ctx, settings.BeaconNodes, r.log); err != nil {
		return closeAll, err
	}
	r.phase.Store(opening)
	r.network = r.beacon.Network()
	r.validator = eth.NewValidator(r.network)
	if !settings.LazyKZG {
		go eth.LoadKZG()
	}
	if settings.Simulator != "" {
		r.simulator = blocksim.New(settings.Simulator)
	}

	chain := sha256.Sum256(fmt.Appendf(nil, "%d %s", r.network.GenesisTime.Unix(), r.network.GenesisValidatorsRoot))
	if r.store, err = store.Open(filepath.Join(settings.DataDir, "bids"), store.Options{Network: chain, Logger: r.log, Fault: r.faults.disk}); err != nil {
		return closeAll, err
	}
	closers = append(closers, r.store.Close)

	line, err := r.openLine()
	if err != nil {
		return closeAll, err
	}
	members := r.home().Members()
	if r.transport, err = transport.Listen(r.transportConfig(r.rosters.Load())); err != nil {
		return closeAll, err
	}
	r.courier = courier.New(r.transport, r.store, r.regionOf, self, r.arrived)
	closers = append(closers, func() error { r.courier.Close(); return nil })
	r.transport.HandleRestart(r.courier.PeerRestarted)
	r.transport.Handle(transport.Protocol, r.receive)

	r.calls = rpc.New(r.transport)
	r.shareBlobChecks(r.calls)
	r.registry, err = registry.New(registry.Config{
		Dir: filepath.Join(settings.DataDir, "registrations"), Self: self, Roster: members, Network: r.network,
		Peers: r.calls, Validators: r.beacon.Validators, Writable: r.store.Writable, Logger: r.log,
	})
	if err != nil {
		return closeAll, err
	}
	closers = append(closers, r.registry.Close)

	r.repairer = repairer.New(repairer.Config{
		Self: self, Roster: members, Network: r.transport, Store: r.store, Closed: r.lastClosedSlot, Logger: r.log,
	})
	r.driver = newDriver(line, r.now, r.perform)

	if err := r.openReporting(); err != nil {
		return closeAll, err
	}
	r.public = api.New(measured{r}, api.Options{Logger: r.log, Ledger: r.ledger})
	closers = append(closers, r.ledger.Close, func() error { r.public.Close(); return nil })
	return closeAll, nil
}

func (r *Relay) transportConfig(held *rosters) transport.Config {
	// Relays that follow different chains must not take each other's word.
	identity := fmt.Sprintf("%s %d %s", r.setup.Roster.Name, r.network.GenesisTime.Unix(), r.network.GenesisValidatorsRoot)
	return transport.Config{
		Self:              r.setup.Self.ID,
		Region:            nearby,
		PrivateKey:        r.setup.Keys.Peer,
		Listen:            r.setup.Relay.PeerListen,
		Network:           sha256.Sum256([]byte(identity)),
		Peers:             held.peerList(),
		BulkBitsPerSecond: int64(r.setup.Relay.BulkMbit) * 1_000_000,
		Logger:            r.log,
	}
}

func (r *Relay) wallClock() time.Time { return time.Now().Add(r.faults.clockOffset()) }

func (r *Relay) now() node.Time {
	return node.Time{Mono: sinceBoot(), Wall: r.wallClock().Sub(r.network.GenesisTime)}
}

func (r *Relay) observe(view auction.FeedView) {
	r.board.Observe(view, r.wallClock())
	r.driver.step(func(l *succession.Line, now node.Time) []node.Effect { return l.Observe(now, view) })
}

// lastClosedSlot returns the last slot for which no more bids or blocks are taken.
func (r *Relay) lastClosedSlot() auction.Slot {
	return r.network.SlotAt(r.wallClock().Add(-r.network.SlotDuration / 3))
}

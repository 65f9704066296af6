// Package relay is the relay process. It wires the parts together, and drives the
// protocol in package core/membership with a real clock, network, disk and beacon node.
// Rules belong in those parts, where a unit test or the simulator reaches them.
//
// Builders come in through bids.go, proposers through headers.go and proposers.go, and
// other relays through peers.go. driver.go gives their events to the protocol, and
// effects.go carries out what it asks for. open.go builds the parts, and admin.go and
// status.go serve operators. docs/dev/architecture.md follows a bid through all of them.
package relay

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tollgate-relay/tollgate/internal/base/heap"
	"github.com/tollgate-relay/tollgate/internal/chain/beacon"
	"github.com/tollgate-relay/tollgate/internal/chain/blocksim"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/terms"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/core/notices"
	"github.com/tollgate-relay/tollgate/internal/core/timetable"
	"github.com/tollgate-relay/tollgate/internal/ingest"
	"github.com/tollgate-relay/tollgate/internal/ingest/validation"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/directory"
	"github.com/tollgate-relay/tollgate/internal/ops/logging"
	"github.com/tollgate-relay/tollgate/internal/ops/metrics"
	"github.com/tollgate-relay/tollgate/internal/ops/onchain"
	"github.com/tollgate-relay/tollgate/internal/ops/policy"
	"github.com/tollgate-relay/tollgate/internal/payload/repairer"
	"github.com/tollgate-relay/tollgate/internal/payload/store"
	"github.com/tollgate-relay/tollgate/internal/payload/transfer"
	"github.com/tollgate-relay/tollgate/internal/peer/abridge"
	"github.com/tollgate-relay/tollgate/internal/peer/rpc"
	"github.com/tollgate-relay/tollgate/internal/peer/transport"
	"github.com/tollgate-relay/tollgate/internal/records/builders"
	"github.com/tollgate-relay/tollgate/internal/records/datadir"
	"github.com/tollgate-relay/tollgate/internal/records/preferences"
	"github.com/tollgate-relay/tollgate/internal/records/registry"
	"github.com/tollgate-relay/tollgate/internal/records/replicated"
	"github.com/tollgate-relay/tollgate/internal/records/stakebook"
	"github.com/tollgate-relay/tollgate/internal/serve"
	"github.com/tollgate-relay/tollgate/internal/web"
)

// Relay is one running relay.
type Relay struct {
	setup   *config.Setup
	log     *slog.Logger
	network *eth.Network
	// rosterFile is the one last loaded. Its relays are in force only once they are among rosters.
	rosterFile atomic.Pointer[config.Roster]
	// policies has the settings that decide money, which no part may read from rosterFile.
	policies  policy.Keeper
	adopter   *policy.Adopter
	waiver    *policy.Waiver
	reloading sync.Mutex
	rosters   atomic.Pointer[directory.Directory]
	// outvotedFrom is the first slot for which a quorum has other rules than this relay's beacon nodes, or nil.
	outvotedFrom atomic.Pointer[auction.Slot]
	// rosterProblem says why the roster file was not reloaded, if it was not.
	rosterProblem atomic.Pointer[string]
	certificate   atomic.Pointer[tls.Certificate]
	faults        faults
	metrics       *metrics.Metrics
	// phase is why the relay is unready while it starts or stops, and nil in between.
	phase atomic.Pointer[auction.Refusal]
	// started is set once the parts below are built.
	started atomic.Bool
	// lossesTold is how many of the store's losses the node has heard of.
	lossesTold atomic.Uint64
	// putBack is set from when a peer shows that the data folder is an old one, until all its parts know.
	putBack    atomic.Bool
	refounding refounding

	beacon      *beacon.Client
	simulator   *blocksim.Simulator
	simulations *blocksim.Queue
	validator   *eth.Validator
	store       *store.Store
	dataDir     *datadir.Dir
	transport   *transport.Transport
	messages    *abridge.Link
	payloads    *transfer.Endpoint
	validation  *validation.Pipeline
	tables      replicated.Group
	scrubber    *replicated.Scrubber
	registry    *registry.Registry
	preferences *preferences.Table
	stakeBook   *stakebook.Table
	builders    *builders.List
	repairer    *repairer.Repairer
	archive     archived
	calls       *rpc.Endpoint
	public      *web.Mux
	ingest      *ingest.API
	proposers   *serve.API

	notices  noticeBoard
	driver   *driver
	auctions *terms.Auctions
	headers  servedHeaders
	suspects suspects
	// capClosed is the last turn whose payment cap this relay has closed.
	capClosed atomic.Pointer[ingest.Duty]
	payments  atomic.Pointer[payments]
	prepared  prepared
	onChain   *onchain.Identity
	keyFolder keyFolder
	pqCheck   onchain.PQCheck
	leases    *onchain.Leases
	treasury  *onchain.Treasury
	// arrivals are when the bids that entered here came, until they are visible. It is used under the driver's lock.
	arrivals  map[auction.Ref]time.Time
	burst     timetable.Burst
	timetable timetable.Timetable

	stakedHeaders stakedHeaders
	reporting
}

// ErrRestart ends a run that must start again, with its files read afresh.
var ErrRestart = errors.New("the roster file was corrected before this relay had served")

// Run runs a relay until ctx ends.
func Run(ctx context.Context, setup *config.Setup, version string, log *slog.Logger) error {
	settings := setup.Relay
	r := &Relay{setup: setup, arrivals: map[auction.Ref]time.Time{}, log: slog.New(logging.LimitRepeats(log.Handler()))}
	r.version = version
	r.notices.board, r.tables.Gossip = notices.NewBoard(rand.Uint32()), gossiped{r} //nolint:gosec // needs to differ between starts, not to be secret
	r.expose(nil)
	r.metrics = metrics.New(r.status)
	r.rosterFile.Store(setup.Roster)
	r.policies.Rosters = r.rosters.Load
	r.policies.SetFile(setup.Roster)
	r.phase.Store(noBeaconYet)
	if err := r.loadCertificate(); err != nil {
		return err
	}
	if settings.FaultInjection {
		if err := r.faults.resume(); err != nil {
			return err
		}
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
	r.scrubber = &replicated.Scrubber{Group: &r.tables, AwaitLull: r.awaitLull, Unchecked: r.store.Unchecked(), Logger: r.log}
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
	group.Go(func() error { return r.awaitCorrection(failed) })
	group.Go(func() error { return r.hearFollowers(failed) })
	for _, loop := range r.loops() {
		group.Go(func() error { loop(background); return nil })
	}
	return group.Wait()
}

// loops are the parts that run in the background until their context ends, and cannot fail.
func (r *Relay) loops() []func(context.Context) {
	return []func(context.Context){
		r.beacon.FollowVotes, r.shareDuties, r.compareSchedules, r.tendDisk, r.repairer.Run, r.monitor.Run, r.watchForHangs, r.linkTimer.Run, r.logRosters, r.awaitVerdict, r.recallSales,
		r.registry.Run, r.preferences.Run, r.stakeBook.Run, r.adopter.Run, r.waiver.Run, r.builders.Run, r.ledger.Run, r.scrubber.Run, r.storyKeeper.Run, r.gossipBids, r.judgePayments, r.fixTermsAhead,
		func(ctx context.Context) { r.driver.run(ctx, r.beacon.CatchUp) },
		func(ctx context.Context) { r.beacon.Follow(ctx, r.observe) },
		func(ctx context.Context) {
			r.beacon.FollowPreferences(ctx, r.preferences.SetWishes)
		},
		func(ctx context.Context) { r.beacon.GuardStake(ctx, r.onChain.CheckHeldBid) },
		func(ctx context.Context) {
			r.beacon.KeepEvidence(ctx, filepath.Join(r.setup.Relay.DataDir, "evidence"))
		},
		func(ctx context.Context) { heap.Warm(ctx, r.awaitLull) },
		r.keepBooks, r.watchBuilderKeys, r.watchPQKey, r.leases.Run, r.prepareLeaves,
		func(ctx context.Context) { r.rules.Run(ctx, r.log) },
		func(ctx context.Context) { r.onChain.Watch(ctx, r.treasury.OrPeers(r.beacon.Builder), r.log) },
		func(ctx context.Context) { r.treasury.Remember(ctx, r.beacon.Builder) },
		func(ctx context.Context) { r.simulators.Run(ctx, r.network) },
	}
}

func (r *Relay) wallClock() time.Time { return time.Now().Add(r.faults.clockOffset()) }

func (r *Relay) now() node.Time {
	return node.Time{Mono: sinceBoot(), Wall: r.wallClock().Sub(r.network.GenesisTime)}
}

func (r *Relay) observe(view auction.FeedView) {
	r.slots.Observe(view)
	r.driver.step(node.Observed{View: view})
}

func (r *Relay) lastClosedSlot() auction.Slot { return r.timetable.LastClosed(r.now().Wall) }

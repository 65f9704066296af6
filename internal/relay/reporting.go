package relay

import (
	"context"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/blocksim"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/repair"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/live"
	"github.com/tollgate-relay/tollgate/internal/ops/monitor"
	"github.com/tollgate-relay/tollgate/internal/ops/rules"
	"github.com/tollgate-relay/tollgate/internal/ops/slots"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
	"github.com/tollgate-relay/tollgate/internal/ops/survey"
	"github.com/tollgate-relay/tollgate/internal/ops/verdicts"
	"github.com/tollgate-relay/tollgate/internal/records/ledger"
)

// reporting is the parts that tell of auctions and take no part in them.
type reporting struct {
	version     string
	ledger      *ledger.Ledger
	slots       *slots.Recorder
	stories     *slots.Teller
	storyKeeper *slots.Keeper
	verdicts    *verdicts.Book
	verdictDesk *verdicts.Desk
	simulators  *blocksim.Watcher
	rollCall    *monitor.RollCall
	rules       *rules.Pool
	linkTimer   *monitor.LinkTimer
	diskTimer   monitor.DiskTimer
	monitor     *monitor.Monitor
	watchdog    monitor.Watchdog
	coop        *survey.Survey[struct{}, status.Brief]
	page        *live.Page
	// clockAhead is the protocol's last estimate, for those that must not wait for its lock.
	clockAhead atomic.Int64
}

func (r *Relay) openReporting(foundWholeFrom auction.Slot, intact bool) (err error) {
	self, installed := r.setup.Self.ID, r.rosterFile.Load()
	r.ledger, err = ledger.Open(ledger.Config{
		Dir: filepath.Join(r.setup.Relay.DataDir, "ledger"), Self: r.setup.Self.ID, Name: r.setup.Self.Name, Roster: r.home().Members(),
		Peers: r.calls, Group: &r.tables, Store: r.store, Closed: r.lastClosedSlot, SettledBelow: r.settledBelow, FoundWholeFrom: foundWholeFrom,
		Repaired: func() bool { return r.repairer.Progress().Whole }, AwaitLull: r.awaitLull, Logger: r.log,
		TraceSlots: func() auction.Slot { return r.timetable.SlotsBeyond(r.setup.Relay.TraceRetention.Duration) }, KeepFrom: r.timetable.KeepFrom,
		Refilling: func() bool { return r.store.WholeFrom() == repair.Refilling || r.store.Unchecked() },
		Copied:    !intact && !r.dataDir.HasMovedTo(installed.Network()), LastOnSale: r.dataDir.LastOnSale(), FirstUnsold: r.firstUnsold, Gone: r.goneVoters,
		MayBeFounding: installed.FoundBy != nil && !installed.FoundedAgain && r.wallClock().Before(*installed.FoundBy),
	})
	if err != nil {
		return err
	}
	r.simulators = blocksim.NewWatcher(r.setup.Relay.Simulators)
	r.slots = slots.NewRecorder(r.network, r.networkTime)
	r.storyKeeper = &slots.Keeper{Recorder: r.slots, Dir: filepath.Join(r.setup.Relay.DataDir, "slots"), AwaitLull: r.awaitLull, Logger: r.log}
	r.storyKeeper.Load()
	relays := func() []config.Member { return r.home().Relays }
	r.openVerdicts()
	r.linkTimer = &monitor.LinkTimer{Region: r.setup.Self.Region, Relays: relays, Probe: r.probeLinks, Tallies: r.transport.Tallies, AwaitLull: r.awaitLull}
	r.rules = rules.New(r.beacon, r.calls, self, r.home)
	r.rollCall = monitor.NewRollCall(r.calls, self, relays)
	r.stories = slots.NewTeller(r.slots, r.ledger, r.calls, self, relays, r.builderName)
	r.monitor = monitor.New(monitor.Config{
		Status: r.status, Recorder: r.slots, Teller: r.stories, PayloadIn: r.beacon.PayloadIn,
		RollCall: r.rollCall, Disk: &r.diskTimer, Metrics: r.metrics, BuilderName: r.builderName, Logger: r.log,
	})
	r.coop = survey.New(r.calls, self, "status/1/brief", func(context.Context, struct{}) status.Brief { return r.status().Brief() })
	r.page = live.New(live.Config{
		Self: self, Network: r.network, Peers: r.calls, Slots: r.slots, Ledger: r.ledger, Tell: r.stories.Tell,
		Roster: r.home, BuilderName: r.builderName, Now: r.networkTime, Status: r.status, Winner: r.winner,
	})
	status.AnswerProbes(r.calls, r.wallClock)
	return nil
}

func (r *Relay) probeLinks(ctx context.Context, relays []config.Member) []status.Link {
	return status.Probe(ctx, r.transport, r.calls, r.wallClock, r.setup.Self.ID, relays)
}

// networkTime is the time as most voters have it.
func (r *Relay) networkTime() time.Time {
	if snapshot := r.headers.snapshot.Load(); snapshot != nil {
		return r.network.GenesisTime.Add(snapshot.NetworkTime(sinceBoot()))
	}
	return r.wallClock().Add(-time.Duration(r.clockAhead.Load()))
}

// builderName is empty for a builder that is not listed.
func (r *Relay) builderName(key auction.PublicKey) string {
	standing := r.builders.Standing(key)
	if standing.Listed && standing.Name == "" {
		return key.String()[:12]
	}
	return standing.Name
}

func (r *Relay) untilLull() time.Duration { return r.timetable.UntilLull(r.now().Wall) }

func (r *Relay) awaitLull(ctx context.Context) {
	if left := r.untilLull(); left > 0 {
		wait.For(ctx, left)
	}
}

func (r *Relay) watchForHangs(ctx context.Context) { r.watchdog.Run(ctx, func() { r.status() }) }

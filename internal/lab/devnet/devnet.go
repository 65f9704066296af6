// Package devnet runs a whole network on one machine: each relay as a process
// of its own behind shaped links, with a scripted chain, clients and faults.
package devnet

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/chain"
	"github.com/tollgate-relay/tollgate/internal/lab/engine"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
	"github.com/tollgate-relay/tollgate/internal/lab/load"
	"github.com/tollgate-relay/tollgate/internal/lab/scenario"
	"github.com/tollgate-relay/tollgate/internal/lab/shaper"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/records/datadir"
)

// readyLimit is how long after genesis the relays have to become ready.
const readyLimit = time.Minute

// With over crowdPerCore relays to a core, an equal share of the cores is less than their links need.
const crowdPerCore = 2

// Options describe a devnet.
type Options struct {
	// BeginsIn, if set, is the slot in which the script begins, and BeginsAt that slot's start.
	BeginsIn auction.Slot
	BeginsAt time.Time
	// Genesis is for such a script that is not on mainnet.
	Genesis  time.Time
	Scenario *scenario.Scenario
	Seed     uint64
	// Binary is the tollgate executable that runs the relays.
	Binary string
	// NextBinary is the one that they change over to, unless that is this program.
	NextBinary string
	// Dir is an empty folder for the relays' files.
	Dir string
	// Beacon is an outside beacon node, to use in place of the scripted chain.
	Beacon    string
	Simulator string
	// Builders may bid, as well as the load's own.
	Builders []config.PublicKey
	// BuilderKey, if set, replaces the test key of the on-chain builder. With Undeposited, the chain
	// waits for its deposit, and no relay is ready until then.
	BuilderKey  *eth.SecretKey
	Undeposited bool
	// Unready has Start return as soon as the relays run, for a test that must do more before they can serve.
	Unready  bool
	Recorder *history.Recorder
	// Out takes progress messages, from any goroutine.
	Out io.Writer
}

// Devnet is a network of relays on loopback.
type Devnet struct {
	Options
	// Roster is the network's roster.
	Roster *config.Roster
	// Plan is the scripted chain, once started. It stays nil with an outside beacon node.
	Plan *chain.Plan

	relays     group
	feeds      []*feed  // by region
	simulators []string // likewise, if the devnet runs them
	shaper     *shaper.Shaper
	chain      load.Chain
	network    *eth.Network
	simulated  atomic.Pointer[eth.Network] // the same, for the mock simulator, which starts before the chain
	// engine is nil unless the scenario has real blocks.
	engine *engine.Engine
	// upgrading keeps one change of release from overtaking another.
	upgrading sync.Mutex
	// changedOver have left an earlier release, and parted ends the record of their parting from the rest.
	changedOver group
	parted      Heal
	faultIDs    atomic.Int64
	// first is the first slot for the load, once started.
	first auction.Slot

	// alive ends when the devnet closes, or with the cause of its failure.
	alive    context.Context
	fail     context.CancelCauseFunc
	services sync.WaitGroup
}

// Relay is one of a devnet's relays.
type Relay struct {
	scenario.Relay
	// URL is for builders and proposers.
	URL string

	ports   *portBlock
	admin   *Admin
	process *process
}

// AdminURL returns the address of the relay's status, metrics and profiles.
func (r *Relay) AdminURL() string { return r.admin.url }

// Pid returns the process ID of a relay that is running.
func (r *Relay) Pid() int {
	r.process.mu.Lock()
	defer r.process.mu.Unlock()
	return r.process.current.Pid
}

// New takes ports and writes the relays' files, but starts nothing. The devnet
// lives until ctx ends or it is closed, and must be closed either way.
func New(ctx context.Context, options Options) (*Devnet, error) {
	d := &Devnet{Options: options}
	d.BuilderKey = cmp.Or(d.BuilderKey, ethtest.OnChainBuilder().Key)
	d.alive, d.fail = context.WithCancelCause(ctx)
	for _, step := range []func() error{d.placeRelays, d.openLinks, d.openFeeds, d.openEngine, d.openSimulators, d.writeFiles} {
		if err := step(); err != nil {
			return nil, errors.Join(err, d.Close())
		}
	}
	return d, nil
}

// Relays lists the relays in the scenario's order.
func (d *Devnet) Relays() []*Relay { return d.relays }

// relayEnv is what the relays need in their environment.
func relayEnv(s *scenario.Scenario) []string {
	return []string{"GOMAXPROCS=" + strconv.Itoa(s.Relay.Cores), "MALLOC_ARENA_MAX=1"}
}

func (d *Devnet) placeRelays() error {
	env, crowded := relayEnv(d.Scenario), len(d.Scenario.Network.Relays()) > crowdPerCore*runtime.NumCPU()
	for _, relay := range d.Scenario.Network.Relays() {
		ports, err := reservePorts()
		if err != nil {
			return err
		}
		admin := NewAdmin(relay.Name, ports.admin)
		d.relays = append(d.relays, &Relay{
			Relay:   relay,
			ports:   ports,
			admin:   admin,
			process: &process{binary: d.Binary, dir: filepath.Join(d.Dir, relay.Name), env: env, faults: admin.faultsEnv, crowded: crowded, cores: d.Scenario.Relay.SharedCores, crashed: d.fail},
		})
	}
	return nil
}

func (d *Devnet) openLinks() (err error) {
	ends := each(d.relays, func(r *Relay) shaper.Relay {
		return shaper.Relay{ID: r.ID, Region: r.Region, Address: r.ports.public}
	})
	network := &d.Scenario.Network
	d.shaper, err = shaper.Listen(shaper.Config{Relays: ends, Link: network.Link, InterfaceBitsPerSecond: network.InterfaceMbit * 1e6, Seed: d.Seed})
	if err != nil {
		return err
	}
	d.serve(d.shaper.Run)
	for _, r := range d.relays {
		r.URL = "http://" + d.shaper.ClientAddress(r.ID)
	}
	return nil
}

func (d *Devnet) writeFiles() (err error) {
	sites := each(d.relays, func(r *Relay) site {
		s := newSite(d.Scenario, r.Relay, d.Dir)
		s.address = d.shaper.Address(r.ID)
		if !d.Scenario.SplitsRegions() && d.Scenario.Network.InterfaceMbit == 0 {
			s.localAddress = r.ports.public // the shaper would pass these packets on untouched
		}
		s.settings.Listen, s.settings.PeerListen, s.settings.AdminListen = r.ports.public, r.ports.public, r.ports.admin
		s.settings.BeaconNodes = []string{d.BeaconURL(r.Region)}
		s.settings.Simulator = d.simulatorIn(r.Region)
		return s
	})
	if d.Roster, err = writeNetwork(d.Dir, d.Scenario, sites, &d.Options); err != nil {
		return err
	}
	return d.suitRoster()
}

// suitRoster asks the relays' program what it makes of the roster. One that knows no formats is refused, and
// one that has no caps on builders is spared the key that lifts them. Any other flaw shows as the relays start.
func (d *Devnet) suitRoster() error {
	path := filepath.Join(d.Dir, rosterFile)
	said, err := exec.CommandContext(d.alive, d.Binary, "roster", "validate", path).CombinedOutput()
	if bytes.Contains(said, []byte(`unknown key "format"`)) {
		return fmt.Errorf("%s is v0.6.1 or older, and cannot read this release's roster: run it with --scenario change-over, or under its own devnet", d.Binary)
	} else if err == nil || !d.Scenario.Traffic.Replays() {
		return nil
	}
	for i := range d.Roster.Builders {
		d.Roster.Builders[i].MaxBid = nil
	}
	text, err := d.Roster.Marshal()
	if err != nil {
		return err
	}
	return os.WriteFile(path, text, 0o600)
}

// serve runs something for as long as the devnet lives.
func (d *Devnet) serve(service func(context.Context) error) {
	d.services.Go(func() {
		if err := service(d.alive); err != nil {
			d.fail(err)
		}
	})
}

// Start starts the chain and the relays, and returns when all are ready.
func (d *Devnet) Start() error {
	began := history.Now()
	if err := d.startChain(cmp.Or(d.BeginsAt, time.Now().Add(d.startupTime()))); err != nil {
		return d.explain(err)
	}
	if err := d.relays.start(); err != nil || d.Undeposited || d.Unready {
		return err
	}
	ctx, cancel := context.WithTimeout(d.alive, d.startupTime()+readyLimit)
	defer cancel()
	if err := d.awaitRelays(ctx); err != nil {
		return d.explain(fmt.Errorf("the network did not become ready: %w", err))
	}
	d.recordRun(began)
	return nil
}

// startupTime is long enough for the relays to be ready before slot 1's auction opens.
func (d *Devnet) startupTime() time.Duration {
	// The relays that are already up slow the rest, however many cores there are.
	const crowdingPerRelay = 25 * time.Millisecond
	cpuPerRelay := 500 * time.Millisecond
	if d.Scenario.HasBlobs() {
		cpuPerRelay += 1700 * time.Millisecond // to load the KZG set-up
	}
	cores := min(runtime.GOMAXPROCS(0), len(d.relays))
	perRelay := cpuPerRelay/time.Duration(cores) + crowdingPerRelay
	return 3*time.Second + perRelay*time.Duration(len(d.relays))
}

// firstScripted is the first slot that can be sold. On a chain with a past, new voters sit out the slot that is on sale as they start.
func (d *Devnet) firstScripted() auction.Slot {
	if d.BeginsIn == 0 {
		return 1
	}
	return d.BeginsIn + 2
}

func (d *Devnet) recordRun(began history.Time) {
	d.first = d.firstScripted()
	if d.Plan == nil {
		d.first = d.network.SlotAt(time.Now().Add(d.startupTime()+prepareTime)) + 2
	}
	run := d.Scenario.Describe(d.Seed, d.network, d.first)
	run.OutsideChain, run.Hardware.OneMachine = d.Plan == nil, true
	d.Recorder.Record(run)
	if now := history.Now(); now > history.At(d.network.SlotStart(d.BeginsIn)) {
		d.Recorder.Record(history.Fault{
			ID: int(d.faultIDs.Add(1)), Kind: history.Kill, Relays: d.relays.names(), Start: began, End: now,
			Detail: "started after genesis",
		})
	}
}

// explain replaces an error with its cause, if the devnet failed or was interrupted.
func (d *Devnet) explain(err error) error { return cmp.Or(context.Cause(d.alive), err) }

// Close ends the relays and frees their ports. It leaves their files, and
// reports a failure of the devnet, such as a relay that crashed.
func (d *Devnet) Close() error {
	_ = d.relays.together(func(r *Relay) error {
		r.process.stop(syscall.SIGKILL)
		return r.ports.lock.Close()
	})
	if d.Roster != nil {
		for i, r := range d.relays {
			datadir.Forget(r.process.dataPath(), d.Roster.Relays[i].PeerKey[:])
		}
	}
	d.fail(nil)
	d.services.Wait()
	if d.engine != nil {
		d.engine.Close()
	}
	for _, f := range d.feeds {
		_ = f.listener.Close() // already closed, if it was served
	}
	if err := context.Cause(d.alive); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

// RemoveData deletes the relays' saved bids, and keeps their logs and settings.
func (d *Devnet) RemoveData() error {
	return d.relays.together(func(r *Relay) error { return os.RemoveAll(r.process.dataPath()) })
}

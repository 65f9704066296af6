// Package registry keeps the validators' registrations: on this relay's disk,
// and in step with every other relay's.
//
// Each validator's entry is a register that keeps the newest signed message, so
// copies merge in any order. New entries are pushed to all relays, and each
// relay keeps comparing digests with a voter to fetch whatever it has missed.
package registry

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/tollgate-relay/tollgate/internal/base/cores"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/peer/rpc"
	"github.com/tollgate-relay/tollgate/internal/peer/transport"
)

// Config is what a Registry needs.
type Config struct {
	// Dir is a directory of the registry's own.
	Dir     string
	Self    roster.RelayID
	Roster  *roster.Roster
	Network *eth.Network
	Peers   rpc.Peers
	// Validators reports which keys are active or pending validators, as
	// (*beacon.Client).Validators does.
	Validators func(ctx context.Context, keys []auction.PublicKey) ([]bool, error)
	// Writable, if set, stops all writes while it returns false.
	Writable func() bool
	Logger   *slog.Logger
}

// Registry is one relay's copy of the registrations. It is safe for concurrent use.
type Registry struct {
	config  Config
	members atomic.Pointer[roster.Roster]
	table   *table
	durable *durableSet

	admitted  *semaphore.Weighted // entries being checked or replicated
	verifiers *verifiers
	calls     *semaphore.Weighted
	// Each step of a record's way out is done in batches.
	replicating, leading, pushing batcher
	lookups                       singleflight.Group
	// answering is, for each region, the place among its voters of the last to answer.
	answering [roster.MaxRegions]atomic.Uint32

	// life ends with Close, and with it the calls that outlive their request.
	life  context.Context
	close context.CancelFunc
}

// New opens the registry and sets its handlers on config.Peers.
func New(config Config) (*Registry, error) {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	table, err := openTable(vfs.Default, config.Dir, config.Writable, config.Logger)
	if err != nil {
		return nil, fmt.Errorf("open the registrations in %s: %w", config.Dir, err)
	}
	r := &Registry{
		config:   config,
		table:    table,
		durable:  newDurableSet(),
		admitted: semaphore.NewWeighted(maxAdmitted),
		// A quarter of the cores, and at least one of two, stay free for bids.
		verifiers: newVerifiers(max(1, cores.Count()*3/4)),
		calls:     semaphore.NewWeighted(maxCalls),
	}
	r.replicating.work, r.leading.work, r.pushing.work = r.replicate, r.lead, r.push
	r.life, r.close = context.WithCancel(context.Background())
	r.SetRoster(config.Roster)
	for region := range r.answering {
		r.answering[region].Store(uint32(config.Self))
	}
	for method, handler := range r.handlers() {
		config.Peers.Handle(method, handler)
		// Bids go first, and a refill waits for everything else.
		config.Peers.SetUrgency(method, transport.Normal)
	}
	config.Peers.SetUrgency(methodBuckets, transport.Background)
	return r, nil
}

// SetRoster changes the relays with which registrations are shared.
func (r *Registry) SetRoster(members *roster.Roster) { r.members.Store(members) }

// Get returns a validator's newest registration that this relay holds.
func (r *Registry) Get(validator auction.PublicKey) (eth.Registration, bool) {
	held, found, err := r.table.get(validator)
	if err != nil {
		r.config.Logger.Error("cannot read a registration", "validator", validator, "error", err)
	}
	if !found {
		return eth.Registration{}, false
	}
	return held.registration(), true
}

// Yield checks signatures on only one core for a while, to leave the rest to a burst of bids.
func (r *Registry) Yield(pause time.Duration) { r.verifiers.yield(pause) }

// Count returns how many validators are registered.
func (r *Registry) Count() int { return r.table.count() }

// Run fetches the registrations that this relay has missed, until ctx ends.
func (r *Registry) Run(ctx context.Context) error {
	var reconcilers sync.WaitGroup
	reconcilers.Go(func() { r.keepReconciling(ctx, time.Second, r.nearbyVoters) })
	reconcilers.Go(func() { r.keepReconciling(ctx, 3*time.Second, r.distantVoters) })
	reconcilers.Wait()
	return nil
}

// Close ends the calls under way and closes the database.
func (r *Registry) Close() error {
	r.close()
	return r.table.close()
}

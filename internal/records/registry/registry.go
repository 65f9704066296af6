// Package registry checks the validators' registrations, and keeps each validator's newest at every relay.
package registry

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"golang.org/x/sync/singleflight"

	"github.com/tollgate-relay/tollgate/internal/base/cores"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/peer/rpc"
	"github.com/tollgate-relay/tollgate/internal/peer/transport"
	"github.com/tollgate-relay/tollgate/internal/records/replicated"
	"github.com/tollgate-relay/tollgate/internal/web"
)

// lookupLimit is how long a client waits for a quorum's answer.
const lookupLimit = 3 * time.Second

// Config is what a Registry needs.
type Config struct {
	// Dir is a directory of the registry's own.
	Dir     string
	Self    roster.RelayID
	Roster  *roster.Roster
	Network *eth.Network
	Peers   rpc.Peers
	Group   *replicated.Group
	// Validators reports which keys are active or pending validators, as
	// (*beacon.Client).Validators does.
	Validators func(ctx context.Context, keys []auction.PublicKey) ([]bool, error)
	// Now gives network time, and Ready says why that may be only this relay's own clock. Give both or neither.
	Now   func() time.Time
	Ready func() error
	// Writable, if set, stops all writes while it returns false.
	Writable func() bool
	Logger   *slog.Logger
}

// Registry is one relay's copy of the registrations. It is safe for concurrent use.
type Registry struct {
	config    Config
	table     *replicated.Table
	verifiers *web.Queue
	// checking counts the entries that are being checked, or wait to be.
	checking atomic.Int64
	// Until yieldUntil, each check holds alone.
	yieldUntil atomic.Pointer[time.Time]
	alone      sync.Mutex

	// sharers is for the shares that this relay hands over, and the others for those that it takes.
	sharers       *web.Queue
	taken, askers *web.Limiter
	taking        singleflight.Group
}

// New opens the registry and sets its handlers on config.Peers.
func New(config Config) (*Registry, error) {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	if config.Now == nil {
		config.Now, config.Ready = time.Now, func() error { return nil }
	}
	// Two memtables come out of the cache. The rest must hold the filters and indexes of a million keys, or each look-up reads them again.
	options := &pebble.Options{CacheSize: 32 << 20, MemTableSize: 4 << 20}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	// Keys and signatures do not compress.
	options.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	table, err := replicated.Open(replicated.Config{
		Name: "registrations", Dir: config.Dir, Self: config.Self, Roster: config.Roster, Peers: config.Peers, Group: config.Group,
		Format: format, Key: keyOf, Merge: newer, Remember: 1 << 20, Writable: config.Writable, Options: options, Logger: config.Logger,
	})
	if err != nil {
		return nil, err
	}
	// A quarter of the cores, and at least one of two, stay free for bids.
	width := max(1, cores.Count()*3/4)
	r := &Registry{
		config: config, table: table, verifiers: &web.Queue{What: "registrations", Width: width},
		sharers: &web.Queue{What: "registrations", Width: sharesPerRelay}, taken: &web.Limiter{What: "registrations from peers", Total: width * sharesPerCore * shareSize},
		askers: &web.Limiter{What: "calls with registrations", Total: maxSharers},
	}
	saveShare.Handle(config.Peers, r.takeShare)
	config.Peers.SetUrgency(rpc.Method(saveShare), transport.Normal) // bids go first
	return r, nil
}

// Get returns a validator's newest registration that this relay holds.
func (r *Registry) Get(validator auction.PublicKey) (eth.Registration, bool) {
	registration, known, _ := r.get(validator)
	return registration, known
}

func (r *Registry) get(validator auction.PublicKey) (_ eth.Registration, known, hasMark bool) {
	record, err := r.table.Get(validator[:])
	if err != nil {
		r.config.Logger.Error("cannot read a registration", "validator", validator, "error", err)
	}
	if record == nil {
		return eth.Registration{}, false, false
	}
	registration, err := parse(record)
	return registration, err == nil, isMarked(record)
}

// Confirm makes Get return, for a few validators, nothing older than what a quorum had confirmed maxAge before the call.
func (r *Registry) Confirm(ctx context.Context, validators []auction.PublicKey, maxAge time.Duration) error {
	keys := make([][]byte, len(validators))
	for i := range validators {
		keys[i] = validators[i][:]
	}
	return r.table.Confirm(ctx, keys, maxAge)
}

// Lookup returns a validator's newest registration, as a quorum has it.
func (r *Registry) Lookup(ctx context.Context, validator auction.PublicKey) (eth.Registration, error) {
	ctx, cancel := context.WithTimeout(ctx, lookupLimit)
	defer cancel()
	record, err := r.table.LookupShared(ctx, validator[:])
	if err != nil {
		return eth.Registration{}, auction.Refuse(auction.Unavailable, "too few regions answered to know the newest registration")
	} else if record == nil {
		return eth.Registration{}, auction.Refuse(auction.Unregistered, "no registration found for validator %s", validator)
	}
	return parse(record)
}

// Yield checks signatures on only one core for a while, to leave the rest to a burst of bids or a signed block.
func (r *Registry) Yield(pause time.Duration) {
	for until := time.Now().Add(pause); ; {
		if old := r.yieldUntil.Load(); old != nil && old.After(until) || r.yieldUntil.CompareAndSwap(old, &until) {
			return
		}
	}
}

// Count returns how many validators are registered.
func (r *Registry) Count() int { return r.table.Count() }

// Run fetches the registrations that this relay has missed, until ctx ends.
func (r *Registry) Run(ctx context.Context) { r.table.Run(ctx) }

// Close ends the calls under way and closes the database.
func (r *Registry) Close() error { return r.table.Close() }

// Package replicated keeps a table on every relay's disk, and the copies in step.
//
// Each key's record only ever merges with another, so copies converge in any order. A write is
// synced on a quorum and pushed to everyone, and each relay keeps comparing digests with a voter
// to fetch whatever it has missed. A copy may still be of any age, so whatever must not rest on
// an old record reads a quorum first, by Lookup or Confirm. Members are trusted: records are checked before Put.
package replicated

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tollgate-relay/tollgate/internal/base/kv"
	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/peer/rpc"
	"github.com/tollgate-relay/tollgate/internal/peer/transport"
	"github.com/tollgate-relay/tollgate/internal/records/standing"
)

// Config describes a table.
type Config struct {
	// Name tells the table's calls and log lines from other tables'.
	Name string
	// Dir is a directory of the table's own.
	Dir    string
	Self   roster.RelayID
	Roster *roster.Roster
	Peers  rpc.Peers
	// Group, if set, keeps Roster up to date.
	Group *Group

	// Key returns a record's key, or false if the record is malformed. A key has
	// two bytes at least, and its last two should be evenly spread.
	Key func(record []byte) (key []byte, ok bool)
	// Merge joins two records of one key. It must be commutative, associative and idempotent, byte for byte.
	Merge func(held, incoming []byte) []byte

	// The rest is optional.

	// Decides is set if the table has members' decisions, which no signature or chain bears out.
	Decides bool
	// Format replaces format 1 for a table that has records which earlier versions cannot read. It must read theirs.
	Format int
	// Index adds keys of the owner's own to the batch that changes a record. Before is nil for a new key.
	Index func(batch *pebble.Batch, before, after []byte) error
	// Claims are keys of the owner's own that say what the database has. They are deleted when it may have lost anything.
	Claims [][]byte
	// Remember is how many records IsDurable should be able to vouch for.
	Remember int
	// Load, if set, is given each stored record as the table opens. If it meets corrupt data, the table is set aside and refilled.
	Load func(record []byte)
	// Offered, if set, is given each record before it is merged, whether or not the disk then takes it.
	Offered func(record []byte)
	// Needless, if set, reports whether another record stands for this one. It is then not stored, and Prune deletes it.
	Needless func(record []byte) bool
	// Bulky is for a table of large records, which only voters keep. Index is then told of deletions too, with a nil after.
	Bulky bool
	// AwaitLull, if set, comes before each fetch of a bulky table's records.
	AwaitLull func(context.Context)
	// Like, if set, says that this folder has never had the table. Its copy has forgotten nothing then, unless that other one has.
	Like *Table
	// Writable stops all writes while it returns false.
	Writable func() bool
	Options  *pebble.Options
	Logger   *slog.Logger
}

// Table is one relay's copy. It is safe for concurrent use.
type Table struct {
	config Config
	// copy and progress are under the group's lock. Changed wakes the refill.
	copy     *standing.Copy
	progress progress
	changed  wait.Signal
	handlers map[string]handler

	db *kv.DB
	// writing is held until a write is synced, so that a record which the next writer finds in place is durable.
	writing   sync.Mutex
	summaries summaries
	durable   durableSet
	confirmed confirmed
	// marked is the standing that the database is known to have. Marking keeps an older one from being written over a newer.
	marked  atomic.Pointer[standing.Lasting]
	marking sync.Mutex
	// fetching has a place for each pull that is fetching buckets.
	fetching chan struct{}
	// reachedAt is when a voter last pulled from another region, or a follower from a voter of its own that keeps up.
	reachedAt atomic.Pointer[time.Time]

	// Each step of a record's way out is done in batches.
	replicating, coordinating, pushing, balloting, canvassing batcher
	// So are the look-ups for clients, for followers, for this region and for Confirm, and the saving of what they find.
	sharing, serving, gathering, gatheringMany, confirming, absorbing batcher
	// readingMany is held for each read of many keys from the disk.
	readingMany sync.Mutex
	// answering is, for each region, the place among its voters of the last to answer.
	answering [roster.MaxRegions]atomic.Uint32

	// life ends with Close, and with it the calls that outlive their request.
	life  context.Context
	close context.CancelFunc
}

// Open opens the table and sets its handlers on config.Peers.
func Open(config Config) (t *Table, err error) {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.Group = cmp.Or(config.Group, new(Group))
	t = &Table{
		config: config, durable: newDurableSet(config.Remember), fetching: make(chan struct{}, 2),
		changed:   wait.NewSignal(),
		confirmed: confirmed{byKey: map[string]confirmation{}},
	}
	t.reachedAt.Store(new(time.Now()))
	config.Group.add(t)
	var earlier []string
	for format := 1; format < config.Format; format++ {
		earlier = append(earlier, strconv.Itoa(format))
	}
	t.db, err = kv.Open(kv.Config{
		Name: config.Name, Dir: config.Dir, Format: strconv.Itoa(max(config.Format, 1)), Earlier: earlier,
		Blank: partialKey, Opened: t.loading(), Damaged: t.damaged, Logger: config.Logger,
		Options: cmp.Or(config.Options, &pebble.Options{CacheSize: 4 << 20, MemTableSize: 1 << 20, MaxOpenFiles: 64}),
	})
	if err != nil {
		return nil, fmt.Errorf("open the %s in %s: %w", config.Name, config.Dir, err)
	}
	t.replicating.work, t.coordinating.work, t.pushing.work = t.replicate, t.coordinate, t.push
	t.balloting.work, t.canvassing.work = t.ballot, t.canvass
	t.life, t.close = context.WithCancel(context.Background())
	t.sharing.work, t.serving.work, t.gathering.work = t.lookUpForOthers, t.lookUpForOthers, t.readRegion
	t.gatheringMany.work = t.readRegion
	t.confirming.work = func(keys [][]byte) ([][]byte, error) { return nil, t.confirm(t.life, keys) }
	t.absorbing.work = func(records [][]byte) ([][]byte, error) { return nil, t.Absorb(records) }
	config.Group.join(t)
	for region := range t.answering {
		t.answering[region].Store(uint32(config.Self))
	}
	t.handlers = map[string]handler{
		methodCoordinate: t.coordinating.do, methodHold: t.hold, methodCanvass: t.canvassing.do, methodVote: t.vote,
		methodDigests: t.compareDigests, methodBuckets: t.serveBuckets, methodRecords: t.serveRecords,
		methodLookup: t.lookUp, methodGather: t.gather, methodQuorum: t.lookUpForFollower,
	}
	for method := range t.handlers {
		t.procedure(method).Handle(config.Peers, func(ctx context.Context, from roster.RelayID, request message) (message, error) {
			if _, writes := tiers[method]; writes && len(request.Items) > 0 {
				if err := t.takesFrom(ctx, from, false); err != nil {
					return message{}, err
				}
			}
			return t.serve(ctx, method, request)
		})
		config.Peers.SetUrgency(rpc.Method(t.procedure(method)), transport.Normal) // bids go first
	}
	config.Peers.SetUrgency(rpc.Method(t.procedure(methodBuckets)), transport.Background)
	config.Peers.SetUrgency(rpc.Method(t.procedure(methodRecords)), transport.Background)
	return t, nil
}

// DB is where the owner finds the keys that Config.Index wrote. It may keep others there,
// if they start with a byte below 'a' and can be made again.
func (t *Table) DB() *kv.DB { return t.db }

// Close ends the calls under way and closes the database.
func (t *Table) Close() error {
	t.close()
	return t.db.Close()
}

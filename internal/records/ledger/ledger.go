// Package ledger is the public record behind the data API: which blocks the
// network delivered, and which bids it received.
//
// Every relay keeps every delivered block's row. Every voter keeps a record of each slot,
// which has its bids and the facts that relays have noted. A list is given only if it has
// every acknowledged bid: by a record that says so, or by the disks of enough voters.
// A query goes to all voters and merges what they say, so its answer does not depend on the relay that was asked.
package ledger

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"

	"golang.org/x/time/rate"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/payload/store"
	"github.com/tollgate-relay/tollgate/internal/peer/rpc"
	"github.com/tollgate-relay/tollgate/internal/peer/transport"
	"github.com/tollgate-relay/tollgate/internal/records/replicated"
)

// lastRoom is the free space down to which delivered rows are written. They are few, and
// cannot be had again, so they may use half of what the store leaves.
const lastRoom = 256 << 20

// lastTraceRoom is the same for slots' records, so that the bids that fill a disk still leave traces.
const lastTraceRoom = 384 << 20

// Config is what a Ledger works with.
type Config struct {
	// Dir is a directory of the ledger's own.
	Dir    string
	Self   roster.RelayID
	Name   string
	Roster *roster.Roster
	Peers  rpc.Peers
	Group  *replicated.Group
	Store  *store.Store
	// Closed returns the last slot whose auction is over.
	Closed func() auction.Slot
	// SettledBelow returns the slot before which no bid need be acknowledged any more.
	SettledBelow func() auction.Slot
	// Repaired, if set, reports that repair has found the store to lack nothing, under the roster in force.
	Repaired func() bool
	// Refilling, if set, reports that the store may lack bids that it once had.
	Refilling func() bool
	// FoundWholeFrom is the store's WholeFrom as it was opened, before this run doubted it.
	FoundWholeFrom auction.Slot
	// Copied is set if the folder may be new or a copy. LastOnSale is the newest slot that it is known to have seen on sale.
	Copied     bool
	LastOnSale auction.Slot
	// MayBeFounding is set if the network's first roster has only just been written.
	MayBeFounding bool
	// FirstUnsold, if set, returns the next slot to go on sale.
	FirstUnsold func() auction.Slot
	// Gone, if set, returns the voters that an operator has given up.
	Gone func() []roster.RelayID
	// TraceSlots, if set, returns how much longer than a bid its slot's record is kept. A fork may change that.
	TraceSlots func() auction.Slot
	// KeepFrom, if set, is the first slot whose bids are kept once a given one is on sale.
	KeepFrom func(newest auction.Slot) auction.Slot
	// AwaitLull returns once the network is not at the height of an auction, or ctx ends.
	AwaitLull func(context.Context)
	Logger    *slog.Logger
}

// Ledger is one relay's part of the record. It is safe for concurrent use.
type Ledger struct {
	config    Config
	delivered *replicated.Table
	table     table

	// asking and answering hold a place for each query under way.
	asking, answering chan struct{}
	// budget is the bytes that this relay's queries may draw from its peers.
	budget  *rate.Limiter
	refused atomic.Uint64

	unsaved unsaved
	parts   parts
	recording
}

// Open opens the ledger and sets its handlers on config.Peers.
func Open(config Config) (*Ledger, error) {
	delivered, err := replicated.Open(replicated.Config{
		Name: "ledger", Dir: config.Dir, Self: config.Self, Roster: config.Roster, Peers: config.Peers, Group: config.Group,
		Key: deliveredKey, Merge: truer, Remember: 64, Claims: [][]byte{sweptKey, repairedKey},
		Index: indexDelivered, Logger: config.Logger,
		Writable: func() bool { return config.Store.Writable() || config.Store.Space().Free > lastRoom },
	})
	if err != nil {
		return nil, err
	}
	l := &Ledger{
		config: config, delivered: delivered, table: table{delivered.DB()},
		asking: make(chan struct{}, maxAsking), answering: make(chan struct{}, 1),
		budget:  rate.NewLimiter(budgetPerSecond, budgetBurst),
		unsaved: unsaved{records: map[string]bool{}},
	}
	if err := l.openBook(); err != nil {
		return nil, errors.Join(err, delivered.Close())
	}
	if err := l.adoptRows(); err != nil {
		config.Logger.Warn("could not share the ledger's older rows; they are still listed, and the next start tries again", "error", err)
	}
	queryCall.Handle(config.Peers, l.handleQuery)
	config.Peers.SetUrgency(rpc.Method(queryCall), transport.Background)
	return l, nil
}

// Close releases the files.
func (l *Ledger) Close() error { return errors.Join(l.book.Close(), l.delivered.Close()) }

// Refused counts the queries that were over this relay's limits.
func (l *Ledger) Refused() uint64 { return l.refused.Load() }

// Recent returns the latest delivered blocks that this relay knows of, without asking its peers.
func (l *Ledger) Recent(count int) ([]Row, error) {
	q := All(Delivered)
	q.Limit = count
	return l.table.find(q)
}

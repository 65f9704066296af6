// Package ledger is the public record behind the data API: which blocks the
// network delivered, and which bids it received.
//
// Every relay keeps every delivered block's row. A received bid's row is kept by
// the voters that hold the bid. A query goes to all voters and merges what they
// say, so its answer does not depend on the relay that was asked.
package ledger

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"sync/atomic"

	"golang.org/x/time/rate"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/payload/store"
	"github.com/tollgate-relay/tollgate/internal/peer/rpc"
	"github.com/tollgate-relay/tollgate/internal/peer/transport"
)

// Config is what a Ledger works with.
type Config struct {
	// Dir is a directory of the ledger's own.
	Dir    string
	Self   roster.RelayID
	Roster *roster.Roster
	Peers  rpc.Peers
	Store  *store.Store
	// Closed returns the last slot whose auction is over.
	Closed func() auction.Slot
	// AwaitLull returns once the network is not at the height of an auction, or ctx ends.
	AwaitLull func(context.Context)
	Logger    *slog.Logger
}

// Ledger is one relay's part of the record. It is safe for concurrent use.
type Ledger struct {
	config  Config
	members atomic.Pointer[roster.Roster]
	table   *table

	// asking and answering hold a place for each query under way.
	asking, answering chan struct{}
	// budget is the bytes that this relay's queries may draw from its peers.
	budget  *rate.Limiter
	refused atomic.Uint64

	// The slots from which the sweeps of history go on downwards. Only Run uses them.
	indexFrom, copyFrom auction.Slot
}

// Open opens the ledger and sets its handlers on config.Peers.
func Open(config Config) (*Ledger, error) {
	t, err := openTable(config.Dir, config.Store.Writable, config.Logger)
	if err != nil {
		return nil, fmt.Errorf("open the ledger in %s: %w", config.Dir, err)
	}
	l := &Ledger{
		config: config, table: t,
		asking: make(chan struct{}, maxAsking), answering: make(chan struct{}, 1),
		budget:    rate.NewLimiter(budgetPerSecond, budgetBurst),
		indexFrom: math.MaxUint64, copyFrom: math.MaxUint64,
	}
	l.members.Store(config.Roster)
	config.Peers.Handle(methodDelivered, l.handleDelivered)
	config.Peers.Handle(methodQuery, l.handleQuery)
	config.Peers.SetUrgency(methodQuery, transport.Background)
	return l, nil
}

// Close releases the files.
func (l *Ledger) Close() error { return l.table.db.Close() }

// SetRoster changes the relays with which the record is shared.
func (l *Ledger) SetRoster(members *roster.Roster) { l.members.Store(members) }

// Refused counts the queries that were over this relay's limits.
func (l *Ledger) Refused() uint64 { return l.refused.Load() }

// Recent returns the latest delivered blocks that this relay knows of, without asking its peers.
func (l *Ledger) Recent(count int) ([]Row, error) {
	q := All(Delivered)
	q.Limit = count
	return l.table.find(q)
}

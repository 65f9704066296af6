package replicated

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// View is what a relay knows of those who share its tables.
type View struct {
	// Roster need not list this relay, which may be about to join.
	Roster *roster.Roster
	// Fingerprint is that roster's.
	Fingerprint roster.Fingerprint
	// From is its first slot, and Previous the roster before it, for as long as that has slots to finish.
	From     auction.Slot
	Previous *roster.Roster
	// Skipped is set if other rosters may have come between, and Undrained if Previous may itself still need a leaver.
	Skipped, Undrained bool
	// Former are the voters of earlier rosters, for as long as a bid may depend on one that has left.
	Former []roster.RelayID
	// Untraced is set while Former may lack some.
	Untraced bool
	// Serial is greater for each later roster. It is zero while Roster is only proposed.
	Serial uint64
	// Proposed is set while the roster is not known to be in force. Its voters are then no quorum.
	Proposed bool
	// Elect is set if this relay votes in a roster that may take over.
	Elect bool
}

// Group is the tables of one relay. They join it as they are opened.
type Group struct {
	// Gossip is set before any table is opened.
	Gossip Gossip
	// Doubted is set if the data folder may be an old copy.
	Doubted           bool
	withheld, putBack atomic.Bool
	recovering        atomic.Bool

	// successor is the least Serial that a roster can have which may have taken over unseen.
	successor atomic.Uint64
	awaited   atomic.Uint64

	mu     sync.Mutex
	view   View
	tables []*Table
}

func (g *Group) join(t *Table) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.tables = append(g.tables, t)
	if g.view.Roster != nil {
		t.standing.start(g.view)
	}
}

// SetView changes the relays with which the tables are shared.
func (g *Group) SetView(view View) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.view = view
	for _, t := range g.tables {
		t.standing.setView(view)
	}
}

// SetYielding says that the roster with a Serial has accepted a successor.
func (g *Group) SetYielding(serial uint64) { g.successor.Store(serial + 1) }

// SetAwaited says that this run began before a roster took over, if it has yet.
func (g *Group) SetAwaited(awaited roster.Fingerprint) {
	if g.awaited.Swap(uint64(awaited)) != uint64(awaited) {
		g.wake()
	}
}

func (g *Group) wake() {
	for _, t := range g.all() {
		t.standing.changed.Raise()
	}
}

// Waive takes an operator's word that some voters are gone, and hold nothing that the rest have lost.
func (g *Group) Waive(gone []roster.RelayID) {
	for _, t := range g.all() {
		t.standing.waive(gone)
	}
}

// Pending counts the tables that have not been compared with enough voters since
// the relay started, a table was damaged or the voters changed.
func (g *Group) Pending() int {
	return len(slices.DeleteFunc(g.all(), func(t *Table) bool { return t.standing.isSettled() }))
}

// Filling reports whether any table is not whole.
func (g *Group) Filling() bool {
	return slices.ContainsFunc(g.all(), func(t *Table) bool { return !t.standing.isWhole() })
}

// WaitsFor returns a table that has been partial for some seconds, if any has, and the voters that it has yet to take in.
func (g *Group) WaitsFor() (table string, voters []roster.RelayID) {
	for _, t := range g.all() {
		if voters := t.standing.waitsFor(); len(voters) > 0 {
			return t.config.Name, voters
		}
	}
	return "", nil
}

// AwaitRefill gives a voter's tables a moment to become whole, which is all that small ones need.
// A network whose voters were ready without them could not yet spare one.
func (g *Group) AwaitRefill(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	for _, t := range g.all() {
		for t.Roster().Votes(t.config.Self) && t.Counts() != nil && wait.For(ctx, 5*time.Millisecond) {
			continue
		}
	}
}

func (g *Group) all() []*Table {
	g.mu.Lock()
	defer g.mu.Unlock()
	return slices.Clone(g.tables)
}

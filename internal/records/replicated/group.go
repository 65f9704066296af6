package replicated

import (
	"context"
	"hash/maphash"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/records/standing"
)

// View is what a relay knows of those who share its tables.
type View = standing.View

// Group is the tables of one relay. They join it as they are opened. It gives their standing a lock and a clock.
type Group struct {
	// Gossip is set before any table is opened.
	Gossip Gossip
	// RoleOf, if set, is so before any table is opened. Without it every peer is taken for a member.
	RoleOf func(roster.RelayID) Role
	// InTouch goes with it. It reports whether gossip has been up to date for the last RosterLease, and so would have told of a change.
	InTouch func() bool
	// Doubted is set if the data folder may be an old copy.
	Doubted bool

	mu      sync.Mutex
	started time.Time
	relay   standing.Relay
	tables  []*Table
	absence absence
	proof   rosterProof
	// changingUntil is when the last change of roster should be over.
	changingUntil time.Duration
}

// lock must be held for any use of the standing. It returns the time that the standing goes by.
func (g *Group) lock() time.Duration {
	if g.mu.Lock(); g.started.IsZero() {
		g.started = time.Now()
	}
	now := time.Since(g.started)
	g.relay.Advance(now)
	return now
}

func (g *Group) now() time.Duration {
	defer g.mu.Unlock()
	return g.lock()
}

// draw returns a random number below n, which is the same throughout one period.
func (g *Group) draw(period time.Duration, n int) int {
	type occasion struct {
		group       *Group
		period, nth time.Duration
	}
	return int(maphash.Comparable(drawSeed, occasion{g, period, g.now() / period}) % uint64(n)) //nolint:gosec // below n
}

var drawSeed = maphash.MakeSeed()

func (g *Group) facts() standing.Facts {
	g.lock()
	defer g.mu.Unlock()
	return g.relay.Facts()
}

func (g *Group) learn(edit func(*standing.Facts)) {
	now := g.lock()
	defer g.mu.Unlock()
	before := g.relay.Facts()
	facts := before
	if edit(&facts); facts.Successor > before.Successor || before.View.Roster != nil && !before.View.Proposed && facts.View.Serial != before.View.Serial {
		g.changingUntil = now + changeTime
	}
	g.relay.Learn(facts)
	for _, t := range g.tables {
		t.wakeIfChanged()
	}
}

// add gives a table its standing, before its database is opened.
func (g *Group) add(t *Table) {
	g.learn(func(f *standing.Facts) {
		if f.View.Roster == nil {
			f.View.Roster = t.config.Roster
		}
	})
	g.lock()
	defer g.mu.Unlock()
	t.copy = g.relay.Add(t.config.Self, rand.Uint64(), g.Doubted) //nolint:gosec // needs to differ between starts, not to be secret
}

func (g *Group) join(t *Table) {
	t.tell(func(c *standing.Copy) {
		c.Opened()
		g.tables = append(g.tables, t)
	})
}

// SetView changes the relays with which the tables are shared.
func (g *Group) SetView(view View) { g.learn(func(f *standing.Facts) { f.View = view }) }

// SetYielding says that the roster with a Serial has accepted a successor.
func (g *Group) SetYielding(serial uint64) {
	g.learn(func(f *standing.Facts) { f.Successor = serial + 1 })
}

// SetAwaited says that this run began before a roster took over, if it has yet.
func (g *Group) SetAwaited(awaited roster.Fingerprint) {
	g.learn(func(f *standing.Facts) { f.Awaited = awaited })
}

// SetRecovering says whether this relay has yet to be sure that it has forgotten no roster change.
// Until then it may be a voter of a roster that has been replaced, and so is part of no quorum.
func (g *Group) SetRecovering(on bool) { g.learn(func(f *standing.Facts) { f.Recovering = on }) }

// Waive takes an operator's word that some voters are gone, and hold nothing that the rest have lost.
func (g *Group) Waive(gone []roster.RelayID) { g.learn(func(f *standing.Facts) { f.Gone = gone }) }

// Gone returns those voters.
func (g *Group) Gone() []roster.RelayID { return g.facts().Gone }

// Pending counts the tables that have not been compared with enough voters since
// the relay started, a table was damaged or the voters changed.
func (g *Group) Pending() int {
	return len(slices.DeleteFunc(g.all(), func(t *Table) bool { return t.IsSettled() }))
}

// Filling reports whether any table is not whole.
func (g *Group) Filling() bool {
	return slices.ContainsFunc(g.all(), func(t *Table) bool { return !t.isWhole() })
}

// WaitsFor returns a table that has been partial for some seconds, if any has, and the voters that it has yet to take in.
func (g *Group) WaitsFor() (table string, voters []roster.RelayID) {
	for _, t := range g.all() {
		if voters := ask(t, (*standing.Copy).WaitsFor); len(voters) > 0 {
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

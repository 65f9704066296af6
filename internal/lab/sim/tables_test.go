package sim

import (
	"flag"
	"fmt"
	"math/big"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/records/choice"
	"github.com/tollgate-relay/tollgate/internal/records/standing"
)

// The tables have a world of their own, in which the real packages standing and choice take every decision.
// Calls and disks (tables_relay_test.go), and what membership tells the tables (tables_faults_test.go), are modelled.

// What the tables promise.
const (
	// TableRead is that a quorum's read has every write that was confirmed before it began.
	TableRead Property = "table-read"
	// OneChoice is that one value at most is ever chosen for a place.
	OneChoice Property = "one-choice"
	// TableHeals is that once faults end every copy is settled, and has every confirmed write.
	TableHeals Property = "table-heals"
)

var (
	firstTableSeed = flag.Uint64("table-seed", 0, "the first seed of the tables' world")
	tableSeeds     = flag.Uint64("table-seeds", 150, "how many to play; one is traced")
)

const tablesStorm = 40 * time.Second

type tableWorld struct {
	agenda
	dice
	t    *testing.T
	seed uint64

	relays []*tableRelay
	// rosters are in order, and each one's Serial and Fingerprint are one more than its index.
	rosters []*roster.Roster
	phase   changePhase
	// retiresAtOnce leaves an old roster no slots to finish.
	retiresAtOnce bool
	// lateness is the share of messages that take seconds.
	lateness float64

	// confirmed has a bit for each write.
	writes    int
	confirmed *big.Int
	chosen    map[int]string
	counts    map[string]int
}

func newTableWorld(t *testing.T, seed uint64, counts map[string]int) *tableWorld {
	return &tableWorld{dice: newDice(seed), t: t, seed: seed, confirmed: new(big.Int), chosen: map[int]string{}, counts: counts}
}

// Of the two old voters that have a write, one is damaged and the other cut off before any new voter has it.
func TestTablesWaitForTheOnlyOldVoterWithAWrite(t *testing.T) {
	newTableWorld(t, 0, map[string]int{}).cutOffTheOnlyOldVoterWithAWrite()
}

func TestTablesWaitForAnOldVoterThoughItsRosterIsRetired(t *testing.T) {
	w := newTableWorld(t, 0, map[string]int{})
	w.retiresAtOnce = true
	w.cutOffTheOnlyOldVoterWithAWrite()
}

func (w *tableWorld) cutOffTheOnlyOldVoterWithAWrite() {
	t := w.t
	seat := func(voters ...roster.RelayID) {
		var members []roster.Member
		for _, r := range w.relays {
			members = append(members, roster.Member{ID: r.id, Region: roster.Region(r.id % 3), Voter: slices.Contains(voters, r.id)})
		}
		seated, err := roster.New(members)
		require.NoError(t, err)
		w.rosters = append(w.rosters, seated)
	}
	settle := func() { w.runUntil(w.now + 10*time.Second) }
	for id := range roster.RelayID(6) {
		w.relays = append(w.relays, &tableRelay{id: id, disk: blankTable()})
	}
	seat(0, 1, 2)
	w.heal()
	w.repeat(20*ms, func() bool { return true }, w.advanceChange)
	settle()
	w.relays[0].side, w.relays[2].side = 1, 1
	w.relays[0].run.write()
	settle()
	require.Equal(t, 1, w.counts["write"])
	seat(1, 3, 5)
	w.phase = rosterProposed
	settle()
	w.lose(w.relays[0], "damage")
	w.relays[0].side = 0
	settle()
	w.relays[3].run.read()
	settle()
	w.heal()
	settle()
	w.relays[3].run.read()
	settle()
	require.Equal(t, 1, w.counts["read"], "only the read after the cut is answered")
}

// A voter says that it is whole, and loses its records before they are fetched. The write's last holder is cut off.
func TestTablesAreNotRefilledByACopyThatHasSinceBeenDamaged(t *testing.T) {
	w := newTableWorld(t, 0, map[string]int{})
	var members []roster.Member
	for id := range roster.RelayID(5) {
		w.relays = append(w.relays, &tableRelay{id: id, disk: blankTable()})
		members = append(members, roster.Member{ID: id, Region: roster.Region(id), Voter: true})
	}
	seated, err := roster.New(members)
	require.NoError(t, err)
	w.rosters = append(w.rosters, seated)
	settle := func() { w.runUntil(w.now + 10*time.Second) }
	w.heal()
	settle()
	asker, source, last := w.relays[0], w.relays[1], w.relays[2]
	asker.side, source.side, last.side = 1, 1, 1
	asker.run.write()
	settle()
	require.Equal(t, 1, w.counts["write"])
	asker.side, source.side = 0, 0
	w.lose(asker, "damage")
	theirs := source.run.copy.Answer(asker.run.copy.Ask(), true)
	w.lose(source, "damage")
	asker.run.fetch(source.id, asker.run.copy.Round(), theirs)
	for range 2 {
		settle()
		asker.run.read()
		settle()
		w.heal()
	}
	require.Equal(t, 1, w.counts["read"], "only the read after the cut is answered")
}

func TestTablesKeepEveryConfirmedWrite(t *testing.T) {
	sideBySide(t)
	counts := map[string]int{}
	for seed := *firstTableSeed; seed < *firstTableSeed+*tableSeeds; seed++ {
		newTableWorld(t, seed, counts).play()
	}
	t.Log(counts)
	for _, what := range []string{"write", "read", "choice", "rival", "write made again", "loss", "put back", "change"} {
		require.True(t, counts[what] > 0 || *tableSeeds < 50, "no seed had a %s", what)
	}
}

func (w *tableWorld) check(holds bool, property Property, format string, args ...any) {
	if !holds {
		w.t.Fatalf("VIOLATION of %s: seed %d at %v: %s", property, w.seed, w.now, fmt.Sprintf(format, args...))
	}
}

func (w *tableWorld) logf(format string, args ...any) {
	if *tableSeeds == 1 {
		w.t.Logf("%v %s", w.now, fmt.Sprintf(format, args...))
	}
}

// repeat does something at random times, while it is wanted.
func (w *tableWorld) repeat(longest time.Duration, wanted func() bool, do func()) {
	w.after(w.upTo(longest), func() {
		if wanted() {
			do()
			w.repeat(longest, wanted, do)
		}
	})
}

func (w *tableWorld) storming() bool { return w.now < tablesStorm }

func (w *tableWorld) play() {
	w.lateness = pick(w.dice, 0, 0.05, 0.3)
	for id := range pick(w.dice, 6, 6, 12) {
		w.relays = append(w.relays, &tableRelay{id: roster.RelayID(id), disk: blankTable()})
	}
	w.rosters = []*roster.Roster{w.drawRoster()}
	for _, r := range w.relays {
		w.start(r, false)
	}
	w.repeat(pick(w.dice, 600*ms, 3*time.Second), w.storming, w.fault)
	w.repeat(pick(w.dice, 20*ms, 300*ms), func() bool { return true }, w.advanceChange)
	w.repeat(100*ms, w.storming, func() {
		if p := pick(w.dice, w.relays...).run; p != nil {
			pick(w.dice, p.write, p.read, p.read, p.choose)()
		}
	})
	w.at(tablesStorm, w.heal)
	w.runUntil(tablesStorm + 20*time.Second)
	for _, r := range w.relays {
		w.check(r.run.copy.IsSettled() && r.run.copy.Counts(), TableHeals, "relay %d does not count", r.id)
		w.check(hasAll(r.disk.writes, w.confirmed), TableHeals, "relay %d lacks a write", r.id)
	}
}

func hasAll(have, want *big.Int) bool { return new(big.Int).AndNot(want, have).Sign() == 0 }

func (p *tableRun) write() {
	w, written := p.world, blankTable().tableData
	number, began := w.writes, w.now
	w.writes++
	written.writes.SetBit(written.writes, number, 1)
	p.writeQuorum(written, false, func(tableData) {
		w.logf("relay %d confirms write %d, begun at %v", p.id, number, began)
		w.confirmed = new(big.Int).Or(w.confirmed, written.writes)
		w.counts["write"]++
	})
}

func (p *tableRun) read() {
	w, want, serial := p.world, p.world.confirmed, p.view().Serial
	p.askQuorum(func(voter *tableRun, reply func(tableData)) {
		if voter.standing.Serves(serial) && voter.copy.Counts() {
			reply(voter.disk.tableData)
		}
	}, func(got tableData) {
		w.counts["read"]++
		w.check(hasAll(got.writes, want), TableRead, "relay %d read roster %d, and missed write %d", p.id, serial, new(big.Int).AndNot(want, got.writes).BitLen()-1)
	})
}

// choose offers a value for a place that others want at about the same time.
func (p *tableRun) choose() {
	w := p.world
	place, offered := int(w.now/(5*time.Second)), fmt.Sprint(w.now)
	var step func(choice.State)
	step = func(s choice.State) {
		if s.IsChosen() {
			first, found := w.chosen[place]
			w.check(!found || first == string(s.Value), OneChoice, "relay %d chose %s after %s", p.id, s.Value, first)
			if w.chosen[place] = string(s.Value); offered != string(s.Value) {
				w.counts["rival"]++
			}
			w.counts["choice"]++
		}
		written := blankTable().tableData
		written.places[place] = s
		p.writeQuorum(written, !s.IsChosen(), func(held tableData) {
			if !s.IsChosen() {
				step(s.Next(held.places[place]))
			}
		})
	}
	step(choice.Offer([]byte(offered), int64(w.upTo(time.Hour))).Begin()) // by a clock that may be anything
}

// tableData is a copy's records. It is never modified once shared.
type tableData struct {
	writes *big.Int
	places [tablesStorm / (5 * time.Second)]choice.State
}

func (d tableData) merge(other tableData) tableData {
	d.writes = new(big.Int).Or(d.writes, other.writes)
	for i := range d.places {
		d.places[i] = d.places[i].Merge(other.places[i])
	}
	return d
}

// tableDisk is a data folder.
type tableDisk struct {
	tableData
	lasting standing.Lasting
	// view is nil until membership has saved one.
	view      *standing.View
	successor uint64
	// putBack is set while the folder is an old one, and nobody has shown that.
	putBack bool
}

func blankTable() tableDisk { return tableDisk{tableData: tableData{writes: new(big.Int)}} }

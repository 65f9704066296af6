package sim

import (
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/records/standing"
)

// changePhase is how far the last roster has got.
type changePhase int

const (
	rosterAlone changePhase = iota
	rosterProposed
	// rosterAgreed lasts while the one before has slots to finish, or is yet to be drained.
	rosterAgreed
)

// drawRoster seats one or three relays in each of three regions.
func (w *tableWorld) drawRoster() *roster.Roster {
	var members []roster.Member
	var seats [3]int
	for region := range seats {
		seats[region] = pick(w.dice, 1, len(w.relays)/3-1)
	}
	for _, r := range shuffled(w.dice, w.relays) {
		members = append(members, roster.Member{ID: r.id, Region: roster.Region(r.id % 3), Voter: seats[r.id%3] > 0})
		seats[r.id%3]--
	}
	slices.SortFunc(members, func(a, b roster.Member) int { return int(a.ID) - int(b.ID) })
	drawn, err := roster.New(members)
	require.NoError(w.t, err)
	w.logf("roster %d has voters %v", len(w.rosters)+1, drawn.AllVoters())
	return drawn
}

// agreed is the Serial of the newest roster that is sure to take over.
func (w *tableWorld) agreed() int {
	if w.phase == rosterProposed {
		return len(w.rosters) - 1
	}
	return len(w.rosters)
}

// inHand returns the rosters whose voters matter.
func (w *tableWorld) inHand() []*roster.Roster {
	if w.phase == rosterAlone {
		return w.rosters[len(w.rosters)-1:]
	}
	return w.rosters[len(w.rosters)-2:]
}

// advanceChange drains a roster once a quorum of the next has its writes. A relay goes by its own copies.
func (w *tableWorld) advanceChange() {
	serial, held := uint64(len(w.rosters)), w.inHand()
	switch {
	case w.phase == rosterAlone && w.storming() && w.seed%3 > 0 && w.chance(0.02):
		w.rosters, w.phase = append(w.rosters, w.drawRoster()), rosterProposed
	case w.phase == rosterProposed && held[0].IsQuorum(func(id roster.RelayID) bool { return w.relays[id].disk.successor == serial }):
		w.phase = rosterAgreed
		w.counts["change"]++
		w.logf("roster %d is agreed", serial)
	case w.phase == rosterAgreed && (held[0].SameQuorums(held[1]) || held[1].IsQuorum(func(id roster.RelayID) bool { return w.relays[id].disk.lasting.Carries == serial })):
		w.phase = rosterAlone
		w.logf("roster %d is alone", serial)
	}
}

// hearMembership brings a relay up to date, if it is in reach of a quorum.
func (p *tableRun) hearMembership() {
	w, facts := p.world, p.standing.Facts()
	held, serial := w.inHand(), uint64(w.agreed())
	if !held[0].IsQuorum(func(id roster.RelayID) bool { return w.relays[id].run != nil && w.relays[id].side == p.side }) {
		return
	}
	if p.disk.putBack {
		p.copy.Forget()
		p.disk.putBack = false
	}
	view := standing.View{Roster: w.rosters[serial-1], Fingerprint: roster.Fingerprint(serial), Serial: serial}
	view.Elect = slices.ContainsFunc(held, func(r *roster.Roster) bool { return r.Votes(p.id) })
	if w.phase == rosterAgreed && w.retiresAtOnce {
		view.Retired = held[0]
	} else if w.phase == rosterAgreed {
		view.Previous = held[0]
	}
	if w.phase == rosterProposed {
		facts.Successor = serial + 1
	} else {
		facts.Recovering = false
	}
	if w.phase != rosterAlone && p.startedUnder < len(w.rosters) {
		facts.Awaited = roster.Fingerprint(len(w.rosters))
	}
	if facts.View.Serial != serial {
		w.logf("relay %d goes from roster %d to %d", p.id, facts.View.Serial, serial)
	}
	facts.View, facts.Withheld, p.disk.view, p.disk.successor = view, false, &view, facts.Successor
	p.standing.Learn(facts)
}

// canSpare reports whether the other whole copies meet every quorum, so that losing one is a fault to be survived.
func (w *tableWorld) canSpare(r *tableRelay) bool {
	stays := func(id roster.RelayID) bool {
		disk := &w.relays[id].disk
		return id != r.id && disk.lasting.Whole && !disk.putBack
	}
	return !slices.ContainsFunc(w.inHand(), func(held *roster.Roster) bool { return !held.KeepsACopy(stays) })
}

func (w *tableWorld) fault() {
	r := pick(w.dice, w.relays...)
	what := pick(w.dice, "cut", "cut", "stop", "back up", "heal", "heal", "wipe", "damage", "restore", "put back")
	switch {
	case r.run == nil:
		what = "start"
		w.start(r, false)
	case what == "cut":
		r.side = 1 - r.side
	case what == "stop":
		r.run = nil
	case what == "back up":
		r.backup = new(r.disk)
	case what == "heal":
		w.heal()
	case !w.canSpare(r):
		return
	default:
		w.lose(r, what)
	}
	w.logf("%s: relay %d", what, r.id)
}

func (w *tableWorld) lose(r *tableRelay, how string) {
	w.counts["loss"]++
	switch {
	case how == "damage":
		r.disk.tableData = blankTable().tableData
		r.run.do(r.run.copy.Forget)
	case how == "wipe" || r.backup == nil || r.backup.view == nil:
		r.disk = blankTable()
		w.start(r, false)
	default:
		w.counts[how]++
		r.disk = *r.backup
		r.disk.putBack = how == "put back"
		w.start(r, how == "restore")
	}
}

func (w *tableWorld) heal() {
	for _, r := range w.relays {
		if r.side = 0; r.run == nil {
			w.start(r, false)
		}
	}
}

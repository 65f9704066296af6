package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/membership"
	"github.com/tollgate-relay/tollgate/internal/core/notices"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// Informed is broken by a relay that serves without a ban, or a slot's terms, that a quorum stored 400 ms earlier.
const Informed Property = "informed"

// noticed is the truth about the writes to the tables whose records gossip carries.
// Nothing but gossip and a refill spreads them here.
type noticed struct {
	// dice is its own, so that it draws no fault away from a seed. It is nil in a story.
	dice      *dice
	written   int
	confirmed []confirmedNotice
}

type confirmedNotice struct {
	notices.Notice
	at time.Duration
}

// noticeTable is one relay's copy.
type noticeTable struct {
	stored []notices.Notice
	// lost is set until a refill, which takes a while from the relay's start.
	lost        bool
	refillTakes time.Duration
}

func (w *world) planNotices(seed uint64) {
	d := new(newDice(^seed))
	w.noticed.dice = d
	for range pick(*d, 0, 2, 8) {
		w.at(d.upTo(chaosTime), func() {
			w.writeNotices(pick(*d, 0, w.slotOnSale(w.now), w.slotOnSale(w.now)+1), pick(*d, 1, 1, 1, 1, 1, 1, 1, 500), w.someWriteSet(*d))
		})
	}
}

// someWriteSet returns one relay, or a bare quorum of each roster.
func (w *world) someWriteSet(d dice) group {
	if d.chance(0.25) {
		return only(pick(d, w.relays...))
	}
	drawing := world{dice: d, shape: w.shape, relays: w.relays}
	var voters []*relay
	for _, t := range w.rosters.epochs {
		voters = append(voters, w.list(drawing.pickCoreOf(t.Members))...)
	}
	return only(voters...)
}

// writeNotices stores new records at those of a group that are running.
func (w *world) writeNotices(slot auction.Slot, count int, at group) {
	took := func(r *relay) bool { return at(r) && r.up() && !r.paused.active() }
	confirmed := !slices.ContainsFunc(w.rosters.epochs, func(t membership.Epoch) bool { return !w.inMostRegionsOf(t.Members, took, most) })
	w.logf("%v store %d notices for slot %d, confirmed: %t", w.list(took), count, slot, confirmed)
	for range count {
		w.noticed.written++
		n := notices.Notice{Slot: slot, Record: fmt.Appendf(nil, "%0100d", w.noticed.written)}
		for _, r := range w.list(took) {
			r.process.storeNotice(n)
		}
		if confirmed {
			w.noticed.confirmed = append(w.noticed.confirmed, confirmedNotice{n, w.now})
		}
	}
}

func (p *process) storeNotice(n notices.Notice) {
	p.noticeTable.stored, p.obeys[string(n.Record)] = append(p.noticeTable.stored, n), true
	p.board.Post(n)
}

// mayLoseNotices follows a stop. A table can be damaged though the rest of the disk is sound.
func (r *relay) mayLoseNotices(surely bool) {
	if d := r.world.noticed.dice; d != nil && (surely || d.chance(0.2)) {
		r.noticeTable = noticeTable{lost: true, refillTakes: d.upTo(500 * ms)}
	} else if surely {
		r.noticeTable = noticeTable{lost: true}
	}
	if r.noticeTable.lost {
		r.loseLiens()
	}
}

func (p *process) loadNotices() *notices.Board {
	p.boards++
	if p.Voter {
		p.world.pledging.refilledAt = p.world.now
	}
	p.board, p.obeys = notices.NewBoard(p.boards), map[string]bool{}
	for _, n := range p.noticeTable.stored {
		p.obeys[string(n.Record)] = true
		p.board.Post(n)
	}
	return p.board
}

// tablesWhole refills a table that was lost, or that has come under a later roster.
func (p *process) tablesWhole(members *roster.Roster) bool {
	w, table := p.world, &p.noticeTable
	epoch := slices.IndexFunc(w.rosters.epochs, func(t membership.Epoch) bool { return t.Members.SameQuorums(members) })
	if epoch < 0 || table.lost && w.now < p.startedAt+table.refillTakes {
		return false
	}
	if table.lost || epoch > 0 {
		p.refillLiens()
		for _, n := range w.noticed.confirmed {
			p.storeNotice(n.Notice)
		}
	}
	table.lost = false
	return true
}

func (w *world) checkInformed(p *process, slot auction.Slot) {
	all := w.noticed.confirmed
	for p.obeysFirst < len(all) && p.obeys[string(all[p.obeysFirst].Record)] {
		p.obeysFirst++
	}
	if len(all) > 0 && all[0].at <= w.now-staleLimit {
		w.count("checked: notices")
	}
	for _, n := range all[p.obeysFirst:] {
		if (n.Slot == 0 || n.Slot == slot) && n.at <= w.now-staleLimit && !p.obeys[string(n.Record)] {
			w.violate(Informed, "%v served slot %d without a notice that a quorum stored %v earlier", p, slot, w.now-n.at)
		}
	}
}

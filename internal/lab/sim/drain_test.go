package sim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/membership"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

var drainSeeds = flag.Uint64("drain-seeds", 24, "how many seeds TestRepairIsZeroOnlyWhenEveryBidIsSafe plays")

// draining is a network that changes its roster again and again, while disks are lost and leavers are down.
type draining struct {
	*world
	t *testing.T
	// keeper is in every roster and never loses its disk, as nothing could survive the loss of every record.
	keeper *relay
	file   *membership.File
	spares []*relay
	bids   []*bid
}

func newDraining(t *testing.T, seed uint64) *draining {
	d := newDice(seed)
	s := shape{slotDuration: 3 * time.Second, linkPercent: 100, repairs: true, replaceAfter: 4 * time.Second}
	for site := range pick(d, 3, 3, 3, 5) {
		s.regions = append(s.regions, region{site: site, voters: 1, followers: 4})
	}
	n := &draining{world: newWorld(s, d, Trace{}), t: t}
	var members []roster.Member
	for _, r := range n.relays {
		if place := r.ID % 5; place == 0 || place == 1 && n.chance(0.7) {
			members = append(members, r.Member)
		} else {
			n.spares = append(n.spares, r)
		}
	}
	n.rosters = rosters{}
	n.found(members)
	n.file, n.keeper = n.latestRoster().File, pick(d, n.voters()...)
	n.startWithMovingSeats()
	n.runUntil(0)
	n.passSlots(3)
	return n
}

func (n *draining) voters() []*relay { return n.named(n.roster.AllVoters()) }

// saveBids puts bids of the open auction on bare quorums.
func (n *draining) saveBids() {
	slot := n.slotOnSale(n.now)
	members := n.rosterOf(slot).Members
	for range 3 {
		core := n.pickCoreOf(members)
		holders := n.list(func(r *relay) bool { return core(r) && members.Votes(r.ID) })
		if slices.ContainsFunc(holders, func(r *relay) bool { return !r.up() || r.process.node.Ready(r.clocks()) != nil }) {
			continue
		}
		b := n.newBid(n.open(slot), uint64(len(n.bids)+1), 1)
		for _, r := range holders {
			r.disk.apply(&write{bid: b})
		}
		n.bids = append(n.bids, b)
	}
}

// replaceVoter writes a file in which a new relay has a voter's seat.
func (n *draining) replaceVoter() (leaver *relay) {
	leaver = pick(n.dice, slices.DeleteFunc(n.voters(), only(n.keeper))...)
	at := slices.IndexFunc(n.spares, func(r *relay) bool { return r.Region == leaver.Region })
	if at < 0 || n.latestRoster().Listing() != n.file {
		return nil
	}
	joiner := n.spares[at]
	n.spares = slices.Delete(n.spares, at, at+1)
	members := []roster.Member{{ID: joiner.ID, Region: joiner.Region, Voter: true}}
	for _, r := range n.list(memberOf(n.file)) {
		if r != leaver {
			members = append(members, roster.Member{ID: r.ID, Region: r.Region, Voter: n.roster.Votes(r.ID)})
		}
	}
	n.file = n.writeRoster(members, n.file)
	n.installEverywhere(n.file)
	return leaver
}

func (n *draining) harm(r *relay, how damage, span time.Duration) {
	if r == n.keeper {
		how = powerLoss
	}
	n.stop(r, how, span)
}

// changeAmidLosses replaces a voter. As that is agreed the leaver may go down, and others lose their disks.
func (n *draining) changeAmidLosses() {
	leaver := n.replaceVoter()
	for range 8 {
		if n.latestRoster().Listing() != n.file {
			n.watch(1)
		}
	}
	if leaver != nil && n.chance(0.8) {
		n.stop(leaver, powerLoss, never)
	}
	odds, late := pick(n.dice, 0.2, 0.5, 1), pick(n.dice, ms, 8*n.slotDuration, 8*n.slotDuration)
	for _, r := range n.list(memberOf(n.latestRoster().File)) {
		if n.chance(odds) {
			n.harm(r, wipe, late)
		}
	}
	n.watch(pick(n.dice, 2, 12, 12))
}

func (n *draining) strike() {
	victim := pick(n.dice, n.list(memberOf(n.latestRoster().File))...)
	switch n.random.IntN(5) {
	case 0:
		n.changeAmidLosses()
	case 1, 2: // for long enough that its seat moves
		n.harm(pick(n.dice, n.keeper, n.keeper, victim), powerLoss, never)
		n.watch(10)
	case 3:
		n.harm(victim, pick(n.dice, wipe, rollBack), n.upTo(3*n.slotDuration))
	case 4:
		n.saveBids()
	}
	n.watch(n.random.IntN(4))
}

// isClear reports whether every voter runs the newest roster alone, with nothing pending.
func (n *draining) isClear() bool {
	return !slices.ContainsFunc(n.voters(), func(r *relay) bool {
		return !r.up() || r.process.terms[0].Fingerprint != n.latestRoster().Fingerprint || r.process.terms[0].From == membership.Undecided ||
			r.process.repairer.machine.Progress(r.clocks().Mono).Pending > 0
	})
}

// deleteLeavers empties the disk of each leaver that every running voter has given up, if a quorum has all its bids. Nobody will ask it again.
func (n *draining) deleteLeavers() {
	for _, leaver := range n.list(memberOf(n.latestRoster().File).others) {
		lists := func(e membership.Epoch) bool {
			return memberOf(e.File)(leaver) || slices.ContainsFunc(e.Former, func(l membership.Link) bool { return l.Members.Votes(leaver.ID) })
		}
		counts := func(r *relay) bool { return r.up() && slices.ContainsFunc(r.process.terms, lists) }
		short := func(b *bid) bool {
			return leaver.disk.holds(b) && !n.isQuorum(func(r *relay) bool { return r.disk.holds(b) })
		}
		if slices.ContainsFunc(n.bids, leaver.disk.holds) && n.isQuorum((*relay).up) && !slices.ContainsFunc(n.voters(), counts) && !slices.ContainsFunc(n.bids, short) {
			n.killAll(only(leaver))
			leaver.disk.rollBack(0)
		}
	}
}

// watch lets slots pass, and holds each REPAIR of 0 against the disks.
func (n *draining) watch(slots int) {
	for range slots {
		n.passSlots(1)
		n.consentIfAsked()
		n.deleteLeavers()
		if !n.isClear() {
			continue
		}
		for _, b := range n.bids {
			holds := func(r *relay) bool { return r.disk.holds(b) }
			if len(n.list(holds)) > 0 && !n.isQuorum(holds) {
				n.t.Fatalf("at %v nothing is pending under %s, and %v is only at %v", n.now, describeRoster(n.latestRoster().File), b, n.list(holds))
			}
		}
	}
}

// finish heals everything, and deletes the leavers' disks once REPAIR allows it.
func (n *draining) finish() {
	n.heal(everyone)
	n.demandClear()
	if n.latestRoster().Listing() == n.file {
		n.watch(1)
		n.demandClear()
		gone := func(r *relay) bool { return r.installed != nil && !memberOf(n.file)(r) }
		n.killAll(gone)
		for _, r := range n.list(gone) {
			r.disk.rollBack(0)
		}
	}
}

func (n *draining) demandClear() {
	for end := n.now + 2*repairLimit; !n.isClear() && n.now < end; {
		n.watch(1)
	}
	for _, r := range n.voters() {
		require.True(n.t, n.isClear(), "all is healed, and %v says %+v, %+v", r, r.process.repairer.machine.Progress(r.clocks().Mono), n.progress(r.ID))
	}
}

func TestRepairIsZeroOnlyWhenEveryBidIsSafe(t *testing.T) {
	t.Parallel()
	for seed := range *drainSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			n := newDraining(t, seed)
			for range 2 {
				n.saveBids()
				n.changeAmidLosses()
				for range n.random.IntN(4) {
					n.strike()
				}
				n.heal(memberOf(n.file))
				n.watch(8)
				n.finish()

				for _, r := range n.voters() {
					n.stop(r, crash, ms)
					n.watch(1)
				}
				n.harm(pick(n.dice, n.voters()...), rollBack, ms)
				n.watch(2)
				n.demandClear()
			}
		})
	}
}

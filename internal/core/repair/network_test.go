package repair_test

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/repair"
	"github.com/tollgate-relay/tollgate/internal/core/repair/repairtest"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

const step = 5 * time.Millisecond

type voter struct {
	machine   *repair.Machine // nil while it is down
	disk      []auction.Ref
	full      bool
	keepsFrom auction.Slot
	// unlisted fails its listings, and the bids in stuck are listed but never sent.
	unlisted bool
	stuck    []auction.Ref
	// unreadable are on the disk, and are known to fail.
	unreadable []auction.Ref
	// restored is set if its next start is on a disk that has lost bids.
	restored bool
	proofs   repairtest.Proofs
	// listed counts the bids in its inventories.
	listed int
}

// network runs machines on a fake clock, with fake links and disks.
type network struct {
	t      *testing.T
	roster *roster.Roster
	former []repair.Former
	voters []*voter // by id
	random *rand.Rand
	now    time.Duration
	events map[time.Duration][]func()
	closed auction.Slot
	bids   []auction.Ref

	loss float64
	cut  func(from, to roster.RelayID) bool
	sent []sent
	// messages counts those sent.
	messages int
}

func newNetwork(t *testing.T, seed uint64, votersByRegion ...int) *network {
	n := &network{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), events: map[time.Duration][]func(){}, closed: 1000,
		cut: func(_, _ roster.RelayID) bool { return false },
	}
	var members []roster.Member
	for region, count := range votersByRegion {
		for range count {
			members = append(members, roster.Member{ID: roster.RelayID(len(members)), Region: roster.Region(region), Voter: true})
			n.voters = append(n.voters, &voter{})
		}
	}
	var err error
	n.roster, err = roster.New(members)
	require.NoError(t, err)
	for _, id := range n.roster.AllVoters() {
		n.start(id)
	}
	n.settle()
	return n
}

func (n *network) start(id roster.RelayID) {
	v, config := n.voters[id], repair.Config{Self: id, Term: repair.Term{Roster: n.roster, Past: repair.Past{Former: n.former}}, Incarnation: n.random.Uint64(), Closed: n.closed}
	if v.restored {
		config.WholeFrom = repair.Refilling
	}
	v.machine, v.restored = repair.New(n.now, config), false
}

func (n *network) wipe(id roster.RelayID) {
	n.voters[id].disk, n.voters[id].proofs, n.voters[id].restored = nil, nil, true
	n.start(id)
}

// addBid puts a new bid on some disks.
func (n *network) addBid(slot auction.Slot, holders ...roster.RelayID) auction.Ref {
	ref := auction.Ref{Slot: slot}
	binary.BigEndian.PutUint64(ref.ID[:], uint64(len(n.bids)))
	n.bids = append(n.bids, ref)
	for _, id := range holders {
		n.voters[id].disk = append(n.voters[id].disk, ref)
	}
	return ref
}

// addSavedBids adds bids that have just enough copies, on random voters.
func (n *network) addSavedBids(count int) {
	for i := range count {
		var holders []roster.RelayID
		for _, r := range n.random.Perm(int(n.roster.Regions()))[:n.roster.Majority()] {
			voters := n.roster.Voters(roster.Region(r))
			for _, v := range n.random.Perm(len(voters))[:n.roster.Copies(roster.Region(r))] {
				holders = append(holders, voters[v])
			}
		}
		n.addBid(auction.Slot(i/10), holders...)
	}
}

func (n *network) closeSlot() {
	n.closed++
	for _, v := range n.voters {
		if v.machine != nil {
			v.machine.Closed(n.now, n.closed)
		}
	}
}

func (n *network) deliver(from, to roster.RelayID, event func(*voter)) {
	if n.cut(from, to) || n.random.Float64() < n.loss {
		return
	}
	at := n.now + step
	if n.roster.RegionOf(from) != n.roster.RegionOf(to) {
		at += step * time.Duration(4+n.random.IntN(15))
	}
	n.events[at] = append(n.events[at], func() {
		if v := n.voters[to]; v.machine != nil {
			event(v)
		}
	})
}

func (n *network) perform(id roster.RelayID, v *voter) {
	effects := v.machine.Effects()
	n.messages += len(effects.Sends)
	for _, send := range effects.Sends {
		n.deliver(id, send.To, func(to *voter) { to.machine.Receive(n.now, id, send.Message) })
	}
	for _, list := range effects.Lists {
		v.machine.Listed(n.now, list.Auditor, v.inventory(list.Query))
	}
	for _, proof := range effects.Proofs {
		v.proofs.Keep(proof)
	}
	for _, order := range effects.Copies {
		n.deliver(id, order.From, func(holder *voter) { n.copy(holder, id, order) })
	}
}

// sent is one bid's copy.
type sent struct {
	auditor, to roster.RelayID
	ref         auction.Ref
}

func (n *network) copy(holder *voter, id roster.RelayID, order repair.Copy) {
	refs := slices.DeleteFunc(slices.Clone(order.Refs), func(ref auction.Ref) bool {
		return !slices.Contains(holder.disk, ref) || slices.Contains(holder.stuck, ref)
	})
	if len(refs) == 0 || !holder.machine.Serves(id) {
		return
	}
	for _, ref := range refs {
		n.sent = append(n.sent, sent{order.Auditor, id, ref})
	}
	n.deliver(order.From, id, func(to *voter) {
		for _, ref := range refs {
			if !slices.Contains(to.disk, ref) {
				to.disk = append(to.disk, ref)
			}
		}
		to.unreadable = slices.DeleteFunc(slices.Clone(to.unreadable), func(ref auction.Ref) bool { return slices.Contains(refs, ref) })
		to.machine.Copied(n.now, order.Auditor, repair.Stored{First: order.Refs[0]})
	})
}

// inventory makes small pages, so that a short history takes several.
func (v *voter) inventory(query repair.Query) *repair.Inventory {
	if v.unlisted {
		return &repair.Inventory{Round: query.Round, Failed: true}
	}
	inventory := repairtest.Disk{Bids: v.disk, Unreadable: v.unreadable, Proofs: v.proofs, Width: repair.RangeWidth, PageBids: 40, PageSeals: 4}.Answer(query)
	inventory.Writable, inventory.KeepsFrom = !v.full, v.keepsFrom
	v.listed += len(inventory.Refs)
	return inventory
}

func (n *network) run(d time.Duration) {
	for end := n.now + d; n.now < end; {
		n.now += step
		for _, event := range n.events[n.now] {
			event()
		}
		delete(n.events, n.now)
		for id, v := range n.voters {
			if v.machine == nil {
				continue
			}
			if v.machine.NextWake() <= n.now {
				v.machine.Tick(n.now)
			}
			n.perform(roster.RelayID(id), v)
		}
	}
}

func (n *network) isPending() bool {
	return slices.ContainsFunc(n.voters, func(v *voter) bool { return v.machine != nil && v.machine.Progress(n.now).Pending > 0 })
}

// settle runs until nothing is pending, and returns how long that took.
func (n *network) settle() time.Duration {
	n.t.Helper()
	start := n.now
	for n.isPending() {
		require.Less(n.t, n.now-start, 10*time.Minute, "repair never finished")
		n.run(10 * step)
	}
	return n.now - start
}

// requireSafe checks that every bid has enough copies on running voters.
func (n *network) requireSafe() {
	n.t.Helper()
	for _, ref := range n.bids {
		holds := func(id roster.RelayID) bool {
			return n.voters[id].machine != nil && slices.Contains(n.voters[id].disk, ref)
		}
		require.True(n.t, n.roster.MostRegions(func(region roster.Region) bool {
			return n.roster.Count(region, holds) >= n.roster.Copies(region)
		}), "a bid of slot %d is short of copies", ref.Slot)
	}
}

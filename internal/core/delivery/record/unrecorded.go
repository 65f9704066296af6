package record

import (
	"cmp"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/blame"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/claims"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/locate"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// lastLooks is how often a working node is asked for a block whose slot has left the window.
const lastLooks = 3

// slowLooks follow those after a restart, since the nodes may be catching up too. Each waits twice as long as the last.
const slowLooks = 10

// awaitedSlots is how long a row waits for voters that are away. A restart begins that again.
const awaitedSlots = 1 << slowLooks

// unrecorded is a sale that has no row, or one in doubt. The nodes that would have shown its block may all have been down, or most voters.
type unrecorded struct {
	claims.KeptSale
	published, kept bool
	looks           int
	nextLook        time.Duration
	// awaits are the voters that may yet end the doubt. There is nothing to learn unless one is in reach, with a quorum.
	awaits []roster.RelayID
	// intact are the voters that have told of all their copies, which are in bids and copies. That stands though their disks are lost later.
	intact []roster.RelayID
	bids   []*auction.Bid
	copies []locate.Replica
}

// KeepUnrecorded comes before slots are dropped.
func (d *Recorder) KeepUnrecorded() {
	for t, c := range d.claims.Every {
		for _, s := range c.Sales {
			if t.Slot < d.Window.Oldest() && d.Self.Voter && !c.Recorded {
				d.unrecorded = append(d.unrecorded, &unrecorded{KeptSale: s.Kept(), published: c.IsPublished(s.Root), nextLook: d.After(0)})
			}
		}
	}
	slices.SortStableFunc(d.unrecorded, func(a, b *unrecorded) int {
		return cmp.Or(cmp.Compare(a.Key.Slot, b.Key.Slot), slices.Compare(a.Root[:], b.Root[:]), a.Key.Compare(b.Key))
	})
}

// Kept takes back a sale of an earlier run.
func (d *Recorder) Kept(sale claims.KeptSale) {
	d.unrecorded = append(d.unrecorded, &unrecorded{KeptSale: sale, kept: true, nextLook: d.After(0)})
}

// recordLater has a voter try again. The sale is with a quorum, so a follower need not.
func (d *Recorder) recordLater(r *recording) {
	s := r.search
	u := &unrecorded{KeptSale: r.sale, looks: r.looks + 1, bids: slices.Clone(s.Bids), copies: slices.Clone(s.Copies)}
	// A voter that is still recovering may yet vouch for its disk, though never for an earlier roster's slot.
	mayYetVouch := u.looks <= lastLooks+slowLooks && !d.Node.Inherited(u.Key.Slot)
	for _, id := range d.Roster.AllVoters() {
		if s.Intact(id) {
			u.intact = append(u.intact, id)
		}
		if !s.Replied(id) || mayYetVouch && s.Replies[id].Partial && !s.Intact(id) {
			u.awaits = append(u.awaits, id)
		}
	}
	if d.Self.Voter && len(u.awaits) > 0 {
		u.Imported, u.nextLook = true, d.After(d.pauseAfter(u.looks))
		d.unrecorded = append(d.unrecorded, u)
	}
}

func (d *Recorder) pauseAfter(looks int) time.Duration {
	return d.SlotDuration << min(max(looks-lastLooks, 0), slowLooks)
}

func (d *Recorder) lookAgain(u *unrecorded) (over bool) {
	if u.Imported {
		isBack := func(id roster.RelayID) bool { return d.Peers.Able(id, message.Answers, d.Now) }
		if d.Due(u.nextLook) && (u.awaits == nil || slices.ContainsFunc(u.awaits, isBack) && d.Roster.IsQuorum(isBack)) {
			d.standIn(u)
			return true
		}
		return u.awaits != nil && u.Key.Slot+awaitedSlots < d.Window.Oldest()
	}
	if !d.Node.FeedConnected() || !d.Due(u.nextLook) {
		return false
	}
	most := lastLooks
	if u.kept {
		most += slowLooks
	}
	if u.looks++; u.looks <= most {
		d.Emit(blame.Examine{Slot: u.Key.Slot, Root: u.Root, Final: true, Late: true})
		u.nextLook = d.After(d.pauseAfter(u.looks))
	}
	return u.looks > most
}

func (d *Recorder) ExaminedLate(root auction.Hash, verdict auction.Verdict) {
	for _, u := range d.unrecorded {
		if u.Root == root && !u.Imported && (verdict == auction.Broadcast || u.published && verdict.IsImported()) {
			u.Imported, u.looks, u.nextLook = true, 0, d.Now
		}
	}
}

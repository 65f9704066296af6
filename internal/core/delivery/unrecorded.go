package delivery

import (
	"cmp"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/message"
)

// lastLooks is how often a working node is asked for a block whose slot has left the window.
const lastLooks = 3

// slowLooks follow those after a restart, since the nodes may be catching up too. Each waits twice as long as the last.
const slowLooks = 10

// unrecorded is a sale that left the window with no row. The nodes that would have shown its block may all have been down.
type unrecorded struct {
	message.Sale
	published, kept bool
	looks           int
	nextLook        time.Duration
	// search is for the block that the chain has in place of a forgotten sale.
	search *search
}

// keepUnrecorded comes before slots are dropped.
func (d *Deliverer) keepUnrecorded() {
	for slot, state := range d.slots {
		for _, c := range state.claims {
			for _, s := range c.sales {
				if slot < d.window.Oldest() && d.Self.Voter && !c.recorded {
					d.unrecorded = append(d.unrecorded, &unrecorded{Sale: s.Sale, published: c.isPublished(s.Root), nextLook: d.After(0)})
				}
			}
		}
	}
	slices.SortStableFunc(d.unrecorded, func(a, b *unrecorded) int {
		return cmp.Or(cmp.Compare(a.Key.Slot, b.Key.Slot), slices.Compare(a.Root[:], b.Root[:]), a.Key.Compare(b.Key))
	})
}

// Kept takes back a sale of an earlier run.
func (d *Deliverer) Kept(sale message.Sale) {
	d.unrecorded = append(d.unrecorded, &unrecorded{Sale: sale, kept: true, nextLook: d.After(0)})
}

func (d *Deliverer) lookAgain(u *unrecorded) (over bool) {
	if u.search != nil {
		return d.account(u)
	} else if u.Key.Slot >= d.window.Oldest() || !d.node.FeedConnected() || !d.Due(u.nextLook) {
		return false
	}
	most := lastLooks
	if u.kept {
		most += slowLooks
	}
	if u.looks++; u.looks <= most {
		if u.isForgotten() {
			d.Emit(Recall{u.Key.Slot})
		} else {
			d.Emit(Examine{Slot: u.Key.Slot, Root: u.Root, Final: true})
		}
		u.nextLook = d.After(d.SlotDuration << max(u.looks-lastLooks, 0))
	}
	return u.looks > most
}

func (d *Deliverer) examinedLate(root auction.Hash, verdict auction.Verdict) {
	d.unrecorded = slices.DeleteFunc(d.unrecorded, func(u *unrecorded) bool {
		delivered := u.Root == root && (verdict == auction.Broadcast || u.published && verdict.IsImported())
		if delivered {
			d.standIn(u.Sale, u.kept)
		}
		return delivered
	})
}

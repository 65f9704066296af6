package repairer

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/repair"
)

// verdictPatience is how long a disk that may be a snapshot lists nothing, so that a plain reboot does not look like a loss.
const verdictPatience = 5 * time.Second

// queueList drops a query that is repeated while the disk is still at work on it.
func (r *Repairer) queueList(request repair.List) {
	if _, queued := r.listing.LoadOrStore(request, true); !queued && !offer(r.lists, request) {
		r.listing.Delete(request)
	}
}

func (r *Repairer) read(query repair.Query) (*repair.Inventory, error) {
	if query.Sealed {
		summary, err := r.config.Store.Seals(query.Slots.First, query.Slots.Last)
		return &repair.Inventory{Seals: summary.Seals, Proofs: summary.Proofs, Floor: summary.Floor}, err
	}
	held, err := r.config.Store.Inventory(query.Slots.First, query.Slots.Last, min(int(query.Enough), repair.MaxListed))
	return &repair.Inventory{Refs: held.Held, Unreadable: held.Unreadable, Floor: held.Floor}, err
}

func (r *Repairer) list(request repair.List) {
	defer r.listing.Delete(request)
	doubtful := r.config.MayBePutBack != nil && r.config.MayBePutBack()
	disk := r.config.Store
	if doubtful && disk.WholeFrom() != repair.Refilling && time.Since(r.start) < verdictPatience {
		return // the auditor asks again
	}
	inventory, err := r.read(request.Query)
	inventory.Round, inventory.Writable = request.Round, disk.Writable()
	if from := disk.VouchesFrom(); from > 0 {
		// Voters with one retention delete a slot at slightly different times, and must not restore it in between.
		inventory.KeepsFrom = from + 1
	}
	if err != nil {
		r.config.Logger.Warn("cannot list the stored bids", "error", err)
		inventory = &repair.Inventory{Round: request.Round, Failed: true}
	}
	if doubtful {
		inventory.WholeFrom = repair.Refilling
	}
	r.step(func(m *repair.Machine, now time.Duration) { m.Listed(now, request.Auditor, inventory) })
}

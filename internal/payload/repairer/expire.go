package repairer

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/repair"
	"github.com/tollgate-relay/tollgate/internal/payload/store"
)

// auditPatience is how long a full disk waits for audits that have been keeping up.
const auditPatience = 5 * time.Second

// Archive is asked for the disk's bids before a slot, and says how far it has them. Secure is for this relay, and Show for others.
type Archive interface {
	Secure(before auction.Slot) auction.Slot
	Show(before auction.Slot) auction.Slot
}

// Expire deletes the bids before a slot, but only as far as an audit has shown that the voters who
// keep them longer can do without this copy. A disk that takes no more bids does not wait long for that, and has then lost them.
// With an archive, it goes no further than every relay's bids have been archived. It is for one caller at a time.
func (r *Repairer) Expire(before auction.Slot) error {
	if r.config.Archive != nil {
		before = r.archived(before)
	}
	disk := r.config.Store
	var audited, passedOver auction.Slot
	disk.Disown(before)
	r.step(func(m *repair.Machine, _ time.Duration) {
		r.noteLosses(m)
		audited, passedOver = min(before, m.AuditedBelow()), m.PassedOver()
	})
	// Bids that go without having been passed on must leave word of that. No other voter may be left that knows.
	disk.RaiseBookmark(store.Lapsed, min(audited, passedOver))
	if audited == before && before > 0 {
		r.keptUpAt = time.Now()
	}
	if disk.Writable() || audited == before || time.Since(r.keptUpAt) < auditPatience {
		return r.delete(audited)
	}
	if refs, _, err := disk.Refs(audited, before-1, 1); err == nil && len(refs) == 0 {
		return r.delete(before)
	}
	r.warnOfDeletion(before)
	r.recording.Lock()
	defer r.recording.Unlock()
	r.step(func(m *repair.Machine, _ time.Duration) { m.Damaged(repair.Span{First: audited, Last: before - 1}) })
	disk.Doubt() // so that Damaged does not go by the slots of earlier finds
	if r.config.Damaged != nil {
		r.config.Damaged()
	}
	return disk.Abandon(before)
}

func (r *Repairer) delete(before auction.Slot) error {
	r.warnOfDeletion(before)
	return r.config.Store.DeleteBefore(before)
}

// warnOfDeletion must come while the disk still counts as whole, or its traces will not count.
func (r *Repairer) warnOfDeletion(before auction.Slot) {
	if r.config.Deleting != nil && before > r.config.Store.KeepsFrom() {
		r.config.Deleting(before)
	}
}

func (r *Repairer) archived(before auction.Slot) auction.Slot {
	end := r.config.Archive.Secure(before + 1) // an inventory disowns one more slot than has expired
	r.step(func(m *repair.Machine, now time.Duration) {
		if r.noteLosses(m); m.TakeBack() {
			r.config.Store.Reown() // a guess, or a start on a full disk, may also have gone too far
			r.noteLosses(m)
		}
		end = m.Cleared(now, end)
	})
	return max(end, 1) - 1
}

// answerPoll lets the bids of a relay with no archive wait until it gives them up, since it may be about to get one.
func (r *Repairer) answerPoll(before auction.Slot) (below auction.Slot, doubtful bool) {
	if below = min(before, r.config.Store.VouchesFrom()+1); r.config.Archive != nil {
		below = r.config.Archive.Show(before)
	}
	// The archive's own scrub may just have dropped a bid, of which the machine has yet to hear.
	return below, r.config.Store.HasNewDamage() || r.config.MayBePutBack != nil && r.config.MayBePutBack()
}

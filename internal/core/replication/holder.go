package replication

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/placement"
	"github.com/tollgate-relay/tollgate/internal/core/register"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

const (
	// holderSlack is how long a holder may take before another is asked as well.
	holderSlack = 50 * time.Millisecond
	// slowSync is how long its disk may take before it has later bids go elsewhere, and quickSync how long to have them back.
	slowSync, quickSync = 3 * holderSlack, holderSlack / 2
)

// syncing is a copy on its way to this relay's disk.
type syncing struct {
	write       message.Write
	coordinator roster.RelayID
	started     time.Duration
}

// write is a coordinator's work of getting most of its region's voters to sync one copy.
type write struct {
	message.Write
	// bid is nil until the coordinator's own copy has come. Other holders may report before that.
	bid      *auction.Bid
	newBytes int
	// asked lists the holders that have been asked, and of those, failed could not sync and holding have.
	asked, failed, holding []roster.RelayID
	started, hedgeAt       time.Duration
}

// OnCopy takes a payload that has arrived, and is in memory.
func (r *Replicator) OnCopy(order *message.Copy, bid *auction.Bid) {
	group := order.Holders.GroupOf(r.Self.ID)
	if group == nil || !r.Self.Voter {
		return
	}
	if order.Date != nil { // were every Valid lost, only the entry relay would know the bid
		if a, f := r.learn(bid, *order.Date); a != nil {
			r.mergeIfStored(f)
		}
	}
	if bid.Key.Slot >= r.window.Oldest() {
		f := r.factsOf(bid.Key.Slot, bid.StepID())
		f.sentTo, f.marked = append(f.sentTo, order.Holders.Relays()...), f.marked || !order.Staged
	}
	name := message.Write{Slot: bid.Key.Slot, ID: bid.StepID(), Entry: order.Entry, Staged: order.Staged}
	if group[0] == r.Self.ID {
		w := r.write(name)
		if w.bid == nil {
			w.bid, w.newBytes, w.asked = bid, order.NewBytes, slices.Clone(group)
			r.recruit(w, r.lacking(w))
		} else if !r.retry(w) {
			return
		}
	}
	r.syncing = append(r.syncing, syncing{write: name, coordinator: group[0], started: r.Now})
	r.Emit(Persist{Bid: bid, Staged: order.Staged})
}

// retry takes a further copy of a payload, and reports whether this relay should sync it again.
// Holders that have failed get another chance if there are too few others, or one busy moment would refuse the bid.
func (r *Replicator) retry(w *write) (again bool) {
	if r.lacking(w) <= 0 {
		return false
	}
	again = slices.Contains(w.failed, r.Self.ID)
	w.asked = slices.DeleteFunc(w.asked, func(id roster.RelayID) bool { return id != r.Self.ID && slices.Contains(w.failed, id) })
	w.failed = nil
	r.recruit(w, r.lacking(w))
	return again
}

// Persisted takes the outcome of a Persist.
func (r *Replicator) Persisted(job Persist, synced bool) {
	if f := r.facts[job.Bid.StepID()]; f != nil && synced && job.Staged && !f.staged {
		f.staged = true
		r.Stored(r.window.Record(job.Bid.StepID()))
	}
	r.syncing = slices.DeleteFunc(r.syncing, func(s syncing) bool {
		if s.write.ID != job.Bid.StepID() || s.write.Staged != job.Staged {
			return false
		}
		r.Peers.Synced(synced && r.Now-s.started < quickSync)
		r.Send(host.Direct(s.coordinator), &message.Persisted{Write: s.write, Synced: synced})
		return true
	})
}

func (r *Replicator) write(name message.Write) *write {
	for _, w := range r.writes {
		if w.Write == name {
			return w
		}
	}
	w := &write{Write: name, started: r.Now, hedgeAt: host.Forever}
	r.writes = append(r.writes, w)
	r.WakeAt(r.Now + usualLimit)
	return w
}

// lacking returns how many more holders must be asked, even if all that have not failed sync.
func (r *Replicator) lacking(w *write) int {
	return r.Roster.Copies(r.Self.Region) - len(w.asked) + len(w.failed)
}

// recruit asks more of the region's voters to hold a payload.
func (r *Replicator) recruit(w *write, more int) {
	w.hedgeAt = r.After(holderSlack + r.TransferTime(w.newBytes))
	for _, voter := range r.recruits(w, more) {
		w.asked = append(w.asked, voter)
		r.SendPayload(host.Direct(voter), w.bid.Ref(), r.orderOf(w, placement.Placement{{r.Self.ID, voter}}), host.Normal)
	}
}

// recruits returns up to so many voters that have yet to be asked.
func (r *Replicator) recruits(w *write, most int) []roster.RelayID {
	voters := r.candidates(r.Self.Region, w.Slot, r.Roster.RegionOf(w.Entry))
	voters = slices.DeleteFunc(voters, func(id roster.RelayID) bool { return slices.Contains(w.asked, id) })
	return voters[:min(max(most, 0), len(voters))]
}

func (r *Replicator) orderOf(w *write, holders placement.Placement) *message.Copy {
	return &message.Copy{Entry: w.Entry, Holders: holders, NewBytes: w.newBytes, Staged: w.Staged, Raises: w.bid.Raises, Sequence: w.bid.Sequence, Pledged: w.bid.Pledged}
}

func (r *Replicator) onPersisted(holder roster.RelayID, m *message.Persisted) {
	if !slices.Contains(r.Roster.Voters(r.Self.Region), holder) {
		return
	}
	w := r.write(m.Write)
	switch {
	case slices.Contains(w.holding, holder):
	case m.Synced:
		w.holding = append(w.holding, holder)
		r.issueIfHeld(w)
	case !slices.Contains(w.failed, holder):
		if w.failed = append(w.failed, holder); w.bid != nil {
			r.recruit(w, r.lacking(w))
		}
	}
}

func (r *Replicator) issueIfHeld(w *write) {
	if len(w.holding) < r.Roster.Copies(r.Self.Region) {
		// A holder is slow only beside the others. If all are, more copies make it worse.
		if took := r.Now - w.started; r.Now+took > w.hedgeAt {
			w.hedgeAt = r.After(took)
		}
		return
	}
	r.writes = slices.DeleteFunc(r.writes, func(other *write) bool { return other == w })
	if !r.counts(w.Write) { // only the entry relay's scheduler has a use for it
		r.Broadcast(r.Roster.Voters(r.Roster.RegionOf(w.Entry)), &message.Receipt{Write: w.Write, Receipt: register.Receipt{Region: r.Self.Region}})
		return
	}
	receipt := &message.Receipt{Write: w.Write, Receipt: register.Receipt{Region: r.Self.Region, Holders: w.holding}}
	if w.bid != nil && w.Slot >= r.window.Oldest() {
		r.factsOf(w.Slot, w.ID).copy = r.orderOf(w, nil)
		if date := r.stamps.DateOf(w.ID); date != nil {
			receipt.Dated = &message.Dated{Bid: message.ContenderOf(w.bid), Date: *date}
		}
	}
	r.Broadcast(r.Roster.AllVoters(), receipt)
	if entry, known := r.Roster.Member(w.Entry); known && !entry.Voter {
		r.Send(host.Direct(entry.ID), receipt)
	}
}

func (r *Replicator) tickWrites() {
	if len(r.syncing) > 0 && r.Due(r.syncing[0].started+slowSync) {
		r.Peers.StrainDisk(r.Now)
	}
	r.syncing = slices.DeleteFunc(r.syncing, func(s syncing) bool { return r.overdue(s.started) })
	r.writes = slices.DeleteFunc(r.writes, func(w *write) bool {
		// Those not yet asked are a minority, so they are no use until one of the others has synced.
		if w.bid != nil && r.Due(w.hedgeAt) && len(w.holding) > 0 && len(w.holding) < r.Roster.Copies(r.Self.Region) {
			r.hedge(w)
		}
		return r.overdue(w.started)
	})
}

// hedge races the holders that are late, unless the bid is beaten or can do without this region.
func (r *Replicator) hedge(w *write) {
	a, f := r.window.Find(w.bid.Key), r.facts[w.ID]
	if a != nil && a.Passes(w.bid) || f != nil && r.Roster.MostRegions(f.durable.Has) {
		return
	}
	more := len(r.recruits(w, r.Roster.Copies(r.Self.Region)-len(w.holding)))
	if r.overtaken(w.bid) {
		more = min(more, 1) // enough to get round one slow disk
	}
	if r.mayCopy(r.backlogUntil(w.started), w.newBytes, more) {
		r.recruit(w, more)
	}
}

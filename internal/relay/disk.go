package relay

import (
	"context"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/heap"
	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/delivery"
	"github.com/tollgate-relay/tollgate/internal/core/membership"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/core/repair"
	"github.com/tollgate-relay/tollgate/internal/core/replication"
	"github.com/tollgate-relay/tollgate/internal/ops/backup"
)

const diskPoll = 250 * time.Millisecond

// persist and lookUp each carry out an effect, and give the node the outcome.

func (r *Relay) persist(job replication.Persist) {
	heap.GrowStack()
	// The entry relay's list may be behind, but every quorum has a voter that knows of a confirmed ban.
	if r.builders.Standing(job.Bid.Rank.Builder).Banned() || r.isOfAnotherFork(job.Bid) {
		r.driver.step(node.Persisted{Persist: job})
		return
	}
	write := r.store.Put
	if job.Unproved() {
		write = r.store.Stage
	}
	_, p, err := r.payloads.Carried(job.Bid.Ref())
	if err == nil {
		start, stop := time.Now(), r.diskTimer.Start()
		err = write(job.Bid.AsPledged(false), p, r.wallClock())
		stop()
		r.metrics.DiskWrite.Observe(start, &err)
	}
	if err == nil && r.ledger.IsSettled(job.Bid.Key.Slot) {
		err = errSettled
	}
	r.logStep("persisted", job.Bid.Rank.BlockHash)
	r.driver.step(node.Persisted{Persist: job, Synced: err == nil})
	if err != nil {
		r.log.Warn("could not store a bid", "slot", job.Bid.Key.Slot, "error", err)
	}
}

// isOfAnotherFork catches an entry relay whose nodes have missed a fork. Its bid could not be signed, and once saved would hide every lower one.
func (r *Relay) isOfAnotherFork(bid *auction.Bid) bool {
	fork, _ := r.network.ForkAt(bid.Key.Slot)
	header, err := eth.ParseHeader(bid)
	return err == nil && header.Fork != fork
}

func (r *Relay) lookUp(lookup delivery.Lookup) {
	valid, staged, err := savedBids{r}.find(lookup.Slot, lookup.BlockHash)
	lookup.Partial = lookup.Partial || err != nil
	if err != nil && len(valid) == 0 {
		r.log.Warn("could not search the disk", "slot", lookup.Slot, "error", err)
		return
	}
	delivered, _ := r.ledger.DeliveredID(lookup.Slot, lookup.BlockHash, valid...) // if this record fails, other voters have it
	lookup.Settled = r.ledger.Settled(lookup.Slot, lookup.BlockHash)
	if at := r.store.WholeFrom(); at != repair.Refilling && !r.store.Unchecked() {
		lookup.RefilledAt = &at
	}
	if !r.store.Unchecked() && !r.putBack.Load() {
		lookup.KeptFrom = r.store.KeptFrom()
	}
	r.driver.step(node.LookedUp{Lookup: lookup, OnDisk: valid, Staged: staged, Delivered: delivered})
}

func (r *Relay) diskDamaged() {
	losses, damaged := r.store.Losses(), node.Damaged{}
	if losses.Times > 0 && !losses.Unbounded {
		damaged.Before = losses.Last + 1 // which is zero for damage to any slot
	}
	r.driver.step(damaged)
	r.lossesTold.Store(losses.Times)
}

// saveKeptFrom lets later runs vouch for what this one can.
func (r *Relay) saveKeptFrom() {
	var from auction.Slot
	told := r.lossesTold.Load()
	r.driver.inspect(func(l *membership.Epochs, _ node.Time) { from = l.KeptFrom() })
	if err := r.store.SetKeptFrom(from, told); err != nil {
		r.log.Debug("cannot record that the disk has lost nothing", "error", err) // the next save tries again
	}
}

// tendDisk tells the node whether the disk takes payloads, fills the archive, and applies the retention period.
func (r *Relay) tendDisk(ctx context.Context) {
	var retention sync.WaitGroup
	defer retention.Wait()
	if r.archive.filler != nil {
		retention.Go(func() { r.archive.filler.Run(ctx) })
	}
	if r.timetable.Retention > 0 {
		retention.Go(func() { r.applyRetention(ctx) })
	}
	for range wait.Every(ctx, diskPoll) {
		r.driver.step(node.Writable(r.store.Writable()))
	}
}

func (r *Relay) applyRetention(ctx context.Context) {
	position, err := r.beacon.Position(ctx)
	if err != nil {
		return // the relay is stopping
	}
	reach := r.timetable.NewReach(min(position.Head, r.network.SlotAt(r.wallClock())), r.now().Mono)
	for range wait.Every(ctx, diskPoll) {
		backup.Tidy(r.setup.Relay.DataDir)
		now := r.now()
		before := r.timetable.KeepFrom(reach.Follow(r.auctions.Newest(), now.Wall, now.Mono))
		if err := r.repairer.Expire(r.ledger.Expirable(before)); err != nil {
			r.log.Warn("could not delete old bids", "error", err)
		}
	}
}

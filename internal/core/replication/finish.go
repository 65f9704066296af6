package replication

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/placement"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/visibility"
)

// A bid that voters have echoed may have won a date, and no other bid can be served for that. Its entry relay may be dead,
// and gives up on one that is beaten since. So while proposers may be waiting, the coordinators that hold it see it through.

const (
	// maxFinishes is as many tries as a request can wait for.
	maxFinishes = 2
	// nearEnough is more than two relays differ by on a link, so that they cannot each leave a region to the other.
	nearEnough = 2 * time.Millisecond
	// longBacklog is more than a few starved holders cause.
	longBacklog = 400 * time.Millisecond
)

func (r *Replicator) finishStranded() {
	// Its copies may only be waiting for cores, disks or interfaces, and more would wait behind them.
	// Cores that were full earlier are no reason: their queues would have come back by the time that a bid is stranded.
	if !r.node.Asked() || r.Peers.ShortOfCPU(r.Now) && r.Peers.Queueing() > 0 || r.Peers.Backlog() > longBacklog {
		return
	}
	for stranded := range r.stamps.Stranded {
		if r.Peers.Prompt(r.Now)&message.PromptDisk == 0 && !stranded.Lost {
			continue
		}
		f := r.facts[stranded.ID]
		if f == nil || f.bid == nil || f.copy == nil || f.finishes == maxFinishes || f.finishes > 0 && !r.Due(f.finishAt) {
			continue
		}
		r.finish(f, stranded)
		f.finishes, f.finishAt = f.finishes+1, r.After(r.Peers.MajorityRoundTrip(r.Now)+2*r.TransferTime(f.copy.NewBytes))
	}
}

// finish sends a copy to each region that lacks one. On the first try it leaves that to any holder that is nearer,
// but for the entry's own, whose links may be the fault.
func (r *Replicator) finish(f *facts, stranded visibility.Stranded) {
	silent, held := r.stamps.Silent(), f.receipts.Regions()
	lacking := (1<<r.Roster.Regions() - 1) &^ held &^ silent &^ stranded.Awaited
	for region := range lacking.All {
		nearer := func(other roster.Region) bool {
			return other != r.Roster.RegionOf(stranded.Date.Entry) && r.Peers.OneWay(other, region)+nearEnough < r.Peers.OneWay(r.Self.Region, region)
		}
		if f.finishes == 0 && slices.ContainsFunc(slices.Collect((held&^silent).All), nearer) {
			continue
		}
		if coordinator, found := r.finisherIn(region, f); found {
			f.sentTo = append(f.sentTo, coordinator)
			order := *f.copy
			order.Holders, order.Staged, order.Date = placement.At(coordinator), false, &stranded.Date
			r.Counts.Finishes++
			r.SendPayload(host.Direct(coordinator), f.bid.Ref(), &order, host.Normal)
		}
	}
}

// finisherIn prefers a voter that has not been sent the payload. One that has would be sent only its list of pieces, and have to ask for those that were lost.
func (r *Replicator) finisherIn(region roster.Region, f *facts) (_ roster.RelayID, found bool) {
	coordinator, found := r.coordinatorFor(region, f.slot, f.finishes)
	for _, voter := range r.Peers.AbleVoters(region, uint64(f.slot), message.Holds, r.Now) {
		if found && !slices.Contains(f.sentTo, voter) {
			return voter, true
		}
	}
	return coordinator, found
}

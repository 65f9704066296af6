package replication

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/placement"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// Every copy after a launch goes by one rule. A relay that has a bid which is still wanted sends it wherever a receipt
// is neither in hand nor awaited, once no queue can explain that. See journal/further-copies.md.

const (
	// longestLull is how long queues may yield no receipt. It leaves a bid time for another try.
	longestLull = usualLimit / 2
	// lossBacklog is as much backlog as a failure itself causes.
	lossBacklog = 400 * time.Millisecond
	// Where this relay sees a queue, a try may take slowByte for each new byte, up to slowBid.
	slowByte, slowBid = 700 * time.Nanosecond, 2 * time.Second
)

// tries are a relay's further copies of one bid.
type tries struct {
	count int
	// The bid was last sent at sentAt, by this relay or another, and its receipts are due at dueAt.
	sentAt, dueAt time.Duration
}

// need is a bid that lacks receipts.
type need struct {
	*tries
	bid   *auction.Bid
	order *message.Copy
	// lacking are the regions to send it to, by voters that are not among asked if there are any.
	lacking roster.Regions
	asked   []roster.RelayID
	// lost is set if it needs a relay or region that has failed.
	lost bool
}

// mayCopy reports whether so many further copies may leave now, if queues explain a delay until some time. Otherwise it arranges a tick.
func (r *Replicator) mayCopy(queuedUntil time.Duration, newBytes, copies int) bool {
	return copies == 0 || r.Due(queuedUntil) && r.node.Spend(newBytes, copies)
}

// backlogUntil returns until when copies may only be waiting in the network's queues, which more would join. Lost copies look like a
// backlog too, and one that grows while nothing is sent again. But a queue moves, so one that yields no receipt is not believed for long.
func (r *Replicator) backlogUntil(sentAt time.Duration) time.Duration {
	believed := min(sentAt+r.Peers.Backlog(), max(sentAt, r.receiptAt)+longestLull)
	return max(believed, sentAt+r.Peers.CoresBacklog()) // timers measure that one
}

// queuedUntil also allows for a queue here, which no backlog shows yet. A fault on a far link would not keep this region's receipt away, but failing disks would.
func (r *Replicator) queuedUntil(n need) time.Duration {
	home, until := r.Self.Region, r.backlogUntil(n.sentAt)
	if n.lost { // full cores make a live relay seem so
		return max(until-lossBacklog, n.sentAt+r.Peers.CoresBacklog())
	}
	if r.Peers.CoresFull(r.Now) || r.Peers.StoresLate(home, r.Now) || r.canHold(home) && n.lacking.Has(home) {
		return max(until, n.sentAt+min(time.Duration(n.order.NewBytes)*slowByte<<min(n.count, 4), slowBid))
	}
	return until
}

// copyFurther asks a coordinator in each region that lacks a bid. Every other try goes by a detour, and none relies on forwarders.
func (r *Replicator) copyFurther(n need) (asked placement.Placement, sent bool) {
	copies := 0
	for _, region := range r.Peers.Nearest(r.Now) {
		if coordinator, found := r.coordinatorFor(region, n); found && n.lacking.Has(region) {
			asked, copies = append(asked, []roster.RelayID{coordinator}), copies+r.Roster.Copies(region)
		}
	}
	if !r.mayCopy(r.queuedUntil(n), n.order.NewBytes, copies) {
		return nil, false
	}
	for _, coordinator := range asked.Relays() {
		route, order := host.Direct(coordinator), *n.order
		if order.Holders = placement.At(coordinator); n.count%2 == 1 {
			route = r.Detour(coordinator)
		}
		if n.lost && slices.Contains(n.asked, coordinator) {
			r.ResendPayload(route, n.bid.Ref(), &order)
		} else {
			r.SendPayload(route, n.bid.Ref(), &order, host.Normal)
		}
	}
	return asked, true
}

// coordinatorFor picks the voter to ask for a region's receipt, each in turn. A region that seems short of holders
// is passed over, but only until a further try is overdue: that may be the word of a voter that is cut off from its neighbours.
func (r *Replicator) coordinatorFor(region roster.Region, n need) (_ roster.RelayID, found bool) {
	voters := r.candidates(region, n.bid.Key.Slot, r.Self.Region)
	if len(voters) < r.Roster.Copies(region) {
		if n.count == 0 || r.Now < n.dueAt {
			return 0, false
		}
		voters = r.Roster.Voters(region)
	}
	// One that has been sent the payload would get only its list of pieces, and have to ask for those that were lost.
	if at := slices.IndexFunc(voters, func(id roster.RelayID) bool { return !slices.Contains(n.asked, id) }); n.asked != nil && at >= 0 {
		return voters[at], true
	}
	return voters[n.count%len(voters)], true
}

// nextTry notes that a bid has been sent to some holders.
func (r *Replicator) nextTry(t *tries, holders placement.Placement, newBytes int) {
	wait := r.Peers.MajorityRoundTrip(r.Now)
	for _, group := range holders {
		wait = max(wait, r.RoundTripTo(group[0]))
	}
	t.sentAt, t.dueAt = r.Now, r.After(wait+2*r.TransferTime(newBytes)+retrySlack)
}

func (r *Replicator) allRegions() roster.Regions { return 1<<r.Roster.Regions() - 1 }

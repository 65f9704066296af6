package node

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/gossip"
	"github.com/tollgate-relay/tollgate/internal/core/headers"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/netclock"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// skewLimit is the clock error worth telling an operator about.
const skewLimit = 4 * time.Millisecond

var (
	catchingUp = auction.Refuse(auction.Unavailable, "this relay has just started, and is catching up with a quorum")
	noWitness  = auction.Refuse(auction.Unavailable, "this voter's disk is empty or a copy, and it waits to hear from other voters")
)

// Counts are totals since the node started.
type Counts struct {
	Offers, Uploads, Replicated, Retries, Saved, Finishes uint64
}

// Plus adds up the counts of two nodes.
func (c Counts) Plus(other Counts) Counts {
	return Counts{
		Offers: c.Offers + other.Offers, Uploads: c.Uploads + other.Uploads, Replicated: c.Replicated + other.Replicated,
		Retries: c.Retries + other.Retries, Saved: c.Saved + other.Saved, Finishes: c.Finishes + other.Finishes,
	}
}

func (n *Node) counts() Counts {
	admitted, replicated := n.admission.Counts, n.replication.Counts
	return Counts{Offers: admitted.Offers, Uploads: admitted.Uploads, Replicated: replicated.Started, Retries: replicated.Retries, Saved: replicated.Saved, Finishes: replicated.Finishes}
}

// Newest returns the slot of the newest auction heard of.
func (n *Node) Newest() auction.Slot { return n.window.Newest() }

// Snapshot returns the winners as of the latest event.
func (n *Node) Snapshot() *headers.Snapshot { return n.headers.Snapshot() }

// Status is a snapshot for operators.
type Status struct {
	// Roster is for the caller to note which node this is.
	Roster roster.Fingerprint
	Newest auction.Slot
	// Staleness is the age of the relay's freshness for most regions.
	Staleness time.Duration
	Regions   []RegionStatus
	Auctions  []AuctionStatus
	// ClockAhead is how far this relay's wall clock is ahead of network time.
	ClockAhead time.Duration
	Skewed     []netclock.Skew
	// Undeliverable says why no header is signed, though the relay may be fresh.
	Undeliverable *auction.Refusal
	Counts        Counts
	// Tasks counts the requests and copies in hand, apart from queued bids.
	Tasks int
}

// RegionStatus is how one region looks from here.
type RegionStatus struct {
	Fresh     bool
	Staleness time.Duration
	RoundTrip time.Duration
	// Detoured means that messages for its voters go through another relay.
	Detoured bool
	// VotersUp answer. Of those, VotersHolding have a working disk, and VotersPublishing a working beacon node.
	VotersUp, VotersHolding, VotersPublishing int
	// Up are the voters that answer, and Indirect those of them to which messages go through another relay.
	Up, Indirect []roster.RelayID
}

// AuctionStatus is how one auction looks from here.
type AuctionStatus struct {
	Key auction.Key
	// Top is the best bid stored, visible or not.
	Top     *auction.Bid
	Waiting int
}

// Ready returns the reason, if any, why this relay cannot take its full part in the newest auction.
func (n *Node) Ready(now Time) *auction.Refusal {
	n.begin(now)
	switch slot := n.gossip.SlotToServe(); {
	case len(n.recovery.WaitsFor()) > 0:
		return noWitness
	case n.Self.Voter && n.recovery.Floor() > slot:
		return catchingUp
	case !n.gossip.FreshFor(slot):
		return n.gossip.WhyStale()
	}
	return nil
}

// Status describes the node. It has no effects.
func (n *Node) Status(now Time) Status {
	n.begin(now)
	status := Status{Newest: n.window.Newest(), Counts: n.counts()}
	status.Tasks = n.admission.Tasks() + n.replication.Tasks() + n.lanes.Tasks() + n.headers.Waiting() + n.delivery.Tasks()
	status.Staleness = n.Now - n.gossip.FreshAt(n.gossip.SlotToServe())
	status.Undeliverable = n.delivery.WhyNotDeliver(n.gossip.SlotToServe())
	status.ClockAhead, status.Skewed = n.Wall-n.NetworkTime, n.clock.Skewed(skewLimit)
	for region := range n.Roster.Regions() {
		staleness := n.Now - n.gossip.RegionFreshAt(region, n.gossip.SlotToServe())
		able := func(job message.Abilities) int {
			return n.Roster.Count(region, func(id roster.RelayID) bool { return n.Peers.Able(id, job, n.Now) })
		}
		up := n.Peers.VotersUp(region, n.Now)
		status.Regions = append(status.Regions, RegionStatus{
			Up: up, Indirect: slices.DeleteFunc(slices.Clone(up), func(id roster.RelayID) bool { return n.Peers.Hop(id) == id }),
			Fresh:     staleness < gossip.MaxStaleness,
			Staleness: staleness,
			RoundTrip: n.Peers.RoundTrip(region),
			Detoured:  region != n.Self.Region && n.Roster.MostVoters(region, func(id roster.RelayID) bool { return n.Peers.Hop(id) != id }),
			VotersUp:  able(message.Answers), VotersHolding: able(message.Holds), VotersPublishing: able(message.Publishes),
		})
	}
	for _, a := range n.window.Auctions() {
		status.Auctions = append(status.Auctions, AuctionStatus{Key: a.Key, Top: a.Lanes().Winner(a.Key, &a.Register, host.Forever, n.Now), Waiting: n.admission.Waiting(a.Key)})
	}
	return status
}

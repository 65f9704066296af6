package node

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/admission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/peers"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

const (
	// launchSlack is how much longer than the links explain a launch may take
	// before it is tried another way.
	launchSlack = 60 * time.Millisecond
	launchLimit = 3 * time.Second
	// warmAfter is how long a saved bid must stay on top to be worth copying to
	// the remaining regions.
	warmAfter = 200 * time.Millisecond
)

var notSaved = auction.Refuse(auction.Unavailable, "a majority of regions did not confirm the bid in time")

// launch is the entry relay's work of getting one validated bid stored and voted for.
type launch struct {
	upload  admission.Upload
	lot     *lot
	record  *record
	ticket  Ticket
	votes   ballot
	started time.Duration

	attempts int
	retryAt  time.Duration
	// relying lists the carrier of the latest attempt, and those of its leads that seemed alive.
	relying []roster.RelayID
	// warmAt is set once the bid has been acknowledged.
	warmAt *time.Duration
}

func (n *Node) launch(w *admission.Waiting) {
	n.sources.Leave(&w.Offer)
	n.counts.Launches++
	l, r := n.learn(w.Upload.Bid)
	la := &launch{upload: *w.Upload, lot: l, record: r, ticket: w.Ticket, votes: ballot{}, started: n.now}
	n.launches = append(n.launches, la)
	n.attempt(la)
}

// noteFlight parks lower bids behind a launched one. Launching it again does not renew that.
func (n *Node) noteFlight(l *lot, r *record) {
	if !r.launched {
		r.launched, r.launchedAt = true, n.now
	}
	if r.heardAt = n.now; !slices.Contains(l.inFlight, r) {
		l.inFlight = append(l.inFlight, r)
	}
}

// attempt asks for the votes and receipts that are missing. The first attempt
// copies the payload to just the nearest majority of regions, as farther ones
// would not get it stored any sooner. Later ones try every region.
func (n *Node) attempt(la *launch) {
	n.noteFlight(la.lot, la.record)
	ask := &message.Launch{Asked: n.stamp(), Bid: *la.upload.Bid, Receipts: la.record.receipts}
	if !la.lot.anySaved {
		ask.Opening = la.lot.opening
	}
	n.canvass(ask, la.votes.counts(n.now), la.attempts > 0)

	regions := n.regionsToHold(la)
	if la.attempts == 0 {
		regions = regions[:min(len(regions), n.roster.Majority())]
	}
	la.relying = nil
	if !la.record.stored {
		n.copyTo(la, regions)
	}
	wait := launchSlack + n.transferTime(la.upload.Bytes)
	if len(regions) > 0 {
		wait += n.peers.RoundTrip(regions[len(regions)-1])
	}
	la.attempts++
	la.retryAt = n.after(wait)
}

func (n *Node) laneOf(la *launch) peers.Lane {
	return peers.Lane{Slot: la.record.slot, Entry: n.self.Region}
}

// regionsToHold returns the regions that could give a receipt, nearest first.
func (n *Node) regionsToHold(la *launch) []roster.Region {
	return slices.DeleteFunc(n.peers.Nearest(n.now), func(region roster.Region) bool { return len(n.leadsIn(region, la)) == 0 })
}

// leadsIn returns the voters worth asking for a region's receipt. A region that
// seems short of holders is passed over, but only twice: that may be the word of
// a voter that is cut off from its neighbours.
func (n *Node) leadsIn(region roster.Region, la *launch) []roster.RelayID {
	switch lineup := n.peers.Lineup(region, n.laneOf(la), message.Holds, n.now); {
	case len(lineup) >= n.roster.Copies(region):
		return lineup
	case la.attempts < 2:
		return nil
	}
	return n.roster.Voters(region)
}

// likelyHolders foretells which voters a launch's first leads will recruit.
func (n *Node) likelyHolders(slot auction.Slot) (holders [][]roster.RelayID) {
	for _, region := range n.peers.Nearest(n.now) {
		lineup := n.peers.Lineup(region, peers.Lane{Slot: slot, Entry: n.self.Region}, message.Holds, n.now)
		if copies := n.roster.Copies(region); len(lineup) >= copies && len(holders) < n.roster.Majority() {
			holders = append(holders, lineup[:copies])
		} else if region == n.self.Region {
			return nil // stripes go by way of this region's holders
		}
	}
	return holders
}

// copyTo ships the payload to a lead in each region that has given no receipt. From
// the third attempt on, every other one goes through a random voter, the carrier.
func (n *Node) copyTo(la *launch, regions []roster.Region) {
	order := &message.Copy{Entry: n.self.ID, Bytes: la.upload.Bytes}
	for _, region := range regions {
		if !la.record.receipts.Has(region) {
			lineup := n.leadsIn(region, la)
			order.Leads = append(order.Leads, lineup[max(la.attempts-1, 0)%len(lineup)])
		}
	}
	if len(order.Leads) == 0 {
		return
	}
	carrier := n.self.ID
	if la.attempts >= 2 && la.attempts%2 == 0 {
		carrier = n.detour(n.gateFor(la.record.slot)).hop
	}
	seemsDead := func(lead roster.RelayID) bool { return !n.peers.Able(lead, message.Answers, n.now) }
	la.relying = append(slices.DeleteFunc(slices.Clone(order.Leads), seemsDead), carrier)
	if carrier == n.self.ID {
		n.onCopy(direct(carrier), order, Cargo{Bid: la.upload.Bid, NewBytes: la.upload.NewBytes})
		return
	}
	n.ship(direct(carrier), la.upload.Bid.Ref(), order, Normal)
}

func (n *Node) transferTime(bytes int) time.Duration {
	return time.Duration(bytes) * time.Second / time.Duration(n.config.LaunchBytesPerSecond)
}

func (n *Node) onVote(from route, vote *message.Vote) {
	if vote.Asked.Boot != n.boot {
		return
	}
	for _, la := range n.launches {
		if la.upload.Bid.ID == vote.ID {
			la.votes.add(from.peer, vote.Asked)
			la.record.stored = la.record.stored || vote.Stored
			n.acknowledgeIfSaved(la)
		}
	}
}

// acknowledgeIfSaved answers the builder once the bid is stored and a quorum has
// it or better. Being stored is not enough: were this relay to die, a reader
// could be fresh for most regions and still not have heard of the bid.
func (n *Node) acknowledgeIfSaved(la *launch) {
	if la.warmAt == nil && la.record.stored && n.roster.IsQuorum(la.votes.counts(n.now)) {
		warmAt := n.after(warmAfter)
		la.warmAt, la.lot.anySaved = &warmAt, true
		n.counts.Saved++
		n.emit(Answer{Ticket: la.ticket, Bid: la.upload.Bid})
	}
}

func (n *Node) tickLaunches() {
	n.launches = slices.DeleteFunc(n.launches, n.superviseLaunch)
}

func (n *Node) superviseLaunch(la *launch) (finished bool) {
	beaten := la.lot.outbids(&la.upload.Bid.Rank)
	switch {
	case la.warmAt != nil:
		if beaten || !n.due(*la.warmAt) {
			return beaten
		}
		la.attempts = 0
		n.copyTo(la, n.regionsToHold(la))
		return true
	case !n.due(la.retryAt) && !n.reliesOnTheDead(la):
		return false
	case beaten && !la.record.stored:
		// More copies of a loser would only add to whatever is slowing things down.
		n.refuse(la.ticket, outbid)
		return true
	case n.now-la.started > launchLimit:
		n.refuse(la.ticket, notSaved)
		return true
	case !la.record.stored && n.overtaken(la.lot, la.upload.Bid):
		// Likewise while a better bid is still being tried. Were all to try again at
		// once, a stall of the disks or links would turn into a flood.
		la.retryAt, la.relying = n.after(launchSlack), nil
		return false
	}
	n.counts.Retries++
	n.attempt(la)
	return false
}

func (n *Node) reliesOnTheDead(la *launch) bool {
	return !la.record.stored && slices.ContainsFunc(la.relying, func(id roster.RelayID) bool {
		return id != n.self.ID && !la.record.receipts.Has(n.roster.RegionOf(id)) && !n.peers.Able(id, message.Answers, n.now)
	})
}

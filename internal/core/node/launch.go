package node

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/admission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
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
	request host.RequestID
	votes   host.Votes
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
	la := &launch{upload: *w.Upload, lot: l, record: r, request: w.Request, votes: host.Votes{}, started: n.Now}
	n.launches = append(n.launches, la)
	n.attempt(la)
}

// noteFlight parks lower bids behind a launched one. Launching it again does not renew that.
func (n *Node) noteFlight(l *lot, r *record) {
	if !r.launched {
		r.launched, r.launchedAt = true, n.Now
	}
	if r.heardAt = n.Now; !slices.Contains(l.inFlight, r) {
		l.inFlight = append(l.inFlight, r)
	}
}

// attempt asks for the votes and receipts that are missing. The first attempt
// copies the payload to just the nearest majority of regions, as farther ones
// would not get it stored any sooner. Later ones try every region.
func (n *Node) attempt(la *launch) {
	n.noteFlight(la.lot, la.record)
	ask := &message.Launch{Asked: n.Stamp(), Bid: *la.upload.Bid, Receipts: la.record.receipts}
	if !la.lot.anySaved {
		ask.Opening = la.lot.Opening
	}
	n.Canvass(ask, la.votes.Unexpired(n.Now), la.attempts > 0)

	regions := n.regionsToHold(la)
	if la.attempts == 0 {
		regions = regions[:min(len(regions), n.Roster.Majority())]
	}
	la.relying = nil
	if !la.record.stored {
		n.copyTo(la, regions)
	}
	wait := launchSlack + n.transferTime(la.upload.Bytes)
	if len(regions) > 0 {
		wait += n.Peers.RoundTrip(regions[len(regions)-1])
	}
	la.attempts++
	la.retryAt = n.After(wait)
}

func (n *Node) laneOf(la *launch) peers.Lane {
	return peers.Lane{Slot: la.record.slot, Entry: n.Self.Region}
}

// regionsToHold returns the regions that could give a receipt, nearest first.
func (n *Node) regionsToHold(la *launch) []roster.Region {
	return slices.DeleteFunc(n.Peers.Nearest(n.Now), func(region roster.Region) bool { return len(n.leadsIn(region, la)) == 0 })
}

// leadsIn returns the voters worth asking for a region's receipt. A region that
// seems short of holders is passed over, but only twice: that may be the word of
// a voter that is cut off from its neighbours.
func (n *Node) leadsIn(region roster.Region, la *launch) []roster.RelayID {
	switch lineup := n.Peers.Lineup(region, n.laneOf(la), message.Holds, n.Now); {
	case len(lineup) >= n.Roster.Copies(region):
		return lineup
	case la.attempts < 2:
		return nil
	}
	return n.Roster.Voters(region)
}

// likelyHolders foretells which voters a launch's first leads will recruit.
func (n *Node) likelyHolders(slot auction.Slot) (holders [][]roster.RelayID) {
	for _, region := range n.Peers.Nearest(n.Now) {
		lineup := n.Peers.Lineup(region, peers.Lane{Slot: slot, Entry: n.Self.Region}, message.Holds, n.Now)
		if copies := n.Roster.Copies(region); len(lineup) >= copies && len(holders) < n.Roster.Majority() {
			holders = append(holders, lineup[:copies])
		} else if region == n.Self.Region {
			return nil // stripes go by way of this region's holders
		}
	}
	return holders
}

// copyTo ships the payload to a lead in each region that has given no receipt. From
// the third attempt on, every other one goes through a random voter, the carrier.
func (n *Node) copyTo(la *launch, regions []roster.Region) {
	order := &message.Copy{Entry: n.Self.ID, Bytes: la.upload.Bytes}
	for _, region := range regions {
		if !la.record.receipts.Has(region) {
			lineup := n.leadsIn(region, la)
			order.Leads = append(order.Leads, lineup[max(la.attempts-1, 0)%len(lineup)])
		}
	}
	if len(order.Leads) == 0 {
		return
	}
	carrier := n.Self.ID
	if la.attempts >= 2 && la.attempts%2 == 0 {
		carrier = n.Detour(n.gateFor(la.record.slot)).Hop
	}
	seemsDead := func(lead roster.RelayID) bool { return !n.Peers.Able(lead, message.Answers, n.Now) }
	la.relying = append(slices.DeleteFunc(slices.Clone(order.Leads), seemsDead), carrier)
	if carrier == n.Self.ID {
		n.onCopy(host.Direct(carrier), order, Cargo{Bid: la.upload.Bid, NewBytes: la.upload.NewBytes})
		return
	}
	n.SendPayload(host.Direct(carrier), la.upload.Bid.Ref(), order, host.Normal)
}

func (n *Node) transferTime(bytes int) time.Duration {
	return time.Duration(bytes) * time.Second / time.Duration(n.config.LaunchBytesPerSecond)
}

func (n *Node) onVote(from host.Route, vote *message.Vote) {
	if vote.Asked.Boot != n.Boot {
		return
	}
	for _, la := range n.launches {
		if la.upload.Bid.ID == vote.ID {
			la.votes.Add(from.Peer, vote.Asked)
			la.record.stored = la.record.stored || vote.Stored
			n.acknowledgeIfSaved(la)
		}
	}
}

// acknowledgeIfSaved answers the builder once the bid is stored and a quorum has
// it or better. Being stored is not enough: were this relay to die, a reader
// could be fresh for most regions and still not have heard of the bid.
func (n *Node) acknowledgeIfSaved(la *launch) {
	if la.warmAt == nil && la.record.stored && n.Roster.IsQuorum(la.votes.Unexpired(n.Now)) {
		warmAt := n.After(warmAfter)
		la.warmAt, la.lot.anySaved = &warmAt, true
		n.counts.Saved++
		n.Emit(host.Answer{Request: la.request, Bid: la.upload.Bid})
	}
}

func (n *Node) tickLaunches() {
	n.launches = slices.DeleteFunc(n.launches, n.superviseLaunch)
}

func (n *Node) superviseLaunch(la *launch) (finished bool) {
	beaten := la.lot.Outbids(&la.upload.Bid.Rank)
	switch {
	case la.warmAt != nil:
		if beaten || !n.Due(*la.warmAt) {
			return beaten
		}
		la.attempts = 0
		n.copyTo(la, n.regionsToHold(la))
		return true
	case !n.Due(la.retryAt) && !n.reliesOnTheDead(la):
		return false
	case beaten && !la.record.stored:
		// More copies of a loser would only add to whatever is slowing things down.
		n.Refuse(la.request, outbid)
		return true
	case n.Now-la.started > launchLimit:
		n.Refuse(la.request, notSaved)
		return true
	case !la.record.stored && n.overtaken(la.lot, la.upload.Bid):
		// Likewise while a better bid is still being tried. Were all to try again at
		// once, a stall of the disks or links would turn into a flood.
		la.retryAt, la.relying = n.After(launchSlack), nil
		return false
	}
	n.counts.Retries++
	n.attempt(la)
	return false
}

func (n *Node) reliesOnTheDead(la *launch) bool {
	return !la.record.stored && slices.ContainsFunc(la.relying, func(id roster.RelayID) bool {
		return id != n.Self.ID && !la.record.receipts.Has(n.Roster.RegionOf(id)) && !n.Peers.Able(id, message.Answers, n.Now)
	})
}

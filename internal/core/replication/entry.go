package replication

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/placement"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/window"
)

const (
	// retrySlack is how much longer than the links explain an attempt may take.
	retrySlack = 60 * time.Millisecond
	// spreadAfter is how long a saved bid must stay on top to be worth copying to the remaining regions.
	spreadAfter = 200 * time.Millisecond
)

var notSaved = auction.Refuse(auction.Unavailable, "a majority of regions did not confirm the bid in time")

// Outbid is the refusal of a bid that a stored one beats. It is made once, so that such a bid allocates nothing.
var Outbid = auction.Refuse(auction.Outbid, "a better bid is already stored")

// replication is an entry relay's work of getting one valid bid stored and voted for.
type replication struct {
	Upload
	request host.RequestID
	auction *window.Auction
	facts   *facts
	votes   host.Votes
	date    message.Date
	started time.Duration

	// tries are due again, once it is saved, when it should be spread.
	tries
	saved bool
	// votesDue is when the votes that follow the latest attempt's receipts should be in.
	votesDue time.Duration
	// relying lists the relays without which a region's awaited receipt cannot come.
	relying []roster.RelayID
	// unanswered are the regions that got the first attempt's copies, until they count as remiss.
	unanswered roster.Regions
}

// Stage has a bid stored while its slow checks run. Nothing comes of that unless Start follows.
func (r *Replicator) Stage(upload Upload, holders placement.Placement) {
	// A signed block may not tell two of its bids apart, so the second is served only once disks show that it is valid. Its bytes are there already.
	bid := upload.Bid
	other := func(known *window.Record) bool { return known.Bid.ID != bid.ID }
	if r.PayloadDue(bid.Key.Slot) == 0 || !slices.ContainsFunc(r.window.RecordsOf(bid.Key.Slot, bid.Rank.BlockHash), other) {
		r.noteLaunch(r.factsOf(bid.Key.Slot, bid.StepID()), upload, holders, true)
		r.copyTo(upload, holders, nil)
	}
}

// Pledge has a pledged bid stored and served. Nothing is tried again and nobody votes, since Start follows if the bid passes.
func (r *Replicator) Pledge(upload Upload, holders placement.Placement) {
	host.Assert(upload.Bid.Pledged, "only a pledged bid is served unproved")
	a, f, date := r.launch(upload, holders)
	news := &message.Valid{Asked: r.Stamp(), Bid: *upload.Bid, Date: date, SentTo: holders.Relays(), Gap: r.pace.Gap, Floor: r.soonest()}
	if r.savedIn != a.Key {
		news.Opening = a.Opening
	}
	r.Broadcast(r.Roster.AllVoters(), news)
	r.noteInFlight(f)
}

// Start replicates a valid bid of an auction in the window, and answers the request when that is done.
func (r *Replicator) Start(request host.RequestID, upload Upload, holders placement.Placement) {
	a, f, date := r.launch(upload, holders)
	r.Counts.Started++
	x := &replication{Upload: upload, request: request, auction: a, facts: f, votes: host.Votes{}, date: date, started: r.Now, unanswered: r.regionsOf(holders)}
	r.replications = append(r.replications, x)
	r.attempted(x, holders)
}

// launch dates a bid that may be served, and sends it to its holders.
func (r *Replicator) launch(upload Upload, holders placement.Placement) (*window.Auction, *facts, message.Date) {
	f := r.factsOf(upload.Bid.Key.Slot, upload.Bid.StepID())
	r.noteLaunch(f, upload, holders, false)
	date := r.date(f, holders)
	a, _ := r.learn(upload.Bid, date)
	host.Assert(a != nil, "only a bid in the window is replicated")
	r.copyTo(upload, holders, &date)
	return a, f, date
}

// copyTo sends a payload, which is staged if it has no date.
func (r *Replicator) copyTo(upload Upload, holders placement.Placement, date *message.Date) {
	if r.Striped(holders) {
		send := host.SendPayload{To: holders, Ref: upload.Bid.Ref(), Message: r.order(upload, holders, date), Urgency: host.Normal}
		send.Neighbours = r.Peers.QuickVoters(r.Self.Region, r.Now)
		if !upload.Metered {
			send.Metered = upload.Bid
		}
		r.Emit(send)
		return
	}
	for _, group := range slices.Backward(holders) {
		r.SendPayload(host.Direct(group[0]), upload.Bid.Ref(), r.order(upload, placement.At(group[0]), date), host.Normal)
	}
}

func (r *Replicator) order(upload Upload, holders placement.Placement, date *message.Date) *message.Copy {
	return &message.Copy{Entry: r.Self.ID, Holders: holders, NewBytes: upload.NewBytes, Staged: date == nil, Date: date, Raises: upload.Bid.Raises, Sequence: upload.Bid.Sequence, Pledged: upload.Bid.Pledged}
}

// attempted follows the sending of a payload. It asks for the votes, and sets the time to try again.
func (r *Replicator) attempted(x *replication, holders placement.Placement) {
	ask := &message.Valid{Asked: r.Stamp(), Bid: *x.Bid, Date: x.date, Receipts: x.facts.receipts}
	if x.count == 0 {
		ask.SentTo, ask.StrangersBytes = holders.Relays(), x.StrangersBytes
	}
	if x.count == 0 && !x.Metered { // or its pledge was the launch that other regions go by
		ask.Gap, ask.Floor = r.pace.Gap, r.soonest()
	}
	if r.savedIn != x.Bid.Key {
		ask.Opening = x.auction.Opening
	}
	// A vote also tells of receipts, so while any is missing even those who have voted are asked.
	voted, durable := x.votes.Unexpired(r.Now), r.durable(x)
	r.Canvass(ask, func(voter roster.RelayID) bool { return durable && voted(voter) }, x.count > 0)
	r.noteInFlight(x.facts)
	r.node.SeekSecond(x.Bid, x.count > 0)

	r.nextTry(&x.tries, holders, x.NewBytes)
	x.votesDue, x.relying = x.dueAt+r.Peers.Reach(r.Now), append(x.relying, holders.Relays()...)
}

func (r *Replicator) onVote(voter roster.RelayID, vote *message.Vote) {
	if vote.Asked.Boot != r.Boot {
		return
	}
	for _, x := range r.replications {
		if x.Bid.StepID() == vote.ID {
			x.votes.Add(voter, vote.Asked)
			x.facts.durable |= vote.Durable
		}
	}
	r.acknowledgeIfSaved(vote.ID)
}

func (r *Replicator) durable(x *replication) bool { return r.Roster.MostRegions(x.facts.durable.Has) }

// acknowledgeIfSaved answers the builder once the bid is durable and a quorum has
// it or better. Being durable is not enough: were this relay to die, a reader
// could be fresh for most regions and still not have heard of the bid.
// Votes for a beaten bid do not show that it has its second opinion.
func (r *Replicator) acknowledgeIfSaved(id auction.Hash) {
	for _, x := range r.replications {
		if x.Bid.StepID() != id {
			continue
		}
		if r.remiss &^= x.facts.durable; !x.saved && r.durable(x) && !x.facts.unseconded && r.Roster.IsQuorum(x.votes.Unexpired(r.Now)) {
			x.saved, x.dueAt, r.savedIn = true, r.After(spreadAfter), x.Bid.Key
			r.Counts.Saved++
			if refusal := r.node.WhyNotAcknowledge(x.Bid.Key); refusal != nil {
				r.Refuse(x.request, refusal)
			} else {
				r.Emit(host.Answer{Request: x.request, Bid: x.Bid})
			}
		}
	}
}

func (r *Replicator) tickReplications() {
	r.replications = slices.DeleteFunc(r.replications, r.supervise)
}

func (r *Replicator) supervise(x *replication) (finished bool) {
	// A replaced bid goes on until it is saved. Only its receipts may have been lost, so it cannot be called unstored.
	beaten, durable := x.auction.Outbids(&x.Bid.Rank) || x.saved && x.auction.Passes(x.Bid), r.durable(x)
	if !durable && r.Now-x.started > overtakenLimit {
		r.remiss, x.unanswered = r.remiss|x.unanswered&^x.facts.durable, 0
	}
	awaited, lost := r.awaited(x)
	need := func() need {
		return need{tries: &x.tries, bid: x.Bid, order: r.order(x.Upload, nil, new(x.date)), lacking: r.allRegions() &^ x.facts.durable &^ awaited, lost: lost}
	}
	switch {
	case x.saved && (beaten || r.overdue(x.dueAt)):
		return true
	case !r.Due(x.dueAt) && (durable || !lost):
		return false
	case x.saved:
		x.count = 0
		_, finished = r.copyFurther(need())
		return finished
	case durable && r.node.WhyNotAcknowledge(x.Bid.Key) != nil:
		r.Refuse(x.request, r.node.WhyNotAcknowledge(x.Bid.Key)) // its votes will not come
		return true
	case durable && !r.Due(x.votesDue):
		return false
	case beaten && (!durable || x.facts.unseconded):
		// More copies or runs of a loser would only add to whatever is slowing things down.
		r.node.Outbid(x.request, x.Bid)
		return true
	case r.overdue(x.started) && (durable || r.Due(r.queuedUntil(need()))):
		r.Refuse(x.request, notSaved)
		return true
	case !durable && r.overtaken(x.Bid):
		// Likewise while a better bid is still being tried. Were all to try again at
		// once, a stall of the disks or links would turn into a flood.
		r.After(retrySlack)
		return false
	}
	var asked placement.Placement
	if !durable {
		var sent bool
		if asked, sent = r.copyFurther(need()); !sent {
			return false
		}
		x.date = r.redate(x, asked)
		r.stamps.Expect(x.Bid, x.date)
	}
	r.Counts.Retries++
	x.count, x.relying = x.count+1, slices.DeleteFunc(x.relying, func(id roster.RelayID) bool { return !awaited.Has(r.Roster.RegionOf(id)) })
	r.attempted(x, asked)
	x.relying = slices.DeleteFunc(x.relying, r.isLost) // one that was asked all the same is no reason for yet another try
	return false
}

// awaited returns the regions whose receipts may yet come in time, and reports whether one has been lost with its holders.
func (r *Replicator) awaited(x *replication) (awaited roster.Regions, lost bool) {
	var gone roster.Regions
	for _, id := range x.relying {
		if region := r.Roster.RegionOf(id); x.facts.durable.Has(region) {
			continue
		} else if awaited = awaited.With(region); r.isLost(id) {
			gone = gone.With(region)
		}
	}
	if r.Now >= x.dueAt {
		awaited = 0
	}
	return awaited &^ gone, gone != 0
}

// isLost reports whether a holder has died, or its region has too few working disks.
func (r *Replicator) isLost(id roster.RelayID) bool {
	return r.seemsDead(id) || !r.Peers.Able(id, message.Holds, r.Now) && !r.canHold(r.Roster.RegionOf(id))
}

func (r *Replicator) seemsDead(id roster.RelayID) bool {
	return id != r.Self.ID && !r.Peers.Able(id, message.Answers, r.Now)
}

func (r *Replicator) canHold(region roster.Region) bool {
	return len(r.Peers.AbleVoters(region, 0, message.Holds, r.Now)) >= r.Roster.Copies(region)
}

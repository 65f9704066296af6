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
	// longestLull is how long queues may yield no receipt. It leaves a bid time for another try.
	longestLull = usualLimit / 2
	// spreadAfter is how long a saved bid must stay on top to be worth copying to the remaining regions.
	spreadAfter = 200 * time.Millisecond
	// With the cores full, an attempt may take slowByte for each new byte, up to slowBid.
	slowByte, slowBid = 700 * time.Nanosecond, 2 * time.Second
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
	// It was first sent at started, and last at attemptedAt.
	started, attemptedAt time.Duration

	retries int
	saved   bool
	// nextAt is when to try again or, once it is saved, to spread it.
	nextAt time.Duration
	// votesDue is when the votes that follow the latest attempt's receipts should be in.
	votesDue time.Duration
	// relying lists the relays without which the latest attempt cannot succeed.
	relying []roster.RelayID
	// awaited are the regions that got the first attempt's copies, until their receipts are overdue.
	awaited roster.Regions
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
	x := &replication{Upload: upload, request: request, auction: a, facts: f, votes: host.Votes{}, date: date, started: r.Now, awaited: r.regionsOf(holders)}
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
	if x.retries == 0 {
		ask.SentTo, ask.StrangersBytes = holders.Relays(), x.StrangersBytes
	}
	if x.retries == 0 && !x.Metered { // or its pledge was the launch that other regions go by
		ask.Gap, ask.Floor = r.pace.Gap, r.soonest()
	}
	if r.savedIn != x.Bid.Key {
		ask.Opening = x.auction.Opening
	}
	// A vote also tells of receipts, so while any is missing even those who have voted are asked.
	voted, durable := x.votes.Unexpired(r.Now), r.durable(x)
	r.Canvass(ask, func(voter roster.RelayID) bool { return durable && voted(voter) }, x.retries > 0)
	r.noteInFlight(x.facts)
	r.node.SeekSecond(x.Bid, x.retries > 0)

	wait := r.Peers.MajorityRoundTrip(r.Now)
	for _, group := range holders {
		wait = max(wait, r.RoundTripTo(group[0]))
	}
	x.nextAt = r.After(wait + 2*r.TransferTime(x.NewBytes) + retrySlack)
	x.attemptedAt, x.votesDue = r.Now, x.nextAt+r.Peers.Reach(r.Now)
	x.relying = slices.DeleteFunc(holders.Relays(), r.seemsDead)
}

// copyToTheRest asks one coordinator in each region that has given no receipt. Every other
// retry goes by a detour, and none relies on forwarders.
func (r *Replicator) copyToTheRest(x *replication, retry int) (asked placement.Placement) {
	for _, region := range r.Peers.Nearest(r.Now) {
		coordinator, found := r.coordinatorFor(region, x.Bid.Key.Slot, retry)
		if !found || x.facts.durable.Has(region) {
			continue
		}
		route := host.Direct(coordinator)
		if retry%2 == 1 {
			route = r.Detour(coordinator)
		}
		r.SendPayload(route, x.Bid.Ref(), r.order(x.Upload, placement.At(coordinator), new(x.date)), host.Normal)
		asked = append(asked, []roster.RelayID{coordinator})
	}
	return asked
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
			x.saved, x.nextAt, r.savedIn = true, r.After(spreadAfter), x.Bid.Key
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
		r.remiss, x.awaited = r.remiss|x.awaited&^x.facts.durable, 0
	}
	if !durable && !beaten && x.retries == 0 {
		r.replaceFailed(x)
	}
	queuedUntil := r.queuedUntil(x)
	switch {
	case x.saved && beaten:
		return true
	case !r.Due(x.nextAt) && (durable || !r.reliesOnTheDead(x)):
		return false
	case !beaten && r.Now < queuedUntil && (x.saved || !durable):
		// Its copies may only be waiting for cores, even if their holders seem dead. More would join the same queues.
		x.nextAt, x.relying = r.After(queuedUntil-r.Now), nil
		return false
	case x.saved:
		r.copyToTheRest(x, 0)
		return true
	case durable && r.node.WhyNotAcknowledge(x.Bid.Key) != nil:
		r.Refuse(x.request, r.node.WhyNotAcknowledge(x.Bid.Key)) // its votes will not come
		return true
	case durable && !r.Due(x.votesDue):
		return false
	case beaten && (!durable || x.facts.unseconded):
		// More copies or runs of a loser would only add to whatever is slowing things down.
		r.node.Outbid(x.request, x.Bid)
		return true
	case r.Now-x.started > usualLimit && r.Now-x.started > r.limit():
		r.Refuse(x.request, notSaved)
		return true
	case !durable && r.overtaken(x.Bid):
		// Likewise while a better bid is still being tried. Were all to try again at
		// once, a stall of the disks or links would turn into a flood.
		x.nextAt, x.relying = r.After(retrySlack), nil
		return false
	case !durable && r.stillAtWork(x):
		x.nextAt = r.After(retrySlack)
		return false
	}
	var asked placement.Placement
	if !durable {
		asked = r.copyToTheRest(x, x.retries)
		x.date = r.redate(x, asked)
		r.stamps.Expect(x.Bid, x.date)
	}
	r.Counts.Retries++
	x.retries++
	r.attempted(x, asked)
	return false
}

// queuedUntil returns until when the backlog may explain a bid's delay. Lost copies look like a backlog too, and
// one that grows while nothing is sent again. But a queue moves, so one that yields no receipt is not believed for long.
func (r *Replicator) queuedUntil(x *replication) time.Duration {
	believed := min(x.attemptedAt+r.Peers.Backlog(), max(x.attemptedAt, r.receiptAt)+longestLull)
	return max(believed, x.attemptedAt+r.Peers.CoresBacklog()) // timers measure that one
}

// stillAtWork reports whether queues are enough to explain a large bid's delay.
func (r *Replicator) stillAtWork(x *replication) bool {
	return r.seemsQueued(x) && !r.reliesOnTheDead(x) && r.Now < x.attemptedAt+min(time.Duration(x.NewBytes)*slowByte<<min(x.retries, 4), slowBid)
}

func (r *Replicator) reliesOnTheDead(x *replication) bool {
	return slices.ContainsFunc(x.relying, func(id roster.RelayID) bool {
		return r.seemsDead(id) && !x.facts.durable.Has(r.Roster.RegionOf(id))
	})
}

func (r *Replicator) seemsDead(id roster.RelayID) bool {
	return id != r.Self.ID && !r.Peers.Able(id, message.Answers, r.Now)
}

// replaceFailed sends a bid to the next nearest region for each of its own that turns out to have too few working disks.
func (r *Replicator) replaceFailed(x *replication) {
	for failed := range (x.awaited &^ x.facts.durable).All {
		if r.canHold(failed) {
			continue
		}
		x.awaited = x.awaited.Without(failed)
		for _, region := range r.Peers.Nearest(r.Now) {
			if coordinator, found := r.coordinatorFor(region, x.Bid.Key.Slot, 0); found && !(x.awaited | x.facts.durable).Has(region) {
				x.awaited = x.awaited.With(region)
				r.SendPayload(host.Direct(coordinator), x.Bid.Ref(), r.order(x.Upload, placement.At(coordinator), new(x.date)), host.Normal)
				break
			}
		}
	}
}

func (r *Replicator) canHold(region roster.Region) bool {
	return len(r.Peers.AbleVoters(region, 0, message.Holds, r.Now)) >= r.Roster.Copies(region)
}

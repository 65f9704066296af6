package visibility

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/peers"
	"github.com/tollgate-relay/tollgate/internal/core/placement"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// owedFor is how long an issuer keeps saying that a stamp is still to come. Replication has given up by then.
const owedFor = 3 * time.Second

// Mark returns the time by which a message sent now should have reached every relay. This relay
// will stamp nothing earlier, and has given its word on nothing later. It has no margin, since a voter that is owed a stamp waits for it.
func (t *Table) Mark() message.Milli {
	h := t.host
	reach := h.Peers.Reach(h.Now)
	if h.HeldUpWithin(peers.RegionSilence) {
		reach = max(reach, h.Peers.Farthest()) // the silence may have been this relay's own
	}
	reach = max(reach, t.startedAt+maxReach*time.Millisecond-h.Now) // the run before may have given a mark that far ahead
	if t.mark > t.now()+maxLead {                                   // only a wrong clock explains it, and it must not outlast that fault
		t.mark = never
	}
	t.mark = max(t.mark, t.after(min(reach, maxReach*time.Millisecond))+1)
	return t.mark
}

// CutStamp returns the time from which a cut that is issued now counts. No attempt warns of it, so it must reach a voter ahead of its word.
func (t *Table) CutStamp() time.Duration { return (t.Mark() + wordLead).Time() }

// LatestStamp returns the furthest that a relay with a right clock can have stamped by a network time.
func LatestStamp(networkTime time.Duration) time.Duration {
	return (message.MilliOf(networkTime) + maxLead).Time()
}

func (t *Table) after(wait time.Duration) message.Milli {
	return message.MilliOf(t.host.NetworkTime + wait)
}

// Plan starts or widens this relay's attempt to store a bid. Each new coordinator is
// bound to stamp no sooner than the links allow. The result goes with the payload.
func (t *Table) Plan(bid *auction.Bid, holders placement.Placement) message.Attempt {
	h, a := t.host, t.attemptFor(bid)
	for _, group := range holders {
		if bound, region := a.receipt(group[0]), h.Roster.RegionOf(group[0]); bound.At == never {
			bound.At = t.after(min(h.Peers.RoundTrip(region)/2+h.Peers.ReachFrom(region, h.Now), (maxLead-1)*time.Millisecond))
			if a.resumed { // with the earlier receipts, this one may be enough: see Vouch
				bound.At = max(bound.At, min(t.Mark()+grace/2, t.now()+maxLead-1))
			}
		}
	}
	t.expect(a)
	return a.news()
}

// Identify says which bid an attempt is for. One that has none holds up proof, however long its bid has been beaten.
func (t *Table) Identify(bid *auction.Bid, entry roster.RelayID) {
	if a := t.find(message.NameAttempt(bid.StepID(), entry)); a.Bid == nil {
		a.Bid = &message.Contender{Key: bid.Key, ID: bid.ID, Rank: bid.Rank, Sequence: bid.Sequence, Pledged: bid.Pledged}
	}
}

func (t *Table) attemptFor(bid *auction.Bid) *attempt {
	t.Identify(bid, t.host.Self.ID)
	a := t.find(message.NameAttempt(bid.StepID(), t.host.Self.ID))
	if a.Valid.At == never || a.Valid.Withdrawn {
		a.heardAt, a.resumed = t.host.Now, a.Valid.Withdrawn || t.startedDuring(bid.Key.Slot)
		t.raise(a, &a.Valid)
	}
	return a
}

// startedDuring reports whether a slot was on sale already when this run began.
func (t *Table) startedDuring(slot auction.Slot) bool {
	h := t.host
	return slot <= h.SlotOnSale(h.NetworkTime-(h.Now-t.startedAt)-time.Millisecond)
}

// Vouch stamps this relay's word that a bid is valid. The result goes with that word, and has the stamp in Valid.
func (t *Table) Vouch(bid *auction.Bid) message.Attempt {
	a, notBefore := t.attemptFor(bid), never
	if a.resumed {
		// The earlier receipts may be enough, and no holder's mark stands behind them. So this stamp must arrive before voters speak for its moment.
		notBefore = t.Mark() + grace/2
	}
	t.stamp(a, &a.Valid, notBefore)
	return a.news()
}

// Withdraw says that this relay will not vouch for a bid that it has sent out.
func (t *Table) Withdraw(id auction.Hash) {
	if a := t.byName[message.NameAttempt(id, t.host.Self.ID)]; a != nil && !a.Valid.Final && t.open(a) {
		t.raise(a, &a.Valid)
		a.Valid.Withdrawn = true
		t.tell(&message.Overdue{Attempts: []message.Attempt{a.news()}})
	}
}

// Issue stamps this coordinator's receipt, no earlier than the marks that its holders had when they heard of the bid.
func (t *Table) Issue(name message.AttemptName, notBefore message.Milli) (stamp time.Duration, news message.Attempt) {
	a := t.find(name)
	bound := a.receipt(t.host.Self.ID)
	t.stamp(a, bound, notBefore)
	return bound.At.Time(), a.news()
}

// Attempt returns what is known of an attempt, to go with a further copy of its payload.
func (t *Table) Attempt(name message.AttemptName) message.Attempt { return t.find(name).news() }

// stamp makes a bound final. Doing so again changes nothing.
func (t *Table) stamp(a *attempt, bound *message.Bound, notBefore message.Milli) {
	if !bound.Final {
		t.raise(a, bound)
		bound.At, bound.Final = max(bound.At, min(notBefore, t.now()+maxLead)), true
		host.Assert(bound.At >= t.mark, "no stamp is earlier than its issuer's mark")
	}
}

// raise brings one of this relay's bounds up to date. If it has fallen so far behind that other relays
// may soon take this one for dead, it goes further, so that gossip has time to tell them otherwise.
func (t *Table) raise(a *attempt, bound *message.Bound) {
	mark := t.Mark()
	switch {
	case bound.Withdrawn:
		mark += grace / 2
	case bound.At != never:
		mark += min(max(mark-t.dueAt(a, bound)-grace/2, 0), grace/2)
	}
	bound.At, bound.Withdrawn = max(bound.At, mark), false
}

// owed returns the bounds of an attempt that this relay has yet to make final, if anyone could be waiting for them.
func (t *Table) owed(a *attempt) (owed []*message.Bound) {
	h := t.host
	// The run before may have stamped what this one thinks that it owes.
	if t.isNew(a.heardAt) {
		return nil
	}
	for bound := range a.bounds {
		if bound.Issuer == h.Self.ID && !bound.Final && !bound.Withdrawn && t.open(a) {
			owed = append(owed, bound)
		}
	}
	return owed
}

// beat returns how far behind an issuer lets its bound fall before it says so. A relay may wait about that long.
// Over short links nearly every bid falls behind, since its checks and syncs then take longer than its travel.
func (t *Table) beat() message.Milli {
	view := t.host.Peers
	return min(shortestBeat+message.MilliOf(view.Reach(t.host.Now)), longestBeat) + min(message.MilliOf(view.Queueing()/2), silence/2)
}

// expect sets the timer if this relay owes an attempt a stamp.
func (t *Table) expect(a *attempt) {
	if t.overdue(a) {
		t.host.WakeAt(t.host.Now)
	}
}

// overdue reports whether it is time to raise a bound of an attempt, and otherwise sets the timer for that.
func (t *Table) overdue(a *attempt) bool {
	return slices.ContainsFunc(t.owed(a), func(bound *message.Bound) bool {
		return t.host.Due(t.host.Now + (t.dueAt(a, bound) + t.beat() - t.Mark()).Time())
	})
}

// Tick tells each region of the stamps that this relay is late with, so that nobody waits long for them.
func (t *Table) Tick() {
	t.forget()
	t.tickWords()
	if !slices.ContainsFunc(t.attempts, t.overdue) {
		return
	}
	h, news := t.host, &message.Overdue{}
	for _, a := range t.attempts {
		owed := t.owed(a)
		for _, bound := range owed {
			t.raise(a, bound)
			bound.Withdrawn = h.Now-a.heardAt > owedFor
		}
		if owed != nil {
			news.Attempts = append(news.Attempts, a.news())
		}
	}
	h.WakeAt(h.Now + t.beat().Time())
	t.tell(news)
}

// tell sends news to one voter of each region. That is enough, since a relay that waits polls the rest.
func (t *Table) tell(news *message.Overdue) {
	h := t.host
	for region := range h.Roster.Regions() {
		if voters := slices.DeleteFunc(h.Peers.VotersUp(region, h.Now), func(id roster.RelayID) bool { return id == h.Self.ID }); len(voters) > 0 {
			h.Send(host.Direct(voters[h.Random.IntN(len(voters))]), news)
		}
	}
}

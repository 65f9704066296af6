package node

import (
	"maps"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/paxos"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

const (
	// noticeSlots is how far past the newest auction a successor may start, at
	// the soonest. Every relay hears of the handover in that time.
	noticeSlots = 3
	// A round's leader asks briskly. Other voters only keep count of who backs what.
	leadInterval   = 100 * time.Millisecond
	parleyInterval = host.VoteLifetime * 3 / 4
	// roundPatience is the least time that a round is given before another begins.
	roundPatience = 1500 * time.Millisecond
)

var otherRoster = auction.Refuse(auction.Unavailable, "this slot may belong to a roster that this relay does not run")

// handover is how a roster's voters pick one successor and make way for it. A
// voter that knows of a proposal stops voting from its first slot, and the
// successor takes over once a quorum has pledged that in the same round. If a
// round stalls, any voter begins another and carries the proposal on.
type handover struct {
	// pact is what this relay knows, and saved what its disk does.
	pact, saved paxos.Pact
	// first is this roster's own first slot, or noSlot until that is known.
	first auction.Slot
	// lastVoted is the highest slot voted in during this run.
	lastVoted auction.Slot

	// backs is the successor that the operator wants, and viable whether a quorum of it is running.
	backs  paxos.Handover
	viable bool

	pledges               map[roster.RelayID]*message.Pledge
	nextParley, nextRound time.Duration
}

func newHandover(saved paxos.Pact) handover {
	return handover{pact: saved, saved: saved, pledges: map[roster.RelayID]*message.Pledge{}}
}

// SetFirstSlot says from which slot on bids are stored under this roster.
func (n *Node) SetFirstSlot(first auction.Slot) { n.handover.first = first }

// Back says which successor this relay's operator wants, if any. This voter
// proposes it only while it is viable.
func (n *Node) Back(successor paxos.Handover, viable bool) {
	n.handover.backs, n.handover.viable = successor, viable
}

// LearnPact merges news of a handover that did not come by this roster's gossip.
func (n *Node) LearnPact(now Time, news paxos.Pact) []host.Effect {
	n.begin(now)
	n.mergePact(news)
	return n.finish()
}

// PactSaved reports that a pact is synced to disk.
func (n *Node) PactSaved(saved paxos.Pact) { n.handover.saved = saved }

// fenced reports whether a slot may belong to a successor. The pact travels with
// freshness, so a relay that is fresh knows of any handover that could have let
// a bid be acknowledged by then.
func (n *Node) fenced(slot auction.Slot) bool { return slot >= n.handover.pact.Fence() }

// foreign reports whether a slot may belong to any other roster.
func (n *Node) foreign(slot auction.Slot) bool { return slot < n.handover.first || n.fenced(slot) }

// gavePlace reports whether this voter has promised to stay out of a slot. It
// sees through an auction that it had joined before it heard of the handover.
func (n *Node) gavePlace(slot auction.Slot) bool {
	return n.fenced(slot) && slot > n.handover.lastVoted
}

func (n *Node) noteVote(slot auction.Slot) { n.handover.lastVoted = max(n.handover.lastVoted, slot) }

func (n *Node) mergePact(news paxos.Pact) {
	h := &n.handover
	if merged := h.pact.Merge(news); merged != h.pact {
		h.pact, h.nextParley = merged, n.After(0)
		h.nextRound = n.Now + roundPatience + time.Duration(n.Random.Int64N(int64(roundPatience)))
		n.Emit(SavePact{Pact: merged})
	}
}

func (n *Node) ownRound(number uint64) paxos.Round {
	return paxos.Round{Number: number, Leader: n.Self.ID, Boot: n.Boot}
}

func (n *Node) leadsRound() bool {
	round := n.handover.pact.Round
	return round == n.ownRound(round.Number)
}

func (n *Node) tickHandover() {
	h := &n.handover
	wanted := h.backs.To != 0 || h.pact.Proposed.To != 0
	if !wanted || !n.Self.Voter || h.pact.Done.To != 0 || !n.Due(h.nextParley) {
		return
	}
	h.nextParley = n.After(parleyInterval)
	if n.leadsRound() && n.Now < h.nextRound {
		h.nextParley = n.After(leadInterval)
	}
	n.Broadcast(n.Roster.AllVoters(), &message.Parley{Asked: n.Stamp(), Pact: h.pact})
}

// onParley answers only once this voter has recovered, and so knows what it pledged before it restarted.
func (n *Node) onParley(from host.Route, parley *message.Parley) {
	n.mergePact(parley.Pact)
	if h := &n.handover; n.Self.Voter && !n.catchingUp() {
		untouched := max(n.window.Newest(), n.config.DiskSlot) + 1
		n.Send(from, &message.Pledge{Asked: parley.Asked, Pact: h.saved, Backs: h.backs.To, Untouched: untouched})
	}
}

func (n *Node) onPledge(from host.Route, pledge *message.Pledge) {
	h := &n.handover
	if held := h.pledges[from.Peer]; pledge.Asked.Boot != n.Boot || held != nil && held.Asked.At > pledge.Asked.At {
		return
	}
	h.pledges[from.Peer] = pledge
	maps.DeleteFunc(h.pledges, func(_ roster.RelayID, p *message.Pledge) bool { return n.Now-p.Asked.At >= host.VoteLifetime })
	n.mergePact(pledge.Pact)

	switch {
	case h.pact.Done.To != 0:
	case h.pact.Promises() && n.concludeHandover():
	case n.leadsRound() && !h.pact.Promises() && n.quorumPledges(func(p *message.Pledge) bool { return p.Pact.Round == h.pact.Round }):
		if proposal := n.proposal(); proposal.To != 0 {
			n.mergePact(paxos.Pact{Proposed: proposal, ProposedIn: h.pact.Round})
		}
	case n.Now >= h.nextRound && n.proposal().To != 0 && n.quorumPledges(func(*message.Pledge) bool { return true }):
		n.mergePact(paxos.Pact{Round: n.ownRound(h.pact.Round.Number + 1)})
	}
}

func (n *Node) quorumPledges(that func(*message.Pledge) bool) bool {
	return n.Roster.IsQuorum(func(voter roster.RelayID) bool {
		pledge := n.handover.pledges[voter]
		return pledge != nil && that(pledge)
	})
}

// proposal returns what this voter would put forward. An earlier proposal comes
// first, as a quorum may have promised it already.
func (n *Node) proposal() paxos.Handover {
	h := &n.handover
	if h.pact.Proposed.To != 0 {
		return h.pact.Proposed
	}
	if !h.viable || !n.quorumPledges(func(p *message.Pledge) bool { return p.Backs == h.backs.To }) {
		return paxos.Handover{}
	}
	return paxos.Handover{To: h.backs.To, From: max(h.backs.From, n.window.Newest()+noticeSlots)}
}

// concludeHandover looks for the first slot that a quorum has promised away and not voted in.
func (n *Node) concludeHandover() (done bool) {
	h := &n.handover
	var slots []auction.Slot
	for _, pledge := range h.pledges {
		slots = append(slots, max(pledge.Untouched, h.pact.Proposed.From))
	}
	slices.Sort(slots)
	for _, slot := range slices.Compact(slots) {
		if n.quorumPledges(func(p *message.Pledge) bool { return p.Pact.ProposedIn == h.pact.Round && p.Untouched <= slot }) {
			n.mergePact(paxos.Pact{Done: paxos.Handover{To: h.pact.Proposed.To, From: slot}})
			return true
		}
	}
	return false
}

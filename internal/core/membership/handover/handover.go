// Package handover is how a roster's voters choose one successor by Paxos, and make way for it.
//
// A voter that has accepted a handover stops voting from its first slot, and the
// successor takes over once a quorum has accepted it in one ballot. If a ballot
// stalls, any voter begins another and carries the accepted handover on.
package handover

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
	// noticeSlots is how far past its own votes a leader lets a successor start, at
	// the soonest. Every relay hears of the handover in that time.
	noticeSlots = 2
	// A ballot's leader asks briskly. Other voters only keep count of who backs what.
	leaderInterval = 100 * time.Millisecond
	voterInterval  = host.VoteLifetime * 3 / 4
	// ballotPatience is the least time that a ballot is given before another begins.
	ballotPatience = 1500 * time.Millisecond
)

// Memory is what the voter knows of its own past.
type Memory interface {
	// Untouched returns a slot from which on the voter has never voted. It is not
	// known while the voter may still have forgotten a vote or a promise.
	Untouched() (slot auction.Slot, known bool)
}

// Save is an effect: it asks for the state to be synced to disk. Saved follows, once the disk works.
type Save struct{ State paxos.State }

// Handover is one relay's part in the agreement. Only voters propose and accept.
type Handover struct {
	host    *host.Host
	memory  Memory
	pledges Pledges

	// state is what this relay knows, and saved what its disk does.
	state, saved paxos.State
	// first is this roster's own first slot.
	first auction.Slot
	// lastVoted is the highest slot voted in during this run.
	lastVoted auction.Slot

	// backs is the successor that this relay wants, and viable whether a quorum of it is running.
	backs  paxos.Handover
	viable bool
	// backedAt is when a promise may last have named one. Lapsed is set once nothing can come of that.
	backedAt time.Duration
	lapsed   bool

	promises                map[roster.RelayID]*message.Promise
	nextPrepare, nextBallot time.Duration
}

// New resumes the agreement from what the disk holds.
func New(h *host.Host, memory Memory, pledges Pledges, saved paxos.State) *Handover {
	return &Handover{host: h, memory: memory, pledges: pledges, state: saved, saved: saved, backedAt: h.Now, promises: map[roster.RelayID]*message.Promise{}}
}

// State returns what this relay knows. It travels with freshness, so a relay that is
// fresh knows of any handover that could have let a bid be acknowledged by then.
func (h *Handover) State() paxos.State { return h.state }

// Merge takes in what another relay knows.
func (h *Handover) Merge(news paxos.State) {
	if merged := h.state.Merge(news); merged != h.state {
		h.state, h.nextPrepare = merged, h.host.After(0)
		h.nextBallot = h.host.Now + ballotPatience + time.Duration(h.host.Random.Int64N(int64(ballotPatience)))
		h.host.Emit(Save{State: merged})
	}
}

// Saved reports that a state is synced to disk.
func (h *Handover) Saved(state paxos.State) {
	host.Assert(h.state.Merge(state) == h.state, "the disk knows no more of a handover than the voter does")
	h.saved = state
}

// SetFirst says from which slot on bids are stored under this roster.
func (h *Handover) SetFirst(first auction.Slot) { h.first = first }

// Back says which successor this relay wants, if any. This voter
// proposes it only while it is viable.
func (h *Handover) Back(successor paxos.Handover, viable bool) { h.backs, h.viable = successor, viable }

// Earlier reports whether a slot may belong to a predecessor.
func (h *Handover) Earlier(slot auction.Slot) bool { return slot < h.first }

// Fenced reports whether a slot may belong to a successor.
func (h *Handover) Fenced(slot auction.Slot) bool { return slot >= h.state.Fence() }

// Foreign reports whether a slot may belong to any other roster.
func (h *Handover) Foreign(slot auction.Slot) bool { return h.Earlier(slot) || h.Fenced(slot) }

// MayVote reports whether this voter has not promised to stay out of a slot. It
// sees through an auction that it had joined before it heard of the handover.
func (h *Handover) MayVote(slot auction.Slot) bool { return !h.Fenced(slot) || slot <= h.lastVoted }

// Voted notes a vote in a slot.
func (h *Handover) Voted(slot auction.Slot) { h.lastVoted = max(h.lastVoted, slot) }

// Tick asks the voters for their promises, while a handover is wanted or under way.
func (h *Handover) Tick() {
	wanted := h.backs.To != 0 || h.UnderWay()
	if !wanted || !h.host.Self.Voter || h.state.Chosen.To != 0 || !h.host.Due(h.nextPrepare) {
		return
	}
	h.nextPrepare = h.host.After(voterInterval)
	if h.leads() && h.host.Now < h.nextBallot {
		h.nextPrepare = h.host.After(leaderInterval)
	}
	h.host.Broadcast(h.host.Roster.AllVoters(), &message.Prepare{Asked: h.host.Stamp(), Paxos: h.state})
}

// OnPrepare answers only once this voter has recovered, and so knows what it promised before it restarted.
func (h *Handover) OnPrepare(from host.Route, prepare *message.Prepare) {
	h.Merge(prepare.Paxos)
	if untouched, known := h.memory.Untouched(); known {
		h.host.Send(from, &message.Promise{Asked: prepare.Asked, Paxos: h.saved, Backs: h.backing(), Untouched: untouched})
	}
}

// OnPromise takes the agreement a phase further, if a quorum's promises allow it.
func (h *Handover) OnPromise(from host.Route, promise *message.Promise) {
	now := h.host.Now
	if held := h.promises[from.Peer]; promise.Asked.Boot != h.host.Boot || held != nil && held.Asked.At > promise.Asked.At {
		return
	}
	h.promises[from.Peer] = promise
	maps.DeleteFunc(h.promises, func(_ roster.RelayID, p *message.Promise) bool { return now-p.Asked.At >= host.VoteLifetime })
	h.Merge(promise.Paxos)
	h.noteLapse()

	switch {
	case h.state.Chosen.To != 0:
	case h.state.Accepts() && h.choose():
	case h.leads() && !h.state.Accepts() && h.quorum(func(p *message.Promise) bool { return p.Paxos.Promised == h.state.Promised }):
		if proposal := h.proposal(); proposal.To != 0 {
			h.Merge(paxos.State{Accepted: proposal, AcceptedIn: h.state.Promised})
		}
	case now >= h.nextBallot && h.proposal().To != 0 && h.quorum(func(*message.Promise) bool { return true }):
		h.Merge(paxos.State{Promised: h.ownBallot(h.state.Promised.Number + 1)})
	}
}

func (h *Handover) ownBallot(number uint64) paxos.Ballot {
	return paxos.Ballot{Number: number, Leader: h.host.Self.ID, Boot: h.host.Boot}
}

func (h *Handover) leads() bool { return h.state.Promised == h.ownBallot(h.state.Promised.Number) }

func (h *Handover) quorum(that func(*message.Promise) bool) bool {
	return h.host.Roster.IsQuorum(func(voter roster.RelayID) bool {
		promise := h.promises[voter]
		return promise != nil && that(promise)
	})
}

// proposal returns what this voter would put forward. An accepted handover comes
// first, as it may have been chosen already.
func (h *Handover) proposal() paxos.Handover {
	if h.state.Accepted.To != 0 {
		return h.state.Accepted
	}
	untouched, known := h.memory.Untouched()
	// A voter that knew of no ballot may have taken a pledge since.
	backs := func(p *message.Promise) bool { return p.Backs == h.backs.To && p.Paxos.Begun() == h.state.Begun() }
	if !known || !h.viable || !h.quorum(backs) {
		return paxos.Handover{}
	}
	// The slots before this roster's first are its predecessor's, whose voters have promised nothing about them.
	return h.backs.NoSoonerThan(max(untouched+noticeSlots, h.first))
}

// choose looks for the first slot that a quorum has given up and not voted in.
func (h *Handover) choose() (chosen bool) {
	var slots []auction.Slot
	for _, promise := range h.promises {
		slots = append(slots, max(promise.Untouched, h.state.Accepted.From))
	}
	slices.Sort(slots)
	for _, slot := range slices.Compact(slots) {
		if h.quorum(func(p *message.Promise) bool { return p.Paxos.AcceptedIn == h.state.Promised && p.Untouched <= slot }) {
			h.Merge(paxos.State{Chosen: h.state.Accepted.NoSoonerThan(slot)})
			return true
		}
	}
	return false
}

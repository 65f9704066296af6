// Package replication gets a bid onto the disks of most regions, into every voter's
// register, and acknowledged.
//
// Two facts about a bid travel apart, and merge in any order: that it is valid, which
// its entry relay tells every voter, and that a region holds it, which that region's
// receipt tells them. With the first and most regions' receipts it enters the register.
//
// A relay plays three roles. As a bid's entry relay it chooses holders (choose.go), dates the bid (dating.go) and
// sees the bid through (entry.go). As a holder it syncs a copy, and may coordinate its
// region's receipt (holder.go) and stand in for the entry relay (finish.go). As a voter it merges the facts, and votes (voter.go).
// In any role, a copy after the launch goes by one rule (further.go).
package replication

import (
	"maps"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/visibility"
	"github.com/tollgate-relay/tollgate/internal/core/window"
)

const usualLimit = 3 * time.Second

// limit is when a replication is given up, and with it the writes that it asked for. A bid may wait for three
// syncs in turn, so while it cannot do without a slow disk it has most of a slot, in which it may still win.
func (r *Replicator) limit() time.Duration {
	prompt := func(region roster.Region) bool {
		able := r.Peers.AbleVoters(region, 0, message.Holds, r.Now)
		_, prompt := r.Peers.PromptFirst(able, message.PromptDisk, r.Now)
		return prompt >= r.Roster.Copies(region)
	}
	if !r.Roster.MostRegions(prompt) && r.Roster.MostRegions(r.canHold) {
		return max(usualLimit, r.SlotDuration*3/4)
	}
	return usualLimit
}

// overdue reports whether work that started at a time has reached its limit, and otherwise arranges a tick.
func (r *Replicator) overdue(started time.Duration) bool {
	return r.Due(started+usualLimit) && r.Due(started+r.limit())
}

// Persist is an effect: a payload in memory must be synced to disk. Persisted follows.
type Persist struct {
	Bid *auction.Bid
	// Staged hides the bid from all but a signed block, until it is persisted again without.
	Staged bool
}

// Unproved reports whether the copy must be kept as a staged one. That of a pledged bid counts toward a receipt all the same.
func (p Persist) Unproved() bool { return p.Staged || p.Bid.Pledged }

// Placed is an effect: news that relays have a bid's payload, or soon will.
type Placed struct {
	Bid *auction.Bid
	At  []roster.RelayID
}

// Upload is a bid whose payload is in memory, and has passed every quick check.
type Upload struct {
	Bid *auction.Bid
	// NewBytes is how much of the payload no earlier bid had, and Pieces how many it has in all.
	NewBytes, Pieces int
	// StrangersBytes is what it adds to a disk if its builder is not listed, and otherwise zero.
	StrangersBytes int
	// Metered is set if the region's scheduler has counted its bytes already.
	Metered bool
	// Secured is set if collateral covers it, and its proposer allows that.
	Secured bool
}

// Node is what replication needs of the rest of its node.
type Node interface {
	// Merge puts a bid in its auction's register.
	Merge(bid *auction.Bid, visibleAt time.Duration)
	// Vote reports whether this relay may vote in an auction, and if so notes that it has.
	Vote(auction.Key) bool
	// WhyNotAcknowledge says why a bid that has been saved in an auction would not be served.
	WhyNotAcknowledge(auction.Key) *auction.Refusal
	// Outbid answers for a bid that a stored one beats.
	Outbid(host.RequestID, *auction.Bid)
	// Asked reports whether proposers may be asking for headers.
	Asked() bool
	// Spend reports whether the window has room for so many further copies, and if so takes it. Otherwise it arranges a tick.
	Spend(newBytes, copies int) bool
	// Seconded reports whether a bid needs no further simulator's opinion. SeekSecond sees that it gets one, and that the voters hear.
	Seconded(*auction.Bid) bool
	SeekSecond(bid *auction.Bid, again bool)
	// ForecastSecond returns how long that should take, and whether it is in doubt.
	ForecastSecond(*auction.Bid) (wait time.Duration, doubtful bool)
}

// Counts are totals of the bids that entered at this relay, and of the copies that it sent to finish others.
type Counts struct{ Started, Retries, Saved, Finishes uint64 }

// Replicator is one relay's share of replication.
type Replicator struct {
	*host.Host
	window         *window.Window
	stamps         *visibility.Table
	node           Node
	bytesPerSecond int
	Counts         Counts

	// As an entry relay. savedIn is the auction of the last bid that it acknowledged.
	replications []*replication
	savedIn      auction.Key
	// remiss are the regions that have left a copy unanswered, and given this relay no receipt since.
	remiss roster.Regions
	// receiptAt is when the last receipt came, for any bid.
	receiptAt time.Duration
	// pace is the scheduler's last word on it.
	pace    message.Pace
	timings []timing
	// As a holder, and as a coordinator.
	syncing  []syncing
	writes   []*write
	unmarked []unmarked
	// As a voter.
	facts    map[auction.Hash]*facts
	inFlight []*facts
	owed     []owedVote
	// prospects has each auction's valid bids that may not be stored yet, oldest first.
	prospects map[auction.Key][]*facts
	// unseconded wait for an opinion.
	unseconded []*facts
}

// New returns a replicator, which expects payloads to travel at the given rate.
func New(h *host.Host, w *window.Window, stamps *visibility.Table, node Node, bytesPerSecond int) *Replicator {
	return &Replicator{Host: h, window: w, stamps: stamps, node: node, bytesPerSecond: bytesPerSecond, facts: map[auction.Hash]*facts{}, prospects: map[auction.Key][]*facts{}}
}

// Receive handles a message that is replication's, and ignores any other.
func (r *Replicator) Receive(from host.Route, m message.Message) {
	switch m := m.(type) {
	case *message.Persisted:
		r.onPersisted(from.Peer, m)
	case *message.Receipt:
		r.onReceipt(m)
	case *message.Valid:
		r.onValid(from, m)
	case *message.Vote:
		r.onVote(from.Peer, m)
	case *message.Grant:
		r.pace = m.Pace
	case *message.Loan:
		r.pace = m.Pace
	}
}

// Tick tries again whatever is late.
func (r *Replicator) Tick() {
	r.PayVotes()
	r.tickReplications()
	r.tickWrites()
	r.finishStranded()
	r.finishLeft()
	r.markOverdue()
}

// Forget drops what concerns the slots that have left the window.
func (r *Replicator) Forget() {
	maps.DeleteFunc(r.facts, func(_ auction.Hash, f *facts) bool { return f.slot < r.window.Oldest() })
	maps.DeleteFunc(r.prospects, func(key auction.Key, _ []*facts) bool { return key.Slot < r.window.Oldest() })
	r.inFlight = slices.DeleteFunc(r.inFlight, func(f *facts) bool { return f.slot < r.window.Oldest() })
	r.unseconded = slices.DeleteFunc(r.unseconded, func(f *facts) bool { return f.slot < r.window.Oldest() })
}

// Tasks counts the replications and writes in hand.
func (r *Replicator) Tasks() int { return len(r.replications) + len(r.syncing) + len(r.writes) }

// TransferTime returns how long bytes should take to leave an interface.
func (r *Replicator) TransferTime(bytes int) time.Duration {
	return time.Duration(bytes) * time.Second / time.Duration(r.bytesPerSecond)
}

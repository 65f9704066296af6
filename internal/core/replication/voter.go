package replication

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/register"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/window"
)

// attempt is a bid and its entry relay. The receipts of two do not mix, since no relay could know how soon a mixture might be visible.
type attempt struct {
	id    auction.Hash
	entry roster.RelayID
}

// facts is what a relay has heard of one attempt.
type facts struct {
	slot  auction.Slot
	entry roster.RelayID
	// bid is nil until it is known to be valid, and everywhere is when all should know that.
	bid        *auction.Bid
	everywhere time.Duration
	receipts   register.Receipts
	// durable are the regions that are known to hold it, by their receipts or by a vote.
	durable roster.Regions
	// firstAt is when the first attempt to store it was heard of, and latestAt the latest.
	firstAt, latestAt time.Duration
	// drySince is since when its entry relay has had bids in flight, with none stored.
	drySince time.Duration
}

// owedVote is a Valid that this voter cannot vote for yet.
type owedVote struct {
	to      host.Route
	asked   message.Stamp
	facts   *facts
	heardAt time.Duration
}

func (r *Replicator) factsOf(slot auction.Slot, of attempt) *facts {
	if r.facts[of] == nil {
		r.facts[of] = &facts{slot: slot, entry: of.entry}
	}
	return r.facts[of]
}

// learn notes that a bid is valid. It returns nils for a slot that has left the window.
func (r *Replicator) learn(bid *auction.Bid, valid message.Bound) (*window.Auction, *facts) {
	a, record := r.window.Learn(bid)
	if a == nil {
		return nil, nil
	}
	f, everywhere := r.factsOf(bid.Key.Slot, attempt{bid.StepID(), valid.Issuer}), valid.At.Time()
	if f.bid == nil {
		f.bid, f.everywhere, f.firstAt, f.drySince = record.Bid, everywhere, r.Now, r.Now
	}
	f.everywhere = min(f.everywhere, everywhere)
	return a, f
}

func (r *Replicator) onValid(from host.Route, m *message.Valid) {
	if m.Opening != nil {
		r.window.Open(*m.Opening)
	}
	r.stamps.Hear(&m.Attempt)
	a, f := r.learn(&m.Bid, m.Attempt.Valid)
	if a == nil {
		return
	}
	// This news outruns the payload, so a relay that has yet to send or forward it must not think that done.
	if from.Peer != r.Self.ID && !slices.Contains(m.SentTo, r.Self.ID) {
		r.Emit(Placed{Bid: f.bid, At: m.SentTo})
	}
	r.noteInFlight(f)
	r.owed = slices.DeleteFunc(r.owed, func(owed owedVote) bool { return owed.to == from && owed.facts == f })
	if !m.Bid.Pledged {
		r.owed = append(r.owed, owedVote{to: from, asked: m.Asked, facts: f, heardAt: r.Now})
	}
	for _, receipt := range m.Receipts {
		f.receipts = f.receipts.Add(receipt)
	}
	r.mergeIfStored(f)
	r.PayVotes()
}

// counts reports whether a write helps its bid to be served. The one relay that knows a staged bid to be valid
// may sell it and die. Only from Gloas on does the signed block tell the rest which bid that was.
func (r *Replicator) counts(w message.Write) bool { return !w.Staged || r.PayloadDue(w.Slot) > 0 }

func (r *Replicator) onReceipt(m *message.Receipt) {
	if !r.counts(m.Write) {
		return
	}
	// A coordinator that has restarted cannot say which bid its stamp is for. For a past slot, the slot is enough.
	r.stamps.Hear(&m.Attempt)
	if m.Write.Slot < r.window.Oldest() {
		r.stamps.Identify(&auction.Bid{ID: m.Write.ID, Key: auction.Key{Slot: m.Write.Slot}}, m.Write.Entry)
		return
	}
	if record := r.window.Record(m.Write.ID); record != nil {
		r.stamps.Identify(record.Bid, m.Write.Entry)
	}
	f := r.factsOf(m.Write.Slot, attempt{m.Write.ID, m.Write.Entry})
	if f.receipts = f.receipts.Add(m.Receipt); !m.Write.Staged {
		f.durable = f.durable.With(m.Receipt.Region)
	}
	r.mergeIfStored(f)
	r.acknowledgeIfSaved(m.Write.ID)
}

// mergeIfStored lets a bid into the register once it is valid and most regions hold it. So
// whatever is served can be delivered, and a bid that fails or never lands beats nothing.
// It becomes visible when all should know both, which every relay works out alike.
func (r *Replicator) mergeIfStored(f *facts) {
	if f.bid == nil {
		return
	}
	record := r.window.Record(f.bid.StepID())
	if record == nil {
		return
	}
	for _, receipt := range f.receipts {
		record.AddHolders(receipt.Holders)
	}
	if heldEverywhere, stored := f.receipts.Stored(r.Roster.Majority()); stored {
		r.noteLanded(f)
		r.node.Merge(f.bid, max(heldEverywhere, f.everywhere))
	}
}

// PayVotes votes for each bid that its register has caught up with, in the auctions that it may vote in.
func (r *Replicator) PayVotes() {
	r.owed = slices.DeleteFunc(r.owed, func(owed owedVote) bool {
		bid := owed.facts.bid
		if !r.has(bid) || !r.node.Vote(bid.Key) {
			return r.Now-owed.heardAt > host.VoteLifetime
		}
		r.Send(owed.to, &message.Vote{Asked: owed.asked, ID: bid.StepID(), Durable: owed.facts.durable})
		return true
	})
}

func (r *Replicator) has(bid *auction.Bid) bool {
	a := r.window.Find(bid.Key)
	return a != nil && a.Has(bid)
}

func (r *Replicator) storedRank(key auction.Key) *auction.Rank {
	if a := r.window.Find(key); a != nil && a.Register.Top() != nil {
		return &a.Register.Top().Rank
	}
	return &auction.LowestRank
}

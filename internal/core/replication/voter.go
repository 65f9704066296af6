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

// facts is what a relay has heard of one bid, from whichever entry relays.
type facts struct {
	slot auction.Slot
	// bid is nil until it is known to be valid, and date is from the first relay that said so.
	bid      *auction.Bid
	date     message.Date
	record   *window.Record
	receipts register.Receipts
	// durable are the regions that are known to hold it, by their receipts or by a vote.
	durable roster.Regions
	// firstAt is when the first attempt to store it was heard of, and latestAt the latest.
	firstAt, latestAt time.Duration
	// drySince is since when its entry relay has had bids in flight, with none stored.
	drySince time.Duration
	// unseconded is set while it lacks a simulator's opinion.
	unseconded bool
	// staged is set once this relay has synced a staged copy, and marked once it has been asked for a valid one.
	staged, marked bool
	// launch is set if it entered here, and copy if this relay has issued a receipt for it.
	launch *launch
	copy   *message.Copy
	// sentTo are the relays that this one believes to have been sent its pieces.
	sentTo []roster.RelayID
	// finishes are this relay's tries to see it through.
	finishes tries
}

// owedVote is a Valid that this voter cannot vote for yet.
type owedVote struct {
	to      host.Route
	asked   message.Stamp
	facts   *facts
	heardAt time.Duration
}

func (r *Replicator) factsOf(slot auction.Slot, id auction.Hash) *facts {
	if r.facts[id] == nil {
		r.facts[id] = &facts{slot: slot}
	}
	return r.facts[id]
}

// learn notes that a bid is valid. It returns nils for a slot that has left the window.
func (r *Replicator) learn(bid *auction.Bid, date message.Date) (*window.Auction, *facts) {
	a, record := r.window.Learn(bid)
	if a == nil {
		return nil, nil
	}
	f := r.factsOf(bid.Key.Slot, bid.StepID())
	isNew := f.bid == nil
	if f.bid = record.Bid; isNew {
		f.record, f.date, f.firstAt, f.drySince = record, date, r.Now, r.Now
		r.isSeconded(f)
		r.noteProspect(f)
	}
	r.stamps.Expect(f.bid, date)
	return a, f
}

func (r *Replicator) onValid(from host.Route, m *message.Valid) {
	if m.Opening != nil {
		r.window.Open(*m.Opening)
	}
	a, f := r.learn(&m.Bid, m.Date)
	if a == nil {
		return
	}
	// This news outruns the payload, so a relay that has yet to send or forward it must not think that done.
	if from.Peer != r.Self.ID && !slices.Contains(m.SentTo, r.Self.ID) {
		r.Emit(Placed{Bid: f.bid, At: m.SentTo})
	}
	if len(m.SentTo) > 0 {
		r.stamps.Announced(m.Date)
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
	if r.receiptAt = r.Now; m.Write.Slot < r.window.Oldest() {
		return
	}
	f := r.factsOf(m.Write.Slot, m.Write.ID)
	if r.time(f, m); !r.counts(m.Write) {
		return
	}
	if record := r.window.Record(m.Write.ID); record != nil {
		record.AddHolders(m.Receipt.Holders)
	}
	if m.Dated != nil {
		r.stamps.Expect(m.Dated.Bid.AsBid(), m.Dated.Date)
	}
	if f.receipts = f.receipts.Add(m.Receipt); !m.Write.Staged {
		f.durable = f.durable.With(m.Receipt.Region)
	}
	r.stamps.Held(m.Write.ID, f.receipts.Regions())
	r.mergeIfStored(f)
	r.acknowledgeIfSaved(m.Write.ID)
}

// mergeIfStored lets a bid into the register once it is valid and most regions hold it. So
// whatever is served can be delivered, and a bid that fails or never lands beats nothing.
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
	id := f.bid.StepID()
	seconded := r.isSeconded(f)
	r.stamps.Seconded(id, seconded)
	if r.stamps.Held(id, f.receipts.Regions()); len(f.receipts) >= r.Roster.Majority() {
		if r.noteLanded(f); seconded {
			r.node.Merge(f.bid, r.stamps.VisibleFrom(id))
		}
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

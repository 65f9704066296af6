package collateral

import (
	"maps"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
)

// Those who took a lien, or knew its block's verdict, may have been cut off or restarted. So every relay
// inquires into every lien on its list, with the copies on its disk, for as long as the lien stands.

const (
	// The first inquiry leaves the entry relay time for its verdict. The next come a slot apart, so that
	// simulators are asked while few bids come, and then ever more seldom, up to longestRest slots.
	inquireAfter = 2 * Patience
	longestRest  = 32

	listEvery = 100 * time.Millisecond
)

// Inquiry is an effect: the relay calls Conclude, and carries out what that returns.
type Inquiry struct {
	auction.Pledge
	// pledged is the ID of the copy that was served, and parentRoot its auction's, if this relay still knows both.
	pledged, parentRoot auction.Hash
	imported, enveloped bool
}

// Import is an effect: a beacon node has executed a lien's block, so only a verdict on its payment can prove a debt.
type Import struct{ auction.Pledge }

// Evidence is what a relay can find out about a lien's block.
type Evidence struct {
	// Valid and Staged are the copies on its disk.
	Valid, Staged []*auction.Bid
	// Lost reports whether the records show another payload as delivered to the bid's proposer.
	Lost func(*auction.Bid) bool
	// Underpays reports whether a copy is seen to lack the payment that a pledge must show.
	Underpays func(*auction.Bid) bool
	// Paid reports whether the chain has the block, and the bid's payment went through.
	Paid func(*auction.Bid) bool
	// AwaitsVerdict reports whether the lien still stands, and its block is not known to have failed.
	AwaitsVerdict func(auction.Pledge) bool
	// Simulate may guess a root that is zero, since a block passes only on its own.
	Simulate func(bid *auction.Bid, parentRoot auction.Hash) *auction.Refusal
}

// Conclude returns a Discharge, or else any Import and Forfeit.
func (q Inquiry) Conclude(e Evidence) (findings []host.Effect) {
	discharge := []host.Effect{Discharge{q.Pledge}}
	if slices.ContainsFunc(e.Valid, func(bid *auction.Bid) bool { return answersFor(bid, q.Pledge) }) || slices.ContainsFunc(e.Staged, e.Lost) {
		return discharge
	}
	copies := slices.DeleteFunc(slices.Clone(e.Staged), func(bid *auction.Bid) bool { return !answersFor(bid, q.Pledge) })
	if at := slices.IndexFunc(copies, func(bid *auction.Bid) bool { return bid.ID == q.pledged }); at >= 0 {
		copies = copies[at : at+1]
	}
	neverPledged := func(bid *auction.Bid) bool { return q.hasItsPayment(bid) && e.Underpays(bid) }
	if len(e.Valid) > 0 && slices.ContainsFunc(copies, neverPledged) || slices.ContainsFunc(copies, e.Paid) {
		return discharge
	}
	if q.imported {
		findings = append(findings, Import{q.Pledge})
	}
	for _, bid := range copies {
		if !e.AwaitsVerdict(q.Pledge) {
			break
		}
		switch refusal := e.Simulate(bid, q.parentRoot); {
		case refusal == nil:
			return discharge
		case refusal.Code != auction.SimulationFailed:
			return findings
		case !e.AwaitsVerdict(q.Pledge): // the builder has been reinstated meanwhile
		// Any other fault of another copy may be in what a stranger sent, or come of a wrong guess at the root.
		case bid.ID == q.pledged, bid.Rank == q.Rank && refusal.CondemnsEveryCopy(), q.hasItsPayment(bid) && refusal.Cause == auction.Unpaid && !e.Underpays(bid):
			return append(findings, Forfeit{Bid: bid, Verdict: refusal.Detail, Cause: refusal.Cause})
		}
	}
	return findings
}

// hasItsPayment reports whether a copy must pay just what the pledge must. From Gloas on a replay can name another payee.
func (q Inquiry) hasItsPayment(bid *auction.Bid) bool { return !q.enveloped && bid.Rank == q.Rank }

// answersFor reports whether a pledge is good if another bid of its block is.
func answersFor(bid *auction.Bid, p auction.Pledge) bool { return !p.Rank.Beats(&bid.Rank) }

type inquiry struct{ since, nextAt time.Duration }

func (k *Keeper) inquire() {
	if k.Now-k.listedAt < listEvery {
		return
	}
	k.listedAt = k.Now
	listed := k.node.Liens()
	maps.DeleteFunc(k.inquiries, func(p auction.Pledge, _ inquiry) bool { return !slices.Contains(listed, p) })
	for _, p := range listed {
		q, known := k.inquiries[p]
		if !known {
			q = inquiry{k.Now, k.Now + inquireAfter}
		} else if k.Now >= q.nextAt {
			q.nextAt = k.Now + max(inquireAfter, k.SlotDuration, min((k.Now-q.since)/4, longestRest*k.SlotDuration).Truncate(k.SlotDuration))
			k.Emit(k.inquiryInto(p))
		}
		k.inquiries[p] = q
	}
}

func (k *Keeper) inquiryInto(p auction.Pledge) Inquiry {
	q := Inquiry{Pledge: p, enveloped: k.PayloadDue(p.Slot) > 0, imported: slices.ContainsFunc(k.liens, func(l *lien) bool { return l.Pledge == p && k.node.Imported(l.claim) })}
	for _, r := range k.window.RecordsOf(p.Slot, p.Rank.BlockHash) {
		if a := k.window.Find(r.Bid.Key); r.Bid.Pledged && r.Bid.Rank == p.Rank && a.IsOpen() {
			q.pledged, q.parentRoot = r.Bid.ID, k.ParentRootOf(*a.Opening)
		}
	}
	return q
}

package membership

import (
	"cmp"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/core/paxos"
)

// agreeAhead is how many slots before a file's first slot the voters begin to agree on it.
const agreeAhead = 8

func (l *Epochs) install(file *File) {
	l.installed = file
	l.setApproval(l.approval)
	for _, t := range l.list {
		if edited, err := t.asEdited(file).Reseated(t.Seating); err == nil {
			t.File = edited
		}
		if at := l.chain.index(t.Fingerprint); at >= 0 {
			l.chain.links[at].File = t.File
		}
		if t.Listing() == file { // its addresses may differ
			l.changed, l.unsaved = true, l.unsaved || l.founded
		}
	}
	l.takeUpWanted()
	l.changed = l.changed || l.behindSeats() // its addresses apply meanwhile
}

// behindSeats reports whether the installed file would be the candidate, but for a move of seats.
func (l *Epochs) behindSeats() bool {
	last := l.list[len(l.list)-1]
	return last.Seating.Turn > 0 && l.installed.Replaces != 0 && l.installed.Version > last.Version
}

// tend does the periodic work.
func (l *Epochs) tend() {
	l.nextInquiry = l.now.Mono + inquiryInterval
	l.retire()
	ready := l.Ready(l.now) == nil
	l.callRoll(ready)
	l.takeUpWanted()
	l.back()
	l.clearCandidate()
	if ready && !l.founded {
		l.founded, l.unsaved = true, true
	}
	l.nameHeir()
	l.extendTenure()
	l.inquire(ready)
	l.review.move(reviewIdle, reviewDue)
}

// clearCandidate spares the candidate's voters a recovery. Had it taken over, a quorum
// of its predecessor would have accepted that, and a relay that is fresh would know.
func (l *Epochs) clearCandidate() {
	c, before := l.candidate(), l.latest()
	if c == nil || before == nil || before.node == nil || !c.follows(before.File) {
		return
	}
	// Seats may have moved unseen, and the candidate have taken over from that seating.
	if accepted := before.Paxos.Accepted; accepted.To != c.Fingerprint && accepted.Seating.Turn == 0 && before.Paxos.Chosen.To == 0 {
		l.stepNode(c, node.NotInForce{At: before.node.HeardQuorumAt(l.now)})
	}
}

// back tells the roster in force which successor this relay wants. A vote names a file only by its fingerprint, so those who back it store it first.
func (l *Epochs) back() {
	c, wanted := l.candidate(), l.wanted()
	// The next roster would not wait for a silent voter that has the last copies of those records.
	forgot := c != nil && l.config.Forgot != nil && l.config.Forgot()
	for _, t := range l.list {
		if c == nil || forgot || c.Seating.Turn == 0 && (!c.stored || !l.approves(c.File)) || wanted == nil || c.Fingerprint != wanted.Fingerprint || c.CanReplace(t.File) != nil || t.awaitsRepair(c) || l.distant(c.File) {
			l.stepNode(t, node.Backed{})
			continue
		}
		// To hand over to a roster that cannot form a quorum would stop the network.
		viable := c.node != nil && c.node.Ready(l.now) == nil
		l.stepNode(t, node.Backed{Successor: paxos.Handover{To: c.Fingerprint, From: c.NotBefore, Seating: c.Seating}, Viable: viable})
	}
}

// awaitsRepair holds a change back until the last has taken over and is made good. Until then a bid may have one copy.
// A file also waits for a leaver that may have the last. A move takes only dead voters' seats meanwhile.
func (t *epoch) awaitsRepair(next *epoch) bool {
	return (t.Seating.Turn > 0 || t.Replaces != 0) && !t.repaired || (t.awaitsLeaver || t.Untraced) && next.Seating.Turn == 0
}

// distant reports whether it is too soon to agree on a candidate. A roster has one successor,
// so from that agreement until the first slot no seat can move and no mistake be put right.
func (l *Epochs) distant(c *File) bool {
	return c.Seating.Turn == 0 && c.NotBefore > l.newest()+agreeAhead
}

// followHandovers adds a roster to the chain once its predecessor has made way.
func (l *Epochs) followHandovers() {
	for _, t := range slices.Clone(l.list) {
		chosen := t.Paxos.Chosen
		next := l.proposed(t, chosen)
		if next == nil || !t.decided() {
			continue
		}
		if l.chain.head().Fingerprint == t.Fingerprint {
			l.chain = l.chain.extended(next, chosen.From)
		}
		l.hold(message.Epoch{Roster: chosen.To, From: chosen.From, After: t.Fingerprint})
	}
}

// hold takes a roster of the chain in hand, unless its slots are over.
func (l *Epochs) hold(e message.Epoch) {
	at, t := l.chain.index(e.Roster), l.find(e.Roster)
	if at < 0 || e.From == Undecided || t == nil && l.passed(l.chain.links[at].File) {
		return
	}
	if file := l.chain.links[at].File; t == nil {
		if rival := l.candidate(); rival != nil && rival.Compare(file) <= 0 {
			l.setAside(rival)
		}
		t = l.add(Epoch{File: file, From: e.From, Level: e.Level}, l.inheritance(file))
	} else if l.raise(t, e.Level); t.From <= e.From && (t.after != 0 || e.After == 0) {
		return
	}
	t.after = cmp.Or(t.after, e.After)
	l.decide(t, e.From)
}

// decide records a roster's first slot, and fences the rosters before it. Peers take a fence for
// the next link of the chain, so a roster whose successor is not in hand names itself.
func (l *Epochs) decide(t *epoch, from auction.Slot) {
	t.From, l.changed, l.unsaved = min(t.From, from), true, true
	l.stepNode(t, node.TakesOver{From: t.From, Level: t.Level})
	for i := 1; i < len(l.list) && l.list[i].decided(); i++ {
		before, next := l.list[i-1], l.list[i]
		fence := paxos.Handover{To: next.Fingerprint, From: next.From}
		if next.after != before.Fingerprint {
			fence.To = before.Fingerprint
		}
		l.stepNode(before, node.Replaced{By: fence})
	}
}

// superseded reports whether all of a roster's slots are over.
func (l *Epochs) superseded(file *File) bool {
	owner := l.ownerOf(l.oldest)
	return owner != nil && owner.Compare(file) > 0
}

// retire drops the oldest roster once its slots are over and its requests answered.
func (l *Epochs) retire() {
	if t := l.list[0]; l.superseded(t.File) && (t.node == nil || isIdle(t.node.Status(l.now))) {
		l.remove(t)
		l.followChain()
		l.aside = slices.DeleteFunc(l.aside, func(proposal *epoch) bool { return l.passed(proposal.File) })
		l.passMarks(l.list[0], t)
		l.list[0].tenure.Earlier = max(t.tenure.Own, t.tenure.Earlier)
	}
}

func isIdle(status node.Status) bool {
	return status.Tasks == 0 && !slices.ContainsFunc(status.Auctions, func(a node.AuctionStatus) bool { return a.Waiting > 0 })
}

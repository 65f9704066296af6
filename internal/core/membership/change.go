package membership

import (
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/core/paxos"
)

// agreeAhead is how many slots before a file's first slot the voters begin to agree on it.
const agreeAhead = 8

func (l *Epochs) install(file *File) {
	l.installed = file
	for _, t := range l.list {
		if edited, err := t.asEdited(file).Reseated(t.Seating); err == nil {
			t.File = edited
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

// wanted returns the roster that should take over next, if any. Seats move first, since that is
// soon done, and an operator's file may wait for days. One that the network has left behind changes nothing.
func (l *Epochs) wanted() *File {
	switch latest := l.latest(); {
	case latest != nil && l.reseated != nil && l.reseated.follows(latest.File):
		return l.reseated
	case latest == nil || l.installed.Replaces != 0 && l.installed.Version > latest.Version:
		return l.installed
	}
	return nil
}

// takeUpWanted makes the wanted roster the candidate, unless it is a network's first.
func (l *Epochs) takeUpWanted() {
	file := l.wanted()
	if c := l.candidate(); c != nil && (file == nil || c.Fingerprint != file.Fingerprint) {
		// An accepted handover may be chosen yet, and this may be the last copy of its roster.
		accepted := slices.ContainsFunc(l.list, func(t *epoch) bool { return t.Paxos.Accepted.To == c.Fingerprint })
		if accepted || file == nil && l.lingers(c) {
			return
		}
		l.dropCandidate(c, file)
	}
	switch {
	case file == nil || l.find(file.Fingerprint) != nil:
	case file.Replaces == 0 && file == l.installed:
		l.add(Epoch{File: file}, node.Durable{})
	default:
		l.add(Epoch{File: file, From: Undecided, Untraced: true}, l.inheritance(file))
		l.unsaved = true
	}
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

// back tells the roster in force which successor this relay wants.
func (l *Epochs) back() {
	c, wanted := l.candidate(), l.wanted()
	// The next roster would not wait for a silent voter that has the last copies of those records.
	forgot := c != nil && l.config.Forgot != nil && l.config.Forgot()
	for _, t := range l.list {
		if c == nil || forgot || wanted == nil || c.Fingerprint != wanted.Fingerprint || c.CanReplace(t.File) != nil || t.awaitsRepair(c) || l.distant(c.File) {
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

// followHandovers lets a roster take over once its predecessor has made way.
func (l *Epochs) followHandovers() {
	for _, t := range slices.Clone(l.list) {
		chosen := t.Paxos.Chosen
		if next := l.find(chosen.To); next != nil && chosen.From < next.From {
			l.decide(next, chosen.From)
		} else if next == nil && l.letGo != nil && l.letGo.Fingerprint == chosen.To {
			l.adopt(l.letGo, chosen.From, t.Level)
		} else if next == nil && chosen.Seating.Turn > 0 {
			if file, err := t.Reseated(chosen.Seating); err == nil && file.Fingerprint == chosen.To {
				l.adopt(file, chosen.From, t.Level)
			}
		}
	}
}

// decide records a roster's first slot, and fences the rosters before it.
func (l *Epochs) decide(t *epoch, from auction.Slot) {
	t.From, l.changed, l.unsaved = min(t.From, from), true, true
	l.stepNode(t, node.TakesOver{From: t.From, Level: t.Level})
	for i := 1; i < len(l.list); i++ {
		if before, next := l.list[i-1], l.list[i]; next.decided() {
			l.stepNode(before, node.Replaced{By: paxos.Handover{To: next.Fingerprint, From: next.From}})
		}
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
		l.leaveTo(l.list[0], t)
		l.passMarks(l.list[0], t)
	}
}

func isIdle(status node.Status) bool {
	return status.Tasks == 0 && !slices.ContainsFunc(status.Auctions, func(a node.AuctionStatus) bool { return a.Waiting > 0 })
}

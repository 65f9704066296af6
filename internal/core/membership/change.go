package membership

import (
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/core/paxos"
)

func (l *Epochs) install(file *File) {
	l.installed = file
	if t := l.find(file.Fingerprint); t != nil {
		// Addresses may differ, as they are no part of the fingerprint.
		t.File, l.changed, l.unsaved = file, true, l.unsaved || l.founded
	}
	l.takeUpInstalled()
}

// takeUpInstalled makes the operator's file the candidate, if it is newer than
// the roster in force. A file that the network has left behind changes nothing.
func (l *Epochs) takeUpInstalled() {
	file := l.installed
	if c := l.candidate(); c != nil && c.Fingerprint != file.Fingerprint {
		// An accepted handover may be chosen yet, and this may be the last copy of its roster.
		if slices.ContainsFunc(l.list, func(t *epoch) bool { return t.Paxos.Accepted.To == c.Fingerprint }) {
			return
		}
		l.remove(c)
	}
	switch latest := l.latest(); {
	case l.find(file.Fingerprint) != nil:
	case file.Replaces == 0 && latest == nil:
		l.add(Epoch{file, 0}, node.Durable{})
	case file.Replaces != 0 && (latest == nil || file.Version > latest.Version):
		l.add(Epoch{file, Undecided}, node.Durable{})
		l.unsaved = true
	}
}

// tend does the periodic work.
func (l *Epochs) tend() {
	l.nextInquiry = l.now.Mono + inquiryInterval
	l.retire()
	l.takeUpInstalled()
	l.back()
	l.clearCandidate()
	ready := l.Ready(l.now) == nil
	if ready && !l.founded {
		l.founded, l.unsaved = true, true
	}
	l.inquire(ready)
}

// clearCandidate spares the candidate's voters a recovery. Had it taken over, a quorum
// of its predecessor would have accepted that, and a relay that is fresh would know.
func (l *Epochs) clearCandidate() {
	c := l.candidate()
	if c == nil {
		return
	}
	if before := l.find(c.Replaces); before != nil && before.node != nil && before.Paxos.Accepted.To != c.Fingerprint && before.Paxos.Chosen.To == 0 {
		l.stepNode(c, node.NotInForce{At: before.node.HeardQuorumAt(l.now)})
	}
}

// back tells the roster in force which successor the operator wants.
func (l *Epochs) back() {
	c := l.candidate()
	for _, t := range l.list {
		switch {
		case c == nil || c.Fingerprint != l.installed.Fingerprint || c.CanReplace(t.File) != nil:
			l.stepNode(t, node.Backed{})
		default:
			// To hand over to a roster that cannot form a quorum would stop the network.
			viable := c.node != nil && c.node.Ready(l.now) == nil
			l.stepNode(t, node.Backed{Successor: paxos.Handover{To: c.Fingerprint, From: c.NotBefore}, Viable: viable})
		}
	}
}

// followHandovers lets a roster take over once its predecessor has made way.
func (l *Epochs) followHandovers() {
	for _, t := range l.list {
		if next := l.find(t.Paxos.Chosen.To); next != nil && t.Paxos.Chosen.From < next.From {
			l.decide(next, t.Paxos.Chosen.From)
		}
	}
}

// decide records a roster's first slot, and fences the rosters before it.
func (l *Epochs) decide(t *epoch, from auction.Slot) {
	t.From, l.changed, l.unsaved = min(t.From, from), true, true
	l.stepNode(t, node.TakesOver{From: t.From})
	for i := 1; i < len(l.list); i++ {
		if before, next := l.list[i-1], l.list[i]; next.decided() {
			l.stepNode(before, node.Replaced{By: paxos.Handover{To: next.Fingerprint, From: next.From}})
		}
	}
}

// superseded reports whether all of a roster's slots are over.
func (l *Epochs) superseded(version uint32) bool {
	owner := l.ownerOf(l.oldest)
	return owner != nil && owner.Version > version
}

// retire drops the oldest roster once its slots are over and its requests answered.
func (l *Epochs) retire() {
	if t := l.list[0]; l.superseded(t.Version) && (t.node == nil || isIdle(t.node.Status(l.now))) {
		l.remove(t)
	}
}

func isIdle(status node.Status) bool {
	return status.Tasks == 0 && !slices.ContainsFunc(status.Auctions, func(a node.AuctionStatus) bool { return a.Waiting > 0 })
}

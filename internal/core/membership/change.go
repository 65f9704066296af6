package membership

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/core/paxos"
)

const saveRetry = 250 * time.Millisecond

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
		// A proposal may be promised yet, and this may be the last copy of its roster.
		if slices.ContainsFunc(l.list, func(t *epoch) bool { return t.pact.Proposed.To == c.Fingerprint }) {
			return
		}
		l.remove(c)
	}
	switch latest := l.latest(); {
	case l.find(file.Fingerprint) != nil:
	case file.Replaces == 0 && latest == nil:
		l.add(Epoch{file, 0}, paxos.Pact{})
	case file.Replaces != 0 && (latest == nil || file.Version > latest.Version):
		l.add(Epoch{file, Undecided}, paxos.Pact{})
		l.unsaved = true
	}
}

// tend does the periodic work.
func (l *Epochs) tend() {
	l.nextInquiry = l.now.Mono + inquiryInterval
	l.retire()
	l.takeUpInstalled()
	l.back()
	l.settleDoubts()
	ready := l.Ready(l.now) == nil
	if ready && !l.founded {
		l.founded, l.unsaved = true, true
	}
	l.inquire(ready)
}

// settleDoubts trusts a roster again once its voters have told all that they know,
// or the operator has put its file back.
func (l *Epochs) settleDoubts() {
	for _, t := range l.list {
		if t.doubted && (t.node.Ready(l.now) == nil || l.installed.Version <= t.Version) {
			t.setDoubted(false)
			l.unsaved = true
		}
	}
}

// back tells the roster in force which successor the operator wants.
func (l *Epochs) back() {
	c := l.candidate()
	for _, t := range l.list {
		switch {
		case t.node == nil:
		case c == nil || c.Fingerprint != l.installed.Fingerprint || c.CanReplace(t.File) != nil:
			t.node.Back(paxos.Handover{}, false)
		default:
			// To hand over to a roster that cannot form a quorum would stop the network.
			viable := c.node != nil && c.node.Ready(l.now) == nil
			t.node.Back(paxos.Handover{To: c.Fingerprint, From: c.NotBefore}, viable)
		}
	}
}

// followPacts lets a roster take over once its predecessor has made way.
func (l *Epochs) followPacts() {
	for _, t := range l.list {
		if next := l.find(t.pact.Done.To); next != nil && t.pact.Done.From < next.From {
			l.decide(next, t.pact.Done.From)
		}
	}
}

// decide records a roster's first slot, and fences the rosters before it.
func (l *Epochs) decide(t *epoch, from auction.Slot) {
	t.From, l.changed, l.unsaved = min(t.From, from), true, true
	if t.node != nil {
		t.node.SetFirstSlot(t.From)
	}
	for i := 1; i < len(l.list); i++ {
		if before, next := l.list[i-1], l.list[i]; before.node != nil && next.decided() {
			l.take(before, before.node.LearnPact(l.now, paxos.Pact{Done: paxos.Handover{To: next.Fingerprint, From: next.From}}))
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

func (l *Epochs) save() {
	if l.saving != nil || l.now.Mono < l.retrySave {
		return
	}
	var save Save
	l.saving, l.unsaved = map[*epoch]paxos.Pact{}, false
	for _, t := range l.list {
		l.saving[t] = t.pact
		save.Records = append(save.Records, Record{Document: t.Document, From: t.From, Pact: t.pact, Doubted: t.doubted})
	}
	l.effects = append(l.effects, save)
}

func (l *Epochs) saved(synced bool) {
	for t, saved := range l.saving {
		if synced && t.node != nil {
			t.node.PactSaved(saved)
		}
	}
	l.saving = nil
	if !synced {
		l.unsaved, l.retrySave = true, l.now.Mono+saveRetry
	}
}

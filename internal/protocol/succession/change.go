package succession

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/protocol/auction"
	"github.com/tollgate-relay/tollgate/internal/protocol/message"
	"github.com/tollgate-relay/tollgate/internal/protocol/node"
	"github.com/tollgate-relay/tollgate/internal/protocol/pact"
	"github.com/tollgate-relay/tollgate/internal/protocol/roster"
)

const (
	// inquiryInterval is how often a relay asks a voter whether it has missed a change.
	inquiryInterval = 250 * time.Millisecond
	// settledInquiryOdds makes that every 2 s at a voter with no cause for doubt.
	settledInquiryOdds = 8
	saveRetry          = 250 * time.Millisecond
)

// Install takes in the operator's roster file, which may have changed.
func (l *Line) Install(now node.Time, charter *Charter) []node.Effect {
	l.begin(now)
	l.installed = charter
	if t := l.find(charter.Fingerprint); t != nil {
		// Addresses may differ, as they are no part of the fingerprint.
		t.Charter, l.changed, l.unsaved = charter, true, l.unsaved || l.founded
	}
	l.takeUpInstalled()
	return l.finish()
}

// takeUpInstalled makes the operator's file the candidate, if it is newer than
// the roster in force. A file that the network has left behind changes nothing.
func (l *Line) takeUpInstalled() {
	file := l.installed
	if c := l.candidate(); c != nil && c.Fingerprint != file.Fingerprint {
		// A proposal may be promised yet, and this may be the last copy of its roster.
		if slices.ContainsFunc(l.terms, func(t *term) bool { return t.pact.Proposed.To == c.Fingerprint }) {
			return
		}
		l.remove(c)
	}
	switch latest := l.latest(); {
	case l.find(file.Fingerprint) != nil:
	case file.Replaces == 0 && latest == nil:
		l.add(Term{file, 0}, pact.Pact{})
	case file.Replaces != 0 && (latest == nil || file.Version > latest.Version):
		l.add(Term{file, Undecided}, pact.Pact{})
		l.unsaved = true
	}
}

// tend does the periodic work.
func (l *Line) tend() {
	l.nextInquiry = l.now.Mono + inquiryInterval
	l.retire()
	l.takeUpInstalled()
	l.back()
	ready := l.Ready(l.now) == nil
	if ready && !l.founded {
		l.founded, l.unsaved = true, true
	}
	// A relay that is ready would have heard of a change through its roster's gossip,
	// unless a whole quorum has missed or forgotten it. So voters still ask now and then.
	last := l.terms[len(l.terms)-1]
	settled := ready && last.decided() && last.pact.Done.To == 0
	if settled {
		l.answeredAt = l.now.Mono
	}
	if self, _ := last.Members.Member(l.config.Node.Self); !settled || self.Voter && l.random.IntN(settledInquiryOdds) == 0 {
		l.inquire()
	}
}

// back tells the roster in force which successor the operator wants.
func (l *Line) back() {
	c := l.candidate()
	for _, t := range l.terms {
		switch {
		case t.node == nil:
		case c == nil || c.Fingerprint != l.installed.Fingerprint || c.CanReplace(t.Charter) != nil:
			t.node.Back(pact.Handover{}, false)
		default:
			// To hand over to a roster that cannot form a quorum would stop the network.
			viable := c.node != nil && c.node.Ready(l.now) == nil
			t.node.Back(pact.Handover{To: c.Fingerprint, From: c.NotBefore}, viable)
		}
	}
}

// followPacts lets a roster take over once its predecessor has made way.
func (l *Line) followPacts() {
	for _, t := range l.terms {
		if next := l.find(t.pact.Done.To); next != nil && t.pact.Done.From < next.From {
			l.decide(next, t.pact.Done.From)
		}
	}
}

// decide records a roster's first slot, and fences the rosters before it.
func (l *Line) decide(t *term, from auction.Slot) {
	t.From, l.changed, l.unsaved = min(t.From, from), true, true
	if t.node != nil {
		t.node.SetFirstSlot(t.From)
	}
	for i := 1; i < len(l.terms); i++ {
		if before, next := l.terms[i-1], l.terms[i]; before.node != nil && next.decided() {
			l.take(before, before.node.LearnPact(l.now, pact.Pact{Done: pact.Handover{To: next.Fingerprint, From: next.From}}))
		}
	}
}

// superseded reports whether all of a roster's slots are over.
func (l *Line) superseded(version uint32) bool {
	owner := l.ownerOf(l.oldest)
	return owner != nil && owner.Version > version
}

// retire drops the oldest roster once its slots are over and its requests answered.
func (l *Line) retire() {
	if t := l.terms[0]; l.superseded(t.Version) && (t.node == nil || isIdle(t.node.Status(l.now))) {
		l.remove(t)
	}
}

func isIdle(status node.Status) bool {
	return status.Tasks == 0 && !slices.ContainsFunc(status.Auctions, func(a node.AuctionStatus) bool { return a.Waiting > 0 })
}

func (l *Line) send(to roster.RelayID, m message.Message) {
	if to != l.config.Node.Self {
		l.effects = append(l.effects, node.Send{To: []roster.RelayID{to}, Message: m})
	}
}

func (l *Line) inquire() {
	inquiry := &message.WhichRoster{}
	for _, t := range l.terms {
		if t.decided() {
			inquiry.Known = append(inquiry.Known, pact.Handover{To: t.Fingerprint, From: t.From})
		}
	}
	voters := l.terms[l.random.IntN(len(l.terms))].Members.AllVoters()
	l.send(voters[l.random.IntN(len(voters))], inquiry)
}

func (l *Line) onWhichRoster(from roster.RelayID, inquiry *message.WhichRoster) {
	answer := &message.InForce{}
	for _, t := range l.terms {
		knows := func(known pact.Handover) bool { return known.To == t.Fingerprint && known.From <= t.From }
		if t.decided() && !slices.ContainsFunc(inquiry.Known, knows) {
			answer.Rosters = append(answer.Rosters, message.Reign{Document: t.Document, From: t.From})
		}
	}
	l.send(from, answer)
}

func (l *Line) onInForce(answer *message.InForce) {
	l.answeredAt = l.now.Mono
	for _, reign := range answer.Rosters {
		if charter, err := l.config.Read(reign.Document); err == nil && !l.superseded(charter.Version) {
			l.adopt(charter, reign.From)
		}
	}
}

// adopt takes a peer's word that a roster is in force.
func (l *Line) adopt(charter *Charter, from auction.Slot) {
	if t := l.find(charter.Fingerprint); t != nil {
		l.decide(t, from)
		return
	}
	if slices.ContainsFunc(l.terms, func(t *term) bool { return t.decided() && t.Version == charter.Version }) {
		l.stranger, l.strangerAt = charter.Fingerprint, l.now.Mono
		return
	}
	if rival := l.candidate(); rival != nil && rival.Version <= charter.Version {
		l.remove(rival)
	}
	l.decide(l.add(Term{charter, from}, pact.Pact{}), from)
}

func (l *Line) save() {
	if l.saving != nil || l.now.Mono < l.retrySave {
		return
	}
	var save Save
	l.saving, l.unsaved = map[*term]pact.Pact{}, false
	for _, t := range l.terms {
		l.saving[t] = t.pact
		save.Records = append(save.Records, Record{Document: t.Document, From: t.From, Pact: t.pact})
	}
	l.effects = append(l.effects, save)
}

// Saved reports how a Save went.
func (l *Line) Saved(now node.Time, synced bool) []node.Effect {
	l.begin(now)
	for t, saved := range l.saving {
		if synced && t.node != nil {
			t.node.PactSaved(saved)
		}
	}
	l.saving = nil
	if !synced {
		l.unsaved, l.retrySave = true, now.Mono+saveRetry
	}
	return l.finish()
}

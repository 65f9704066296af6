package membership

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/paxos"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

const (
	// inquiryInterval is how often a relay asks whether it has missed a change.
	inquiryInterval = 250 * time.Millisecond
	// settledInquiryOdds makes that every 2 s at a voter with no cause for doubt.
	settledInquiryOdds = 8
)

// inquire asks peers for rosters that have taken over without this relay's knowing.
func (l *Line) inquire(ready bool) {
	latest, last := l.latest(), l.terms[len(l.terms)-1]
	settled := ready && last.decided() && last.pact.Done.To == 0
	if settled {
		l.answeredAt = l.now.Mono
	}
	peers := l.informants
	l.informants = nil
	if !ready && latest != nil && l.votesIn(latest) {
		// Voters that have left the roster behind no longer answer its roll call.
		peers = append(peers, latest.Members.AllVoters()...)
	}
	// A relay that is ready would have heard of a change through its roster's gossip,
	// unless a whole quorum has missed or forgotten it. So voters still ask now and then.
	if !settled || l.votesIn(last) && l.random.IntN(settledInquiryOdds) == 0 {
		voters := l.terms[l.random.IntN(len(l.terms))].Members.AllVoters()
		peers = append(peers, voters[l.random.IntN(len(voters))])
	}
	l.send(peers, &message.WhichRoster{Known: l.decidedRosters()})
}

func (l *Line) votesIn(t *term) bool {
	self, _ := t.Members.Member(l.config.Node.Self)
	return self.Voter
}

func (l *Line) decidedRosters() (known []paxos.Handover) {
	for _, t := range l.terms {
		if t.decided() {
			known = append(known, paxos.Handover{To: t.Fingerprint, From: t.From})
		}
	}
	return known
}

func (l *Line) send(to []roster.RelayID, m message.Message) {
	slices.Sort(to)
	to = slices.DeleteFunc(slices.Compact(to), func(id roster.RelayID) bool { return id == l.config.Node.Self })
	if len(to) > 0 {
		l.effects = append(l.effects, host.Send{To: to, Message: m})
	}
}

func (l *Line) onWhichRoster(from roster.RelayID, inquiry *message.WhichRoster) {
	answer := &message.InForce{}
	for _, t := range l.terms {
		knows := func(known paxos.Handover) bool { return known.To == t.Fingerprint && known.From <= t.From }
		if t.decided() && !slices.ContainsFunc(inquiry.Known, knows) {
			answer.Rosters = append(answer.Rosters, message.Reign{Document: t.Document, From: t.From})
		}
	}
	l.send([]roster.RelayID{from}, answer)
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
	t := l.add(Term{charter, from}, paxos.Pact{})
	t.setDoubted(l.votesIn(t) && t.Version < l.installed.Version)
	l.decide(t, from)
}

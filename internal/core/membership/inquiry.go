package membership

import (
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/level"
	"github.com/tollgate-relay/tollgate/internal/core/membership/seats"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/paxos"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

const (
	// inquiryInterval is how often a relay asks whether it has missed a change.
	inquiryInterval = seats.TickInterval
	// settledInquiryOdds makes that every 2 s at a voter with no cause for doubt.
	settledInquiryOdds = 8
)

// inquire asks peers for rosters that have taken over without this relay's knowing.
func (l *Epochs) inquire(ready bool) {
	latest, last := l.latest(), l.list[len(l.list)-1]
	settled := ready && last.decided() && last.Paxos.Chosen.To == 0
	if settled {
		l.answeredAt = l.now.Mono
	}
	peers := l.informants
	l.informants = nil
	if !ready && latest != nil && l.votesIn(latest) {
		// Voters that have left the roster behind no longer answer its recovery probe.
		peers = append(peers, latest.Members.AllVoters()...)
	}
	if !l.founded && !ready {
		// The file's voters may all have lost their seats to its followers, and their disks too.
		for region := range last.Members.Regions() {
			if followers := last.Members.Followers(region); len(followers) > 0 {
				peers = append(peers, followers[l.random.IntN(len(followers))])
			}
		}
	}
	// A relay that is ready would have heard of a change through its roster's gossip,
	// unless a whole quorum has missed or forgotten it. So voters still ask now and then.
	if !settled || l.votesIn(last) && l.random.IntN(settledInquiryOdds) == 0 {
		voters := l.list[l.random.IntN(len(l.list))].Members.AllVoters()
		peers = append(peers, voters[l.random.IntN(len(voters))])
	}
	past, others := l.askAboutPast()
	l.send(append(peers, others...), &message.WhichRoster{Known: l.decidedRosters(), Past: past})
}

func (l *Epochs) votesIn(t *epoch) bool {
	return t.Members.Votes(l.config.Node.Self)
}

func (l *Epochs) decidedRosters() (known []paxos.Handover) {
	for _, t := range l.list {
		if t.decided() {
			known = append(known, paxos.Handover{To: t.Fingerprint, From: t.From})
		}
	}
	return known
}

func (l *Epochs) send(to []roster.RelayID, m message.Message) {
	slices.Sort(to)
	to = slices.DeleteFunc(slices.Compact(to), func(id roster.RelayID) bool { return id == l.config.Node.Self })
	if len(to) > 0 {
		l.effects = append(l.effects, host.Send{To: to, Message: m})
	}
}

func (l *Epochs) onWhichRoster(from roster.RelayID, inquiry *message.WhichRoster) {
	answer := &message.InForce{Past: l.tellPast(inquiry.Past)}
	for i, t := range l.list {
		after := t.after
		if i > 0 && t.replaced(l.list[i-1]) {
			after = l.list[i-1].Fingerprint
		}
		knows := func(known paxos.Handover) bool { return known.To == t.Fingerprint && known.From <= t.From }
		if t.decided() && !slices.ContainsFunc(inquiry.Known, knows) {
			answer.Rosters = append(answer.Rosters, message.Epoch{Document: t.Document, Seating: t.Seating, From: t.From, After: after, Level: t.Level})
		}
	}
	l.send([]roster.RelayID{from}, answer)
}

func (l *Epochs) onInForce(from roster.RelayID, answer *message.InForce) {
	l.answeredAt = l.now.Mono
	for _, told := range answer.Rosters {
		if file, err := l.read(told.Document, told.Seating); err == nil {
			l.adopt(file, told.From, told.Level)
			if t := l.find(file.Fingerprint); t != nil && t.after == 0 && told.After != 0 {
				t.after, l.unsaved = told.After, true
			}
		}
	}
	l.hearPast(from, answer.Past)
}

// adopt takes a peer's word that a roster is in force.
func (l *Epochs) adopt(file *File, from auction.Slot, at level.Level) {
	// After a reboot no slot is known to be over, but a traced past shows that the rosters before it are.
	if first := l.list[0]; l.superseded(file) || !first.Untraced && first.Compare(file) > 0 {
		return
	}
	if t := l.find(file.Fingerprint); t != nil {
		l.raise(t, at)
		l.decide(t, from)
		return
	}
	rivals := func(t *epoch) bool {
		return t.Compare(file) == 0 || t.Version == file.Version && t.Listing().Fingerprint != file.Listing().Fingerprint
	}
	if slices.ContainsFunc(l.list, func(t *epoch) bool { return t.decided() && rivals(t) }) {
		l.stranger, l.strangerAt = file.Fingerprint, l.now.Mono
		return
	}
	if rival := l.candidate(); rival != nil && rival.Compare(file) <= 0 {
		l.dropCandidate(rival, file)
	}
	l.decide(l.add(Epoch{File: file, From: from, Level: at, Untraced: !file.isFirst()}, l.inheritance(file)), from)
}

package membership

import (
	"cmp"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/membership/seats"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

const (
	// inquiryInterval is how often a relay asks whether it has missed a change.
	inquiryInterval = seats.TickInterval
	// settledInquiryOdds makes that every 2 s at a voter with no cause for doubt.
	settledInquiryOdds = 8
)

// askers is how many of a region's followers ask each region's in a round. Each question to a stranger takes a handshake.
const askers = 12

func (l *Epochs) mayAskAmong(followers int, t *epoch) bool {
	return followers <= askers || l.votesIn(t) || l.random.IntN(followers) < askers
}

// inquire asks peers for rosters that have taken over without this relay's knowing.
func (l *Epochs) inquire(ready bool) {
	latest, last := l.latest(), l.list[len(l.list)-1]
	settled := ready && last.decided() && last.Paxos.Chosen.To == 0
	if settled {
		l.answeredAt = l.now.Mono
	}
	peers := l.informants
	peers = slices.Concat(peers, l.suspects, l.unheard())
	l.informants, l.suspects = nil, nil
	if !ready && latest != nil && l.votesIn(latest) && (latest.node == nil || latest.node.Peers.Queueing() == 0) {
		// Voters that have left the roster behind no longer answer its recovery probe. If they are only short of CPU, asking one will do.
		peers = append(peers, latest.Members.AllVoters()...)
	}
	if !l.founded && !ready {
		// The file's voters may all have lost their seats to its followers, and their disks too.
		for region := range last.Members.Regions() {
			if followers := last.Members.Followers(region); len(followers) > 0 && l.mayAskAmong(len(followers), last) {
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
	if t := l.list[0]; t.decided() && t.node != nil && l.chain.start() != t.Fingerprint {
		voters := t.Members.AllVoters() // one of whom will find the rosters before it drained
		peers = append(peers, voters[l.random.IntN(len(voters))])
	}
	l.send(peers, &message.WhichRoster{Known: l.held(), Start: l.chain.start()})
}

func (l *Epochs) votesIn(t *epoch) bool {
	return t.Members.Votes(l.config.Node.Self)
}

// held returns the rosters in hand that are sure to take over.
func (l *Epochs) held() (held []message.Epoch) {
	for _, t := range l.list {
		if t.decided() {
			held = append(held, message.Epoch{Roster: t.Fingerprint, From: t.From, After: t.after, Level: t.Level})
		}
	}
	return held
}

func (l *Epochs) send(to []roster.RelayID, m message.Message) {
	slices.Sort(to)
	to = slices.DeleteFunc(slices.Compact(to), func(id roster.RelayID) bool { return id == l.config.Node.Self })
	if len(to) > 0 {
		l.effects = append(l.effects, host.Send{To: to, Message: m})
	}
}

// onWhichRoster answers with the whole chain, or with none of it.
func (l *Epochs) onWhichRoster(from roster.RelayID, inquiry *message.WhichRoster) {
	l.noteKnown(from, inquiry.Known)
	answer, held := &message.InForce{}, l.held()
	if inquiry.Start != l.chain.start() || slices.ContainsFunc(held, func(e message.Epoch) bool { return !slices.Contains(inquiry.Known, e) }) {
		answer = &message.InForce{Chain: writeLinks(l.chain.links), Partial: l.chain.partial, Held: held}
	}
	answer.CannotVote = l.LacksWitness()
	l.send([]roster.RelayID{from}, answer)
}

// onInForce takes a peer's word for the chain.
func (l *Epochs) onInForce(from roster.RelayID, answer *message.InForce) {
	l.answeredAt, l.idle[from] = l.now.Mono, answer.CannotVote
	if len(answer.Chain) == 0 {
		l.lineages[from] = kindred
	}
	told, err := l.readChain(answer.Chain, answer.Partial)
	isHead := func(e message.Epoch) bool { return e.Roster == told.head().Fingerprint && e.From != Undecided }
	if err != nil || len(told.links) == 0 || !slices.ContainsFunc(answer.Held, isHead) {
		return
	}
	if rival := cmp.Or(l.chain.rival(told), told.rival(told)); rival != 0 {
		l.stranger, l.strangerAt = rival, l.now.Mono
		return
	}
	if !l.believes(from, told, answer) {
		return
	}
	merged := l.chain.merged(told)
	l.unsaved = l.unsaved || merged.start() != l.chain.start() || len(merged.links) != len(l.chain.links)
	l.chain = merged
	for _, e := range answer.Held {
		l.hold(e)
	}
}

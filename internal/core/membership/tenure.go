package membership

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/freshness"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/paxos"
	"github.com/tollgate-relay/tollgate/internal/core/recovery"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// A network that goes back to its backups abandons the changes that it had made since, and a folder that was kept
// still tells of them. So a slot that a quorum has shown to be a roster's stays that roster's. A peer that ends the roster
// sooner is astray: nothing that it says counts. Only peers that can serve without the rest are followed.

// tenureLag allows for voters that are behind this relay's feed as they pick a successor's first slot.
const tenureLag = 2

// tenurePatience is time enough after a start to hear a quorum, and so to learn its roster's tenure.
const tenurePatience = 2 * time.Second

// lineage is what a peer's chain has shown of it in this run.
type lineage uint8

const (
	unasked lineage = iota
	kindred
	astray
	// defiant is astray, and able to vote under its own roster.
	defiant
)

// extendTenure notes the slots that no successor can have, as a quorum had accepted none a moment ago.
func (l *Epochs) extendTenure() {
	t := l.latest()
	if t == nil || t.node == nil || t.Paxos.Fence() != Undecided || t.node.HeardQuorumAt(l.now) < l.now.Mono-freshness.Limit {
		return
	}
	t.tenure.Own = max(min(t.node.Newest(), l.slotByClock()+1), tenureLag) - tenureLag
}

// endsTooSoon reports whether a successor's first slot is known to be this roster's.
func (t *epoch) endsTooSoon(at auction.Slot) bool { return t.tenure.Own > 0 && at <= t.tenure.Own }

// cutsShort reports whether a roster would have a slot of an earlier one in hand, if it began at a slot.
func (l *Epochs) cutsShort(file *File, from auction.Slot) bool {
	return slices.ContainsFunc(l.list, func(t *epoch) bool { return t.Compare(file) < 0 && t.endsTooSoon(from) })
}

// hears reports whether a peer's message may reach a roster's node. A successor's node
// waits for the peer's chain, or it could help that peer to serve the predecessor's slots.
func (l *Epochs) hears(t *epoch, peer roster.RelayID, m message.Message) bool {
	if chosen := chosenIn(m); chosen.To != 0 && t.endsTooSoon(chosen.From) {
		l.lineages[peer] = max(l.lineages[peer], astray)
	}
	known := l.lineages[peer]
	return peer == l.config.Node.Self || known == kindred || known == unasked && !l.vets(t)
}

func (l *Epochs) vets(t *epoch) bool { return t != l.list[0] && l.list[0].tenure.Own > 0 }

func chosenIn(m message.Message) paxos.Handover {
	switch m := m.(type) {
	case *message.Via:
		return chosenIn(m.Inner)
	case *message.State:
		return m.Paxos.Chosen
	case *message.Prepare:
		return m.Paxos.Chosen
	case *message.Promise:
		return m.Paxos.Chosen
	}
	return paxos.Handover{}
}

// unheard returns the peers whose chains this relay waits for. One that is astray may have been mended.
func (l *Epochs) unheard() []roster.RelayID {
	peers := l.strays()
	for _, t := range l.list {
		if t.node == nil || !l.vets(t) {
			continue
		}
		for id := range t.Keys {
			if l.lineages[id] == unasked && (l.votesIn(t) || t.Members.Votes(id)) {
				peers = append(peers, id)
			}
		}
	}
	return peers
}

func (l *Epochs) strays() []roster.RelayID {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(l.lineages)), func(id roster.RelayID) bool { return l.lineages[id] < astray })
}

// noteKnown spares a peer the question, if its own shows that it holds only this relay's rosters.
func (l *Epochs) noteKnown(peer roster.RelayID, known []message.Epoch) {
	if !slices.ContainsFunc(known, func(e message.Epoch) bool { t := l.find(e.Roster); return t == nil || l.cutsShort(t.File, e.From) }) {
		l.lineages[peer] = kindred
	}
}

// believes judges a peer by its chain, and reports whether to take that in.
func (l *Epochs) believes(peer roster.RelayID, told chain, answer *message.InForce) bool {
	held := answer.Held
	if !slices.ContainsFunc(held, func(e message.Epoch) bool {
		at := told.index(e.Roster)
		return at >= 0 && l.cutsShort(told.links[at].File, e.From)
	}) {
		// Once the change has been made again, such a peer is wrong only about the past.
		l.lineages[peer] = kindred
		t := l.list[0]
		return !l.mayYetHearOtherwise(peer, told) && !slices.ContainsFunc(held, func(e message.Epoch) bool {
			return e.Roster == t.Fingerprint && e.From < min(t.From, t.tenure.Earlier+1)
		})
	}
	if l.lineages[peer] = defiant; answer.CannotVote {
		l.lineages[peer] = astray
	}
	theirs := told.head().Members
	if !theirs.IsQuorum(func(id roster.RelayID) bool { return l.lineages[id] == defiant || !l.canAsk(id) }) {
		l.suspects = theirs.AllVoters()
		return false
	}
	l.giveWay()
	return true
}

// mayYetHearOtherwise reports whether a relay that has just started should wait before it believes that its
// file was replaced, since the voters that have not said so could still be serving under it.
func (l *Epochs) mayYetHearOtherwise(peer roster.RelayID, told chain) bool {
	t := l.latest()
	if t == nil || t.node == nil || told.head().Version <= t.Version || l.now.Mono >= l.startedAt+tenurePatience {
		return false
	}
	l.idle[peer] = true
	if !t.Members.IsQuorum(func(id roster.RelayID) bool { return id != l.config.Node.Self && !l.idle[id] }) {
		return false
	}
	l.suspects = append(slices.Clone(t.Members.AllVoters()), peer)
	return true
}

func (l *Epochs) canAsk(peer roster.RelayID) bool {
	return slices.ContainsFunc(l.list, func(t *epoch) bool { _, listed := t.Keys[peer]; return listed })
}

// giveWay ends a split. The candidate starts again as after a reboot, since its slots began long ago.
func (l *Epochs) giveWay() {
	if c := l.candidate(); c != nil {
		l.setAside(c)
	}
	for _, t := range l.list {
		t.tenure = recovery.Tenure{}
	}
	clear(l.lineages)
}

func (l *Epochs) strayNote() string {
	named := File{Names: map[roster.RelayID]string{}}
	for _, t := range l.list {
		maps.Copy(named.Names, t.Names)
	}
	return fmt.Sprintf("this relay ignores %s, where the data folder has a roster change that the network has gone back on: "+
		"stop each, delete its rosters.json, and start it again", named.namesOf(l.strays()))
}

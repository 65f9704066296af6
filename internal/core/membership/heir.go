package membership

import (
	"maps"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// A relay that takes up a roster late cannot tell from that roster's voters whether it has run under it before.
// Its folder can: if the folder was in use before the roster took over, and has never held it, there is nothing
// to forget. So a folder has an heir, who starts as a witness under every roster that comes after those in hand.

// nameHeir makes this relay the heir, once a quorum has shown that no later roster had taken over when the folder was known to be whole.
func (l *Epochs) nameHeir() {
	t := l.latest()
	if !l.founded || t == nil || t.node == nil || t.Paxos.Accepted.To != 0 || t.Paxos.Chosen.To != 0 || t.node.HeardQuorumAt(l.now) < l.wholeSince {
		return
	}
	if self := l.config.Node.Self; t.Recovery.Heir == nil || *t.Recovery.Heir != self {
		t.Recovery.Heir, l.unsaved = &self, true
		if !t.Recovery.Witness { // it saves no slot, and peers may remember those of a disk that it has lost
			t.node.Renew()
		}
	}
}

// disinherit is for a folder that may have held a later roster, and has forgotten it.
func (l *Epochs) disinherit() {
	l.wholeSince, l.unsaved = l.now.Mono, true
	for _, t := range slices.Concat(l.list, l.aside) {
		t.Recovery.Heir = nil
	}
}

// inheritance returns what a roster that is not in hand starts with.
func (l *Epochs) inheritance(file *File) node.Durable {
	start := l.takeBack(file.Fingerprint) // as after a reboot
	at, _ := slices.BinarySearchFunc(l.list, file, (*epoch).Compare)
	if at == 0 || l.list[at-1].Recovery.Heir == nil {
		return start
	}
	before := l.list[at-1]
	if heir, listed := file.successorOf(*before.Recovery.Heir, before.File); listed {
		start.Recovery.Heir, start.Recovery.Witness = &heir, file.Members.Votes(heir)
		start.Recovery.Rekeyed = before.Recovery.Rekeyed || heir != *before.Recovery.Heir
	}
	return start
}

// passMarks keeps what was heard of a retired roster's voters, for those whose folders go on under new keys.
func (l *Epochs) passMarks(next, t *epoch) {
	for _, voter := range t.Members.AllVoters() {
		if heir, listed := next.successorOf(voter, t.File); listed {
			l.config.Node.Marks.Rekey(voter, heir)
		}
	}
}

// successorOf returns the id that a relay of an earlier roster has in this one. A new peer key gives it a new id, under its old name.
func (c *File) successorOf(id roster.RelayID, before *File) (roster.RelayID, bool) {
	if key, listed := c.Keys[id]; listed {
		return id, key == before.Keys[id]
	}
	for _, other := range slices.Sorted(maps.Keys(c.Names)) {
		if _, old := before.Keys[other]; !old && c.Names[other] == before.Names[id] {
			return other, true
		}
	}
	return 0, false
}

package membership

import (
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/message"
)

// Yielding returns the latest roster if this relay knows that a voter has accepted its successor, which may then have taken over unseen.
func (l *Epochs) Yielding() *File {
	if t := l.latest(); t != nil && (t.Paxos.Accepted.To != 0 || t.Paxos.Chosen.To != 0) {
		return t.File
	}
	return nil
}

// Awaited returns the latest roster, or else the candidate, if this run began before it took over from the one before, which is in hand.
func (l *Epochs) Awaited() *File {
	for _, t := range []*epoch{l.latest(), l.candidate()} {
		if at := slices.Index(l.list, t); at > 0 && t.node != nil && t.node.Predates() && t.follows(l.list[at-1].File) {
			return t.File
		}
	}
	return nil
}

// holdsBack keeps a new voter out of a candidate's quorum while it is filling, or the roster would take over with no quorum for records.
func (l *Epochs) holdsBack(t *epoch, m message.Message) bool {
	if t.decided() || l.config.Filling == nil || !l.votesIn(t) {
		return false
	}
	if via, ok := m.(*message.Via); ok {
		m = via.Inner
	}
	_, isReply := m.(*message.State)
	return isReply && l.config.Filling()
}

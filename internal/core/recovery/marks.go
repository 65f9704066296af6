package recovery

import (
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// Marks are the highest slots that a relay and its peers are known to have saved. They span all
// rosters, since a folder that was last seen under one can make a witness under the next.
type Marks struct {
	own   auction.Slot
	peers map[roster.RelayID]auction.Slot
}

// NewMarks returns marks that know of nothing.
func NewMarks() *Marks { return &Marks{peers: map[roster.RelayID]auction.Slot{}} }

// Merge takes in what the disk holds under a roster.
func (m *Marks) Merge(members *roster.Roster, saved Record) {
	m.own = max(m.own, saved.Slot, saved.Highest)
	for seat, voter := range members.AllVoters() {
		if seat < len(saved.Peers) {
			m.raise(voter, saved.Peers[seat])
		}
	}
}

func (m *Marks) raise(peer roster.RelayID, to auction.Slot) { m.peers[peer] = max(m.peers[peer], to) }

// Renew notes that the relay's folder is up to date as of a slot, whatever an earlier folder had saved by then.
func (m *Marks) Renew(slot auction.Slot) { m.own = max(m.own, slot) }

// Rekey notes that a peer's folder may go on under a new id. One that has spoken for itself may be on another machine.
func (m *Marks) Rekey(before, after roster.RelayID) {
	if m.peers[after] == 0 {
		m.raise(after, m.peers[before])
	}
}

// Onto returns a roster's record with the marks in it.
func (m *Marks) Onto(members *roster.Roster, record Record) Record {
	record.Highest, record.Peers = m.own, make([]auction.Slot, len(members.AllVoters()))
	for seat, voter := range members.AllVoters() {
		record.Peers[seat] = m.peers[voter]
	}
	return record
}

package recovery

import (
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// Marks are the highest slots that a relay and its peers are known to have saved. They span all
// rosters, since a folder that was last seen under one can make a witness under the next.
type Marks struct {
	own   auction.Slot
	peers map[roster.RelayID]auction.Slot
	// inherited has the peers whose mark was made under an earlier key.
	inherited map[roster.RelayID]bool
	// heardOf is the highest slot that a peer knows of under a roster in which this relay is no witness.
	// Where it is one, a higher mark of its own would hide a snapshot.
	heardOf auction.Slot
}

// NewMarks returns marks that know of nothing.
func NewMarks() *Marks {
	return &Marks{peers: map[roster.RelayID]auction.Slot{}, inherited: map[roster.RelayID]bool{}}
}

// Merge takes in what the disk holds under a roster.
func (m *Marks) Merge(members *roster.Roster, saved Record) {
	m.own = max(m.own, saved.Slot, saved.Highest)
	for seat, voter := range members.AllVoters() {
		if seat < len(saved.Peers) {
			m.raise(voter, saved.Peers[seat], slices.Contains(saved.Inherited, voter))
		}
	}
}

func (m *Marks) raise(peer roster.RelayID, to auction.Slot, inherited bool) {
	if to > m.peers[peer] {
		m.peers[peer], m.inherited[peer] = to, inherited
	}
}

// Rekey notes that a peer's folder may go on under a new id. One that has spoken for itself may be on another machine.
func (m *Marks) Rekey(before, after roster.RelayID) {
	if m.peers[after] == 0 {
		m.raise(after, m.peers[before], true)
	}
}

// Onto returns a roster's record with the marks in it.
func (m *Marks) Onto(members *roster.Roster, record Record) Record {
	record.Highest, record.Inherited, record.Peers = m.own, nil, make([]auction.Slot, len(members.AllVoters()))
	for seat, voter := range members.AllVoters() {
		if record.Peers[seat] = m.peers[voter]; m.inherited[voter] {
			record.Inherited = append(record.Inherited, voter)
		}
	}
	return record
}

package transport

import "github.com/tollgate-relay/tollgate/internal/core/roster"

// Tally counts a peer's control packets since this relay started. Due leaves out those of a long gap, which is a cut or a restart.
type Tally struct{ Due, Arrived uint64 }

// add takes how far a packet is ahead of the highest before it. A late one was already due, so reordering is no loss.
func (t *Tally) add(ahead uint64) {
	switch t.Arrived++; {
	case ahead <= longGap:
		t.Due += ahead
	case int64(ahead) > 0:
		t.Due++
	}
}

// Tallies returns one for each peer.
func (t *Transport) Tallies() map[roster.RelayID]Tally {
	tallies := map[roster.RelayID]Tally{}
	for _, p := range *t.peers.Load() {
		p.mu.Lock()
		tallies[p.ID] = p.tally
		p.mu.Unlock()
	}
	return tallies
}

package admission

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// mostWatched is several seconds of the network's launches.
const mostWatched = 256

// watched is a launch from any region, whose receipts tell this relay of the network's queues.
type watched struct {
	id    auction.Hash
	entry roster.RelayID
	// leftAt is when it had left its entry relay.
	leftAt time.Duration
}

func (a *Admission) watch(id auction.Hash, entry roster.RelayID) {
	leftAt := a.Now - a.Peers.OneWay(a.Roster.RegionOf(entry), a.Self.Region)
	a.watched = append(a.watched[max(len(a.watched)+1-mostWatched, 0):], watched{id, entry, leftAt})
}

func (a *Admission) timeReceipt(m *message.Receipt) {
	for _, w := range slices.Backward(a.watched) {
		if holder := m.Receipt.Region; w.entry == m.Write.Entry && w.id == m.Write.ID {
			links := a.Peers.OneWay(a.Roster.RegionOf(w.entry), holder) + a.Peers.OneWay(holder, a.Self.Region)
			a.Peers.Stored(holder, a.Now-w.leftAt-links, a.Now)
			return
		}
	}
}

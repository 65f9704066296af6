package node

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/gossip"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/placement"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// forReplication implements replication.Node.
type forReplication struct{ n *Node }

func (v forReplication) Vote(key auction.Key) bool {
	if !v.n.gossip.Backs(key) || !v.n.vote(key.Slot) {
		return false
	}
	v.n.gossip.Back(key)
	return true
}

// WhyNotAcknowledge is never final, since the bid is stored and wins if the quorum comes round.
func (v forReplication) WhyNotAcknowledge(key auction.Key) *auction.Refusal {
	if v.n.gossip.WhyOverruled(key) != nil {
		return gossip.AheadOfQuorum
	}
	return nil
}

func (v forReplication) Outbid(request host.RequestID, bid *auction.Bid) {
	v.n.admission.Outbid(request, bid)
}

func (v forReplication) Asked() bool { return v.n.gossip.Asked() }

func (v forReplication) Spend(newBytes, copies int) bool {
	return v.n.admission.Spend(newBytes, copies)
}

func (v forReplication) Merge(bid *auction.Bid, visibleAt time.Duration) {
	v.n.gossip.Merge(bid, visibleAt, nil)
}

// Ahead returns where a piece goes that a bid for a slot is expected to have, and the region's voters that can help with it.
func (n *Node) Ahead(now Time, slot auction.Slot) (holders placement.Placement, neighbours []roster.RelayID) {
	n.begin(now)
	return n.admission.HoldersAhead(slot), n.Peers.QuickVoters(n.Self.Region, n.Now)
}

package node

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/message"
)

// forLanes implements lanes.Node.
type forLanes struct{ n *Node }

func (v forLanes) MergeCut(cut *auction.Bid, visibleAt time.Duration) {
	v.n.gossip.MergeCut(cut, visibleAt)
}
func (v forLanes) CutStamp() time.Duration     { return v.n.gossip.Visibility.CutStamp() }
func (v forLanes) Vote(slot auction.Slot) bool { return v.n.vote(slot) }

func (v forLanes) TellFollowers(m message.Message) { v.n.gossip.TellFollowers(m) }

func (v forLanes) Barred(bid *auction.Bid) bool {
	return v.n.config.Barred != nil && v.n.config.Barred(bid)
}

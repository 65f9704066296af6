package node

import (
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/message"
)

// forDelivery implements delivery.Node.
type forDelivery struct{ n *Node }

func (v forDelivery) Vote(slot auction.Slot) bool {
	may := v.n.recovery.MayClaim(slot) && v.n.handover.MayVote(slot)
	if may {
		v.n.handover.Voted(slot)
		v.n.outdateCheckpoint()
	}
	return may
}

func (v forDelivery) MayHasten(slot auction.Slot) bool { return v.n.recovery.MayHasten(slot) }
func (v forDelivery) Vouches(slot auction.Slot) bool   { return v.n.recovery.Floor() <= slot }
func (v forDelivery) Witnessed(slot auction.Slot) bool { return v.n.witnessed(slot) }
func (v forDelivery) Inherited(slot auction.Slot) bool { return v.n.handover.Earlier(slot) }
func (v forDelivery) Fenced(slot auction.Slot) bool    { return v.n.handover.Fenced(slot) }
func (v forDelivery) FeedConnected() bool              { return v.n.feed&message.Publishes != 0 }
func (v forDelivery) FeedVouches() bool                { return v.n.feed == message.Publishes }

func (v forDelivery) HandedOver(slot auction.Slot) bool {
	chosen := v.n.handover.State().Chosen
	return chosen.To != 0 && slot >= chosen.From
}

func (v forDelivery) TellFollowers(m message.Message) { v.n.gossip.TellFollowers(m) }

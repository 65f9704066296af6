package node

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/admission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/delivery"
	"github.com/tollgate-relay/tollgate/internal/core/message"
)

// forLanes implements lanes.Node.
type forLanes struct{ n *Node }

func (v forLanes) MergeCuts(m *message.Batches) { v.n.gossip.MergeCuts(m) }
func (v forLanes) CutStamp() time.Duration      { return v.n.gossip.Visibility.CutStamp() }

func (v forLanes) MayTakeBids(slot auction.Slot) bool { return v.n.gossip.MayTakeBids(slot) }

func (v forLanes) Vote(slot auction.Slot) bool {
	if v.MayTakeBids(slot) {
		v.n.recovery.Expect(slot) // a ceiling may come before any auction does
	}
	return v.n.vote(slot)
}

func (v forLanes) MayVote(slot auction.Slot) bool { return v.n.mayVote(slot) }

func (v forLanes) FreshAt(slot auction.Slot) time.Duration { return v.n.gossip.FreshAt(slot) }

func (v forLanes) IsBeaten(key auction.Key, parentRoot auction.Hash, rank *auction.Rank) bool {
	found := v.n.window.Find(v.n.gossip.Place(key, parentRoot, rank))
	return found != nil && found.Outbids(rank)
}

func (v forLanes) TellFollowers(m message.Message) { v.n.gossip.TellFollowers(m) }

func (v forLanes) PassesOver(bid *auction.Bid) bool { return v.n.grounds(bid).PassesOver(bid) }
func (v forLanes) Withdraws(bid *auction.Bid) bool  { return v.n.grounds(bid).Withdraws(bid) }

func (n *Node) grounds(bid *auction.Bid) delivery.Grounds {
	if n.config.Grounds == nil {
		return delivery.Grounds{}
	}
	return n.config.Grounds(*bid)
}

// HasLane reports whether a builder has sent a replaceable bid to an auction that is not over.
func (n *Node) HasLane(builder auction.PublicKey) bool { return n.lanes.HasLane(builder) }

// WhyUnheard returns the reason, if any, to refuse a replacement before its signature is checked.
func (n *Node) WhyUnheard(now Time, offer Offer) *auction.Refusal {
	n.begin(now)
	return n.admission.WhyUnheard((*admission.Offer)(&offer))
}

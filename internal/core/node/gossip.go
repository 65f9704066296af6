package node

import (
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/replication"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/window"
)

// gossiped connects gossip to the other parts, whose state it carries.
type gossiped struct{ *Node }

func (n gossiped) VouchesFrom() auction.Slot { return n.recovery.Floor() }

func (n gossiped) Sold(key auction.Key) bool { return n.delivery.Claimed(key) }

func (n gossiped) Abilities() message.Abilities {
	abilities := message.Answers | n.Peers.Prompt(n.Now) | n.feed
	if n.writable {
		abilities |= message.Holds
	}
	if has := n.config.HasBuilderKey; has == nil || has() {
		abilities |= message.SignsEnvelopes
	}
	return abilities | n.recovery.Stuck()
}

func abilitiesOf(view auction.FeedView) (abilities message.Abilities) {
	if view.Publishes() {
		abilities |= message.Publishes
	}
	if view.Unvouching {
		abilities |= message.Unvouching
	}
	return abilities
}

func (n gossiped) Describe(to roster.RelayID, pull *message.Pull, state *message.State) {
	state.Recovery = n.recovery.Report(to)
	if pull.Recovering {
		state.Claims, state.Offers = n.delivery.WholeClaims(), n.delivery.Offers()
	} else {
		state.Claims = n.delivery.Claims()
	}
	state.Paxos = n.handover.State()
}

func (n gossiped) Absorb(from roster.RelayID, state *message.State) {
	for _, claimed := range state.Claims {
		n.delivery.MergeClaim(claimed)
	}
	n.delivery.MergeOffers(state.Offers)
	n.handover.Merge(state.Paxos)
	n.recovery.Heard(from, state)
}

func (n gossiped) Stored(_ *window.Auction, r *window.Record, raised bool) {
	if !n.Self.Voter {
		n.Emit(replication.Placed{Bid: r.Bid, At: r.Holders}) // a voter has heard this from the entry relay
	}
	n.replication.Stored(r)
	if raised {
		n.lanes.Stored(r.Bid)
		n.admission.Stored(r.Bid)
		n.replication.PayVotes()
		n.headers.Update()
	}
}

// windowMoved has every part forget the slots that have left the window.
func (n *Node) windowMoved() {
	n.gossip.Forget()
	n.headers.Forget()
	n.admission.Forget()
	n.replication.Forget()
	n.lanes.Forget()
	n.collateral.Forget()
	n.opinions.Forget()
	n.delivery.Forget()
	n.recovery.Save()
}

package node

import (
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/trust"
)

// forCollateral implements collateral.Node.
type forCollateral struct{ n *Node }

func (v forCollateral) Covers(rank *auction.Rank) bool { return v.n.covers(rank) }

func (v forCollateral) Whole() bool    { return v.n.gossip.IsWhole() }
func (v forCollateral) MakesWay() bool { return v.n.handover.Accepted() }
func (v forCollateral) Changing() bool { return v.n.handover.UnderWay() }

func (v forCollateral) Lodged(rank *auction.Rank) trust.Lodging {
	if v.n.config.Lodged == nil {
		return trust.NobodyHas
	}
	return v.n.config.Lodged(rank)
}

func (v forCollateral) Liens() []auction.Pledge {
	if v.n.config.Liens == nil {
		return nil
	}
	return v.n.config.Liens()
}

func (v forCollateral) RanSinceOpening(slot auction.Slot) bool {
	return v.n.delivery.RanSinceOpening(slot)
}

func (v forCollateral) Sold(slot auction.Slot, proposer auction.PublicKey) (claimed, published bool) {
	return v.n.delivery.Sold(slot, proposer)
}

func (v forCollateral) Imported(m *message.Claim) bool          { return v.n.delivery.Imported(m) }
func (v forCollateral) Claim(from host.Route, m *message.Claim) { v.n.delivery.Receive(from, m) }

func (v forCollateral) Withdraw(bid *auction.Bid) { v.n.lanes.Withdraw(bid) }

func (v forCollateral) WithdrawFailed(bid *auction.Bid, done func(won bool)) {
	v.n.lanes.WithdrawFailed(bid, done)
}

func (n *Node) covers(rank *auction.Rank) bool {
	return n.config.Covers != nil && n.config.Covers(rank)
}

// mayBePledged goes by all the collateral that a builder has had, since relays hear of holds at different times. Stake is never pledged.
func (n *Node) mayBePledged(bid *auction.Bid, listed bool) bool {
	if n.config.TakesStake != nil && n.config.TakesStake(bid) {
		return false
	}
	lodged := forCollateral{n}.Lodged(&bid.Rank)
	return lodged == trust.Within || lodged == trust.Unknown && listed || n.collateral.Precaution(bid, listed)
}

func (n *Node) staged(e Staged) {
	if e.Pledge && n.collateral.Takes(e.Upload.Bid) {
		e.Upload.Bid = n.delivery.Mark(e.Upload.Bid).AsPledged(true)
	}
	n.admission.Staged(e.Request, e.Upload)
}

func (v forCollateral) Rival(m *message.Claim) (bool, *message.Sale) { return v.n.delivery.Rival(m) }

package blame

import (
	"cmp"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/stake"
	"github.com/tollgate-relay/tollgate/internal/core/trust"
)

// Grounds are all that a relay knows against a bid. It takes, stores, serves and cuts bids by them.
type Grounds struct {
	Builder  trust.Standing
	LastSlot *Suspicion
	Payment  Payment
}

// Payment is what bears on whether a Gloas bid can still pay its proposer. It is zero until the block has been read.
type Payment struct {
	Staked bool
	Stake  stake.Book
	// OtherWishes is set if the bid was made for preferences that are not its proposer's on this relay's branch.
	OtherWishes *auction.Refusal
	// Confirmed is set if a quorum has the same book and branch.
	Confirmed bool
}

var (
	stakeStopped = auction.Refuse(auction.Unavailable, "the stake has stopped since the bid was taken")
	unsimulated  = auction.Refuse(auction.Unavailable, "the best bid takes stake, and has not passed its simulation")
	passingOver  = auction.Refuse(auction.Unavailable, "the best bid is being passed over, as its builder's last block is in doubt")
)

// WhyNot says why the bid cannot pay, if it cannot.
func (p Payment) WhyNot() *auction.Refusal {
	if p.Staked && p.Stake.Stopped() {
		return stakeStopped
	}
	return p.OtherWishes
}

// WhyNotSell is what a proposer is told whose winner may not be sold.
func (g Grounds) WhyNotSell(bid *auction.Bid) *auction.Refusal {
	if bid.Pledged && g.Payment.Staked { // only in a checkpoint of v0.6.0's
		return unsimulated
	}
	suspect := g.LastSlot.Bars(bid.Key, bid.Rank.Builder)
	if suspect != nil && bid.Replaceable() {
		suspect = passingOver
	}
	return cmp.Or(g.Builder.Serve(bid), suspect, g.Payment.WhyNot())
}

// WhyNotTake is what a builder is told whose bid could not be sold even once it had passed.
func (g Grounds) WhyNotTake(bid *auction.Bid) *auction.Refusal {
	return cmp.Or(g.Builder.Admit(bid.Rank.Value, true), g.WhyNotSell(&auction.Bid{Key: bid.Key, Rank: bid.Rank}))
}

// PassesOver reports whether a bid that is not firm gives way to the next best for now. A doubt that may be this relay's alone only refuses.
func (g Grounds) PassesOver(bid *auction.Bid) bool {
	if !g.Payment.Confirmed {
		g.Payment = Payment{Staked: g.Payment.Staked}
	}
	return g.WhyNotSell(bid) != nil && !g.Withdraws(bid)
}

// Withdraws reports whether it does so for good, as P7 allows for a ban and P9 demands for a pledge.
func (g Grounds) Withdraws(bid *auction.Bid) bool { return g.Builder.Serve(bid) != nil }

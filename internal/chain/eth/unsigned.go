package eth

import "github.com/tollgate-relay/tollgate/internal/core/auction"

// Unsigned returns what the bid's answer would say, with no body.
func (h *Header) Unsigned() *SignedBuilderBid {
	answer := &SignedBuilderBid{Fork: h.Fork, Trace: h.trace}
	if h.Fork >= Gloas {
		answer.ParentRoot, answer.Staked = auction.Hash(h.gloasOffer.Bid.ParentBlockRoot), h.gloasOffer.Bid.Value > 0
		answer.FeeRecipient = Address(h.gloasOffer.Bid.FeeRecipient)
	}
	return answer
}

package submission

import (
	"errors"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// gloasLayoutWanted is for builders, since relays and libraries do not agree on a Gloas submission.
const gloasLayoutWanted = "send helix's SignedBidSubmissionGloas, or SignedBidSubmissionV6 from alloy 2.5.0 or reth 2.7.0 on: " +
	"block_access_list and slot_number inside the payload, five lists of requests (seven in Heze, nine in Izar), and no other field"

// WrongLayout is Malformed for a submission that may be in another fork's form, or another relay's.
func (f Fork) WrongLayout(what string, cause error) error {
	if _, refused := errors.AsType[*auction.Refusal](cause); refused || f < Gloas {
		return Malformed(what, cause)
	}
	return auction.Refuse(auction.Malformed, "%v: %s", Malformed(what, cause), gloasLayoutWanted)
}

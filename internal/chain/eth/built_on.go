package eth

import (
	"errors"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/chain/submission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

// BuiltOn returns which of several announced attributes a block was built on. A submission
// does not name its beacon root, but its block hash commits to it. If none fits,
// the first is returned, so that Validate can say what is wrong.
func (v *Validator) BuiltOn(trace SignedTrace, p payload.Payload, announced []*Attributes) int {
	fork, err := v.network.ForkAt(trace.Slot)
	if len(announced) == 1 || err != nil {
		return 0
	}
	b, err := submission.Sort(fork, p)
	if err != nil {
		return 0
	}
	digest, err := v.digest(fork, trace.Slot, p, b)
	if err != nil {
		return 0
	}
	return max(0, slices.IndexFunc(announced, func(a *Attributes) bool {
		frame, err := checkFrame(fork, b, trace, a)
		return err == nil && frame.BlockHash(digest.trieRoot, a.ParentRoot, digest.accessList()) == trace.BlockHash
	}))
}

// IsMisfit reports whether Summarise refused a block that may be valid on other attributes.
func IsMisfit(err error) bool {
	refusal, refused := errors.AsType[*auction.Refusal](err)
	return refused && (refusal.Code == auction.WrongAttributes || refusal.Cause == auction.OtherHash)
}

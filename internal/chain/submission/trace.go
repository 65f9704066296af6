package submission

import (
	"slices"

	"github.com/tollgate-relay/tollgate/internal/chain/bls"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

// A submission starts with its message, three offsets and the signature. The message is a BidTrace, as reth has it.
// From Gloas on it may be in the common layout of helix and ultra sound, where the parent beacon root follows the trace.
const (
	// TraceSize is the length of a BidTrace in SSZ.
	TraceSize = 236
	// SignedTraceSize is the length of a BidTrace followed by its signature.
	SignedTraceSize = TraceSize + bls.SignatureSize
	// PrefixSize is the length of a submission's fixed part, and CommonPrefixSize that in the common layout.
	PrefixSize       = SignedTraceSize + 3*offsetSize
	CommonPrefixSize = PrefixSize + len(auction.Hash{})
)

var (
	errNoRoot    = auction.Refuse(auction.Malformed, "parent_block_root is zero")
	errEarlyRoot = auction.Refuse(auction.Malformed, "a submission has a parent_block_root only from Gloas on")
)

// Signed is a submission's message and signature.
type Signed struct {
	// Trace is the BidTrace, and then the signature.
	Trace [SignedTraceSize]byte
	// ParentRoot is zero unless the submission is in the common layout.
	ParentRoot auction.Hash
}

// layoutOf needs only PrefixSize bytes. It looks for the common layout first, since whoever proposed
// the parent could grind a root that starts like an offset. No signature has three offsets in it.
func layoutOf(prefix []byte) layout {
	if at := commonLayout.offsetsAt; len(prefix) >= PrefixSize && readOffset(prefix[at[0]:]) == CommonPrefixSize &&
		slices.IsSorted([]int{CommonPrefixSize, readOffset(prefix[at[1]:]), readOffset(prefix[at[2]:]), 4 * payload.MaxBytes}) {
		return commonLayout
	}
	return submissionLayout
}

// PrefixSizeOf tells from a submission's first PrefixSize bytes how many ReadSigned needs.
func PrefixSizeOf(prefix []byte) int { return layoutOf(prefix).fixedSize }

// ReadSigned reads the start of a submission.
func ReadSigned(prefix []byte) (s Signed, err error) {
	l := layoutOf(prefix)
	if len(prefix) < l.fixedSize {
		return s, auction.Refuse(auction.Malformed, "submission is truncated at %d bytes", len(prefix))
	}
	if readOffset(prefix[l.offsetsAt[0]:]) != l.fixedSize {
		return s, auction.Refuse(auction.Malformed, "not a submission in SSZ. From Gloas on, %s", gloasLayoutWanted)
	}
	return SignedIn(prefix[:l.fixedSize])
}

// SignedIn takes exactly the fixed part of either layout, and does not look at its offsets.
func SignedIn(fixed []byte) (s Signed, err error) {
	copy(s.Trace[:TraceSize], fixed)
	copy(s.Trace[TraceSize:], fixed[len(fixed)-bls.SignatureSize:])
	if len(fixed) == CommonPrefixSize {
		s.ParentRoot = auction.Hash(fixed[TraceSize:])
		err = CheckParentRoot(s.ParentRoot)
	}
	return s, err
}

// CheckParentRoot refuses the value that stands for no root.
func CheckParentRoot(root auction.Hash) error {
	if root == (auction.Hash{}) {
		return errNoRoot
	}
	return nil
}

// fixed returns the layout, and its fixed part without the offsets.
func (s *Signed) fixed() (layout, []byte) {
	offsets := make([]byte, PrefixSize-SignedTraceSize)
	if s.ParentRoot == (auction.Hash{}) {
		return submissionLayout, slices.Concat(s.Trace[:TraceSize], offsets, s.Trace[TraceSize:])
	}
	return commonLayout, slices.Concat(s.Trace[:TraceSize], s.ParentRoot[:], offsets, s.Trace[TraceSize:])
}

// checkLayout refuses the common layout in a fork that lacks it.
func (f Fork) checkLayout(l layout) error {
	if f < Gloas && l.fixedSize == CommonPrefixSize {
		return errEarlyRoot
	}
	return nil
}

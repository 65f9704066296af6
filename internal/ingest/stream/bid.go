package stream

import (
	"slices"

	"github.com/tollgate-relay/tollgate/internal/chain/submission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Bid is the body of a KindBid record.
type Bid struct {
	SignedTrace []byte
	// ParentRoot is the beacon block that the bid is built on. It is left out if it is zero.
	ParentRoot auction.Hash
}

// Record encodes the bid, which has yet to be given its ID.
func (b Bid) Record() Record {
	if b.ParentRoot == (auction.Hash{}) {
		return Record{Kind: KindBid, Body: b.SignedTrace}
	}
	return Record{Kind: KindBid, Body: slices.Concat(b.SignedTrace, b.ParentRoot[:])}
}

// SplitBid takes the root, if there is one, off a record's body. Whoever parses the trace checks its size.
func SplitBid(body []byte) Bid {
	if len(body) != submission.SignedTraceSize+len(auction.Hash{}) {
		return Bid{SignedTrace: body}
	}
	return Bid{SignedTrace: body[:submission.SignedTraceSize], ParentRoot: auction.Hash(body[submission.SignedTraceSize:])}
}

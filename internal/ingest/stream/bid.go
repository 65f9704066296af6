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
	// RootSigned says that the signature covers ParentRoot, and Trustless that the bid is trustless-full.
	RootSigned, Trustless bool
	// MakesDeltas spares the relay from looking for a delta in an upload that is none.
	MakesDeltas bool
}

// A byte of flags follows the root, unless none is set.
const rootSignedFlag, trustlessFlag, makesDeltasFlag = 1, 2, 4

// Record encodes the bid, which has yet to be given its ID.
func (b Bid) Record() Record {
	var flags byte
	if b.RootSigned {
		flags |= rootSignedFlag
	}
	if b.Trustless {
		flags |= trustlessFlag
	}
	if b.MakesDeltas {
		flags |= makesDeltasFlag
	}
	if flags != 0 {
		return Record{Kind: KindBid, Body: slices.Concat(b.SignedTrace, b.ParentRoot[:], []byte{flags})}
	}
	if b.ParentRoot == (auction.Hash{}) {
		return Record{Kind: KindBid, Body: b.SignedTrace}
	}
	return Record{Kind: KindBid, Body: slices.Concat(b.SignedTrace, b.ParentRoot[:])}
}

// SplitBid takes any root and flags off a record's body. Whoever parses the trace checks its size, and so refuses unknown flags.
func SplitBid(body []byte) Bid {
	const flagsAt = submission.SignedTraceSize + len(auction.Hash{})
	var flags byte
	if len(body) == flagsAt+1 && body[flagsAt] <= rootSignedFlag|trustlessFlag|makesDeltasFlag {
		flags = body[flagsAt]
	} else if len(body) != flagsAt {
		return Bid{SignedTrace: body}
	}
	return Bid{
		SignedTrace: body[:submission.SignedTraceSize], ParentRoot: auction.Hash(body[submission.SignedTraceSize:]),
		RootSigned: flags&rootSignedFlag != 0, Trustless: flags&trustlessFlag != 0, MakesDeltas: flags&makesDeltasFlag != 0,
	}
}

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
	// Sequence is zero for a firm bid. Any other follows the flags.
	Sequence uint64
	// MakesDeltas spares the relay from looking for a delta in an upload that is none.
	MakesDeltas bool
	// Pessimistic keeps the bid off its builder's collateral.
	Pessimistic bool
	// Void, with a sequence, says that the trace has no block behind it.
	Void bool
	// Standby, with no sequence, says that a relay which is better placed has the bid too.
	Standby bool
}

// A byte of flags follows the root, unless none is set.
const rootSignedFlag, trustlessFlag, makesDeltasFlag, replaceableFlag, pessimisticFlag, voidFlag, standbyFlag = 1, 2, 4, 8, 16, 32, 64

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
	if b.Pessimistic {
		flags |= pessimisticFlag
	}
	if b.Void {
		flags |= voidFlag
	}
	if b.Sequence != 0 {
		return Record{Kind: KindBid, Body: slices.Concat(b.SignedTrace, b.ParentRoot[:], order.AppendUint64([]byte{flags | replaceableFlag}, b.Sequence))}
	}
	if b.Standby {
		flags |= standbyFlag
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
	var sequence uint64
	switch {
	case len(body) == flagsAt+1 && body[flagsAt]&^(pessimisticFlag|standbyFlag) < replaceableFlag:
		flags = body[flagsAt]
	case len(body) == flagsAt+1+8 && (body[flagsAt]&^(pessimisticFlag|voidFlag))/replaceableFlag == 1:
		if flags, sequence = body[flagsAt], order.Uint64(body[flagsAt+1:]); sequence == 0 || sequence > auction.MaxSequence {
			return Bid{SignedTrace: body}
		}
	case len(body) != flagsAt:
		return Bid{SignedTrace: body}
	}
	return Bid{
		SignedTrace: body[:submission.SignedTraceSize], ParentRoot: auction.Hash(body[submission.SignedTraceSize:]),
		RootSigned: flags&rootSignedFlag != 0, Trustless: flags&trustlessFlag != 0, Sequence: sequence, MakesDeltas: flags&makesDeltasFlag != 0,
		Pessimistic: flags&pessimisticFlag != 0, Void: flags&voidFlag != 0, Standby: flags&standbyFlag != 0,
	}
}

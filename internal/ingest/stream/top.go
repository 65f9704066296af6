package stream

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// TopBidSize is the length of an encoded TopBid.
const TopBidSize = 188

// TopBid is the bid that a relay would serve for one slot and parent.
type TopBid struct {
	// Time is when the bid came top at the relay, to the millisecond.
	Time         time.Time
	Slot         auction.Slot
	BlockNumber  uint64
	BlockHash    auction.Hash
	Parent       auction.Hash
	Builder      auction.PublicKey
	FeeRecipient [20]byte
	Value        auction.Value
	// Attributes tells apart the auctions on one slot and parent. It is not encoded: a stream has it in the record before.
	Attributes auction.Hash
}

// Bytes encodes the bid in the SSZ layout of other relays' top-bid websockets.
func (t *TopBid) Bytes() []byte {
	value := t.Value
	slices.Reverse(value[:])
	b := make([]byte, 0, TopBidSize)
	b = order.AppendUint64(b, uint64(t.Time.UnixMilli()))
	b = order.AppendUint64(b, uint64(t.Slot))
	b = order.AppendUint64(b, t.BlockNumber)
	for _, field := range [][]byte{t.BlockHash[:], t.Parent[:], t.Builder[:], t.FeeRecipient[:], value[:]} {
		b = append(b, field...)
	}
	return b
}

// ParseTopBid decodes the body of a KindTop record, or a frame of the top-bid
// websocket.
func ParseTopBid(b []byte) (TopBid, error) {
	if err := checkSize("top bid", b, TopBidSize); err != nil {
		return TopBid{}, err
	}
	top := TopBid{
		Time:         time.UnixMilli(int64(order.Uint64(b))),
		Slot:         auction.Slot(order.Uint64(b[8:])),
		BlockNumber:  order.Uint64(b[16:]),
		BlockHash:    auction.Hash(b[24:]),
		Parent:       auction.Hash(b[56:]),
		Builder:      auction.PublicKey(b[88:]),
		FeeRecipient: [20]byte(b[136:]),
		Value:        auction.Value(b[156:]),
	}
	slices.Reverse(top.Value[:])
	return top, nil
}

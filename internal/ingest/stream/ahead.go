package stream

import "github.com/tollgate-relay/tollgate/internal/core/auction"

// MaxAheadBytes bounds one offer of transactions, so that a bid's upload waits little behind it.
const MaxAheadBytes = 2 * ChunkBytes

// TransactionsOffer has the slot whose bids may carry some transactions, and the sum of their AheadBytes.
type TransactionsOffer struct {
	Slot  auction.Slot
	Bytes int
}

// Record encodes the offer, which has yet to be given its ID.
func (o TransactionsOffer) Record() Record {
	return Record{Kind: KindTransactions, Body: order.AppendUint32(order.AppendUint64(nil, uint64(o.Slot)), uint32(o.Bytes))}
}

// ParseTransactionsOffer decodes the body of a KindTransactions record. Its errors are *auction.Refusal.
func ParseTransactionsOffer(body []byte) (TransactionsOffer, error) {
	if err := checkSize("offer of transactions", body, 8+4); err != nil {
		return TransactionsOffer{}, auction.Refuse(auction.Malformed, "%v", err)
	}
	size := order.Uint32(body[8:])
	if size > MaxAheadBytes {
		return TransactionsOffer{}, auction.Refuse(auction.TooLarge, "an offer of transactions may have %d bytes", MaxAheadBytes)
	}
	return TransactionsOffer{Slot: auction.Slot(order.Uint64(body)), Bytes: int(size)}, nil
}

// AheadBytes is what a transaction counts for in an offer. A short one takes as much memory as its record does.
func AheadBytes(transaction []byte) int { return max(len(transaction), 256) }

package ledger

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload/store"
)

// Row is what the public may know of a bid. It leaves out the builder's
// signature, with which anyone could submit the bid again.
type Row struct {
	ID           auction.Hash
	Key          auction.Key
	Rank         auction.Rank
	Proposer     auction.PublicKey
	FeeRecipient eth.Address
	GasLimit     uint64
	GasUsed      uint64
	BlockNumber  uint64
	NumTx        uint64
	// ReceivedMs is when a holder first stored the bid, in Unix milliseconds.
	// For a delivered block it is one of the marks.
	ReceivedMs int64
	// Fate is that of a received bid, from its slot's facts. It is not stored with the row, and its time counts from the Unix epoch.
	Fate auction.Fate
}

func rowOf(bid *auction.Bid) (Row, error) {
	header, err := eth.ParseHeader(bid)
	if err != nil {
		return Row{}, err
	}
	trace := header.Trace()
	return Row{
		ID: bid.ID, Key: bid.Key, Rank: bid.Rank, Proposer: trace.Proposer, FeeRecipient: header.ProposerFeeRecipient(),
		GasLimit: trace.GasLimit, GasUsed: trace.GasUsed, BlockNumber: header.BlockNumber, NumTx: uint64(header.NumTx),
	}, nil
}

// storedRow is a Row's form on disk, field for field.
type storedRow struct {
	_                                     struct{} `cbor:",toarray"`
	ID                                    auction.Hash
	Key                                   store.StoredKey
	Rank                                  store.StoredRank
	Proposer                              auction.PublicKey
	FeeRecipient                          eth.Address
	GasLimit, GasUsed, BlockNumber, NumTx uint64
	ReceivedMs                            int64
}

func (r *Row) encode() []byte {
	encoded, _ := cbor.Marshal(&storedRow{ // numbers and bytes always encode
		ID: r.ID, Key: store.StoredKey(r.Key), Rank: store.StoreRank(r.Rank), Proposer: r.Proposer, FeeRecipient: r.FeeRecipient,
		GasLimit: r.GasLimit, GasUsed: r.GasUsed, BlockNumber: r.BlockNumber, NumTx: r.NumTx, ReceivedMs: r.ReceivedMs,
	})
	return encoded
}

func decodeRow(encoded []byte) (Row, error) {
	var r storedRow
	err := cbor.Unmarshal(encoded, &r)
	return Row{r.ID, auction.Key(r.Key), r.Rank.Rank(), r.Proposer, r.FeeRecipient, r.GasLimit, r.GasUsed, r.BlockNumber, r.NumTx, r.ReceivedMs, auction.Fate{}}, err
}

// place returns bytes that sort as the row does, by value or else by slot.
func (r *Row) place(byValue bool) []byte {
	slot := bigEndian(uint64(r.Key.Slot))
	if byValue {
		return slices.Concat(r.Rank.Value[:], slot, r.ID[:])
	}
	return slices.Concat(slot, r.Rank.Value[:], r.ID[:])
}

func bigEndian(n uint64) []byte { return binary.BigEndian.AppendUint64(nil, n) }

// merge combines the answers of several relays. The result depends only on the
// set of rows, and not on who gave which.
func merge(q Query, rows []Row) []Row {
	// A received bid keeps its earliest time, and a delivered block its truest row.
	kept := map[auction.Ref]Row{}
	for _, row := range rows {
		name := auction.Ref{Slot: row.Key.Slot, BlockHash: row.Rank.BlockHash}
		if q.Kind == Received {
			name.ID = row.ID
		}
		held, seen := kept[name]
		order := cmp.Compare(row.ReceivedMs, held.ReceivedMs)
		if q.Kind == Delivered {
			order = compareTruth(&row, &held)
		}
		fate := row.Fate.Merge(held.Fate)
		if !seen || cmp.Or(order, row.ID.Compare(held.ID), bytes.Compare(row.FeeRecipient[:], held.FeeRecipient[:])) < 0 {
			held = row
		}
		held.Fate = fate
		kept[name] = held
	}
	merged := slices.Collect(maps.Values(kept))
	byValue := q.Order != NewestFirst
	slices.SortFunc(merged, func(a, b Row) int { return bytes.Compare(b.place(byValue), a.place(byValue)) })
	if q.Order == LowestFirst {
		slices.Reverse(merged)
	}
	end := min(len(merged), q.Limit)
	for end < len(merged) && end > 0 && !q.isFull(merged[:end]) {
		end++
	}
	return merged[:end]
}

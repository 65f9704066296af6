package store

import (
	"errors"
	"fmt"

	"github.com/fxamacker/cbor/v2"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// The types in this file are the format on disk, field for field, so that those in memory are free to change.

// StoredKey is an auction's key, as a CBOR array. A bare one has two
// items, as every key had before bids were tied to their attributes.
type StoredKey auction.Key

// MarshalCBOR implements cbor.Marshaler.
func (k StoredKey) MarshalCBOR() ([]byte, error) {
	if k.Attributes == (auction.Hash{}) {
		return cbor.Marshal([]any{k.Slot, k.Parent})
	}
	return cbor.Marshal([]any{k.Slot, k.Parent, k.Attributes})
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (k *StoredKey) UnmarshalCBOR(data []byte) error {
	*k = StoredKey{}
	var items []cbor.RawMessage
	fields := []any{&k.Slot, &k.Parent, &k.Attributes}
	err := cbor.Unmarshal(data, &items)
	if err == nil && (len(items) < 2 || len(items) > len(fields)) {
		return fmt.Errorf("a key of %d items", len(items))
	}
	for i := 0; err == nil && i < len(items); i++ {
		err = cbor.Unmarshal(items[i], fields[i])
	}
	return err
}

// StoredRank is a bid's rank.
type StoredRank struct {
	_         struct{} `cbor:",toarray"`
	Value     auction.Value
	BlockHash auction.Hash
	Builder   auction.PublicKey
}

// StoreRank converts a rank to its form on disk.
func StoreRank(r auction.Rank) StoredRank {
	return StoredRank{Value: r.Value, BlockHash: r.BlockHash, Builder: r.Builder}
}

// Rank converts it back.
func (r StoredRank) Rank() auction.Rank {
	return auction.Rank{Value: r.Value, BlockHash: r.BlockHash, Builder: r.Builder}
}

type storedBid struct {
	_          struct{} `cbor:",toarray"`
	ID         auction.Hash
	Key        StoredKey
	Rank       StoredRank
	Root, Seal auction.Hash
	Header     []byte
}

type storedEntry struct {
	_          struct{} `cbor:",toarray"`
	Bid        storedBid
	ReceivedAt int64
	Place      place
}

// place locates what one bid appended to a pack, which ends with its new pieces and its manifest.
type place struct {
	_        struct{} `cbor:",toarray"`
	Pack     uint64
	Start    uint32
	Manifest uint32
	End      uint32
	Checksum uint32 // CRC-32C of the bytes from Start to End
}

func (e *entry) value() []byte {
	b := &e.Bid
	bid := storedBid{ID: b.ID, Key: StoredKey(b.Key), Rank: StoreRank(b.Rank), Root: b.Root, Seal: b.Seal, Header: b.Header}
	encoded, _ := cbor.Marshal(&storedEntry{Bid: bid, ReceivedAt: e.ReceivedAt, Place: e.Place}) // numbers and bytes always encode
	return encoded
}

func parseEntry(prefix byte, value []byte) (*entry, error) {
	var stored storedEntry
	err := cbor.Unmarshal(value, &stored)
	if p := stored.Place; err == nil && (p.Start > p.Manifest || p.Manifest > p.End || p.End-p.Start > maxPlaceSize) {
		err = errors.New("impossible place in its pack")
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	b := &stored.Bid
	bid := auction.Bid{ID: b.ID, Key: auction.Key(b.Key), Rank: b.Rank.Rank(), Root: b.Root, Seal: b.Seal, Header: b.Header}
	return &entry{Bid: bid, ReceivedAt: stored.ReceivedAt, Place: stored.Place, staged: prefix == stagedPrefix}, nil
}

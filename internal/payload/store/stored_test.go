package store

import (
	"encoding/hex"
	"strings"
	"testing"
	"testing/quick"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

func TestKeysOnDisk(t *testing.T) {
	parent, attributes := "582001"+strings.Repeat("00", 31), "582002"+strings.Repeat("00", 31)
	for stored, key := range map[string]StoredKey{
		"8207" + parent:              {Slot: 7, Parent: auction.Hash{1}},
		"8307" + parent + attributes: {Slot: 7, Parent: auction.Hash{1}, Attributes: auction.Hash{2}},
	} {
		encoded, err := cbor.Marshal(key)
		require.NoError(t, err)
		require.Equal(t, stored, hex.EncodeToString(encoded))
		decoded := StoredKey{Attributes: auction.Hash{9}}
		require.NoError(t, cbor.Unmarshal(encoded, &decoded))
		require.Equal(t, key, decoded)
	}
	require.Error(t, cbor.Unmarshal([]byte{0x81, 7}, new(StoredKey)))
}

// This fails if a bid gains a field that its form on disk lacks.
func TestEveryFieldOfABidIsStored(t *testing.T) {
	require.NoError(t, quick.Check(func(bid auction.Bid, receivedAt int64) bool {
		bid.Raises, bid.Sequence, bid.Pledged, bid.Stairs = false, 0, false, nil // only messages carry them, as no bid enters a register from a disk
		written := &entry{Bid: bid, ReceivedAt: receivedAt}
		read, err := parseEntry(bidPrefix, written.value())
		require.NoError(t, err)
		require.Equal(t, written, read)
		return true
	}, nil))
}

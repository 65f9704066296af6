package auction

import (
	"encoding/hex"
	"strings"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"
)

func TestKeysOnDisk(t *testing.T) {
	parent, attributes := "582001"+strings.Repeat("00", 31), "582002"+strings.Repeat("00", 31)
	for stored, key := range map[string]Key{
		"8207" + parent:              {Slot: 7, Parent: Hash{1}},
		"8307" + parent + attributes: {Slot: 7, Parent: Hash{1}, Attributes: Hash{2}},
	} {
		encoded, err := cbor.Marshal(key)
		require.NoError(t, err)
		require.Equal(t, stored, hex.EncodeToString(encoded))
		decoded := Key{Attributes: Hash{9}}
		require.NoError(t, cbor.Unmarshal(encoded, &decoded))
		require.Equal(t, key, decoded)
	}
	require.Error(t, cbor.Unmarshal([]byte{0x81, 7}, new(Key)))
}

package relay

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

func TestContentsAreReusedOnlyForTheSameBlockAndBid(t *testing.T) {
	var p prepared
	made := byte(0)
	get := func(block string, slot auction.Slot, err error) byte {
		return p.once([]byte(block), auction.Ref{Slot: slot}, func() contents {
			made++
			return contents{ssz: []byte{made}, err: err}
		}).ssz[0]
	}
	require.Equal(t, []byte{1, 2, 2}, []byte{get("a", 1, io.EOF), get("a", 1, nil), get("a", 1, nil)}, "a failure is not kept")
	require.Equal(t, []byte{3, 2}, []byte{get("b", 1, nil), get("a", 1, nil)})
	require.Equal(t, []byte{4, 5}, []byte{get("a", 2, nil), get("a", 1, nil)}, "only two are kept")
}

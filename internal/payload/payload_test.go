package payload

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

func TestNameAllNamesOnlyWhatHasNoName(t *testing.T) {
	for _, count := range []int{0, 1, 2, 300} {
		var got, want Payload
		for i := range count {
			data := bytes.Repeat([]byte{byte(i)}, i*i)
			got, want = append(got, Piece{Data: data}), append(want, NewPiece(data))
			if i%7 == 1 {
				got[i].Name, want[i].Name = auction.Hash{1}, auction.Hash{1}
			}
		}
		got.NameAll()
		require.Equal(t, want, got)
	}
}

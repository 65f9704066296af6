package eth

import (
	"bytes"
	"encoding/hex"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// The encoder is in assembly, with a path for each length of tail.
func TestHexOfEveryLengthIsRightAndStaysInItsBuffer(t *testing.T) {
	data := make([]byte, 300)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	for length := 1; length < len(data); length++ {
		got := make([]byte, 2*length+64)
		_, err := (&JSONText{next: span{hex: data[1:][:length]}}).Read(got[:2*length])
		require.NoError(t, err)
		require.Equal(t, append(hex.AppendEncode(nil, data[1:][:length]), bytes.Repeat([]byte{0}, 64)...), got)
	}
}

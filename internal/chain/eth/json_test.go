package eth

import (
	"bytes"
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"
)

// The decoder has a path for whole vectors and another for the digits left over.
func TestHexIsReadAsTheStandardLibraryReadsIt(t *testing.T) {
	for length := range 70 {
		for position := range length {
			digits := bytes.Repeat([]byte("09afAF3"), 10)[:length]
			for digit := range 256 {
				digits[position] = byte(digit)
				want, wantErr := hex.DecodeString(string(digits))
				var got hexBytes
				err := got.UnmarshalText(append([]byte("0x"), digits...))
				require.Equal(t, wantErr == nil, err == nil, "%q", digits)
				require.True(t, err != nil || bytes.Equal(want, got), "%q", digits)
			}
		}
	}
}

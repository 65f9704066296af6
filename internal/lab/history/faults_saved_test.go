package history

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAFaultFileIsReadWithAnyLineEnds(t *testing.T) {
	for _, end := range []string{"\n", "\r\n", "\r"} {
		var h History
		require.NoError(t, h.AddFaults("# kind start end relays"+end+"kill 100 101 a"+end, 0))
		require.Len(t, h.Faults, 1, "%q", end)
	}
}

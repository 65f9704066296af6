package sim

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// These once recorded a value that was not signed. A change to the core may play them differently, so stories cover each cause too.
func TestNoFailedBidIsRecordedAsDeliveredInTurmoil(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{255, 1500041000565, 1500042003181, 1750042002150} {
		for _, v := range Run(seed, Trace{}).Violations {
			require.NotEqual(t, Recorded, v.Property, "seed %d: %v", seed, v)
		}
	}
}

package sim

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNoBidWaitsForARegionsDeathToBeNoticed(t *testing.T) {
	tell(t, func(s story) {
		key := s.bidEarly().Key
		s.killAll(in(usEast))
		b := s.save(key, 1_000_000, euWest)
		require.Less(t, b.ackedAt-b.offeredAt, 200*ms, "us-west is 125 ms away")
	})
}

package status

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ops/onchain"
)

func TestAStakeThatHasRunDryStillPages(t *testing.T) {
	s := healthy()
	s.Stake = &onchain.Stake{MaxBid: 5, Read: true, Runway: new(auction.Slot(0))}
	require.True(t, slices.ContainsFunc(s.Judged(nil).Problems, func(p Problem) bool { return p.Check == "stake_running_out" }))
}

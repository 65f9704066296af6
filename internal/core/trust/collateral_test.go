package trust

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

func TestNothingIsOwedForABlockThatPassedAtAValueWhichMayHaveBeenSigned(t *testing.T) {
	low, high := auction.Pledge{Rank: auction.Rank{Value: auction.Wei(131)}}, auction.Pledge{Rank: auction.Rank{Value: auction.Wei(137)}}
	var b Book
	b.Merge(LienOn(low), LienOn(high), Discharge(low), ForfeitFor(high, "", "it pays less"))
	require.Equal(t, []Debt{{Evidence: Evidence{Value: low.Rank.Value}, Most: high.Rank.Value}}, b.Debts(low.Rank.Builder))
}

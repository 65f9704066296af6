package peers

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

func TestEveryFollowerHasTwoSourcesAndNoRelayFeedsACrowd(t *testing.T) {
	for _, c := range []struct{ voters, followers, perVoter, perHub int }{
		{7, 1, 1, 0}, {3, 7, 4, 1}, {7, 15, 4, 1}, {7, 193, 4, 26}, {7, 993, 10, 62},
	} {
		members := []roster.Member{{ID: 5000, Region: 1, Voter: true}, {ID: 5001, Region: 2, Voter: true}}
		for id := range c.voters + c.followers {
			members = append(members, roster.Member{ID: roster.RelayID(id), Voter: id < c.voters})
		}
		r, err := roster.New(members)
		require.NoError(t, err)
		sourcesOf := func(id roster.RelayID) []roster.RelayID { m, _ := r.Member(id); return Sources(r, m) }
		fed := map[roster.RelayID]int{}
		for _, id := range r.Followers(0) {
			sources := sourcesOf(id)
			require.Len(t, slices.Compact(slices.Sorted(slices.Values(sources))), 3)
			for _, source := range sources[:2] {
				fed[source]++
				require.True(t, r.Votes(source) || r.Votes(sourcesOf(source)[0]), "a source is a voter, or pulls from one")
			}
		}
		for id, n := range fed {
			if r.Votes(id) {
				require.LessOrEqual(t, n, c.perVoter, "%+v", c)
			} else {
				require.LessOrEqual(t, n, c.perHub, "%+v", c)
			}
		}
	}
}

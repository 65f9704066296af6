package roster

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func voters(perRegion ...int) (members []Member) {
	for region, count := range perRegion {
		for range count {
			members = append(members, Member{ID: RelayID(len(members)), Region: Region(region), Voter: true})
		}
	}
	return members
}

func seats(set int) func(RelayID) bool { return func(id RelayID) bool { return set>>id&1 == 1 } }

// A superset of a quorum is a quorum, so two are disjoint only if a set and its complement both qualify.
func TestAnyTwoQuorumsIntersect(t *testing.T) {
	for _, sizes := range [][]int{{1, 1, 1}, {3, 3, 3}, {7, 1, 5}, {1, 3, 3, 5}, {1, 1, 1, 1}, {3, 3, 3, 3, 3}, {1, 5, 1, 3, 1, 3}} {
		r, err := New(voters(sizes...))
		require.NoError(t, err)
		count := len(r.AllVoters())
		require.True(t, r.IsQuorum(seats(-1)))
		for set := range 1 << count {
			if !r.IsQuorum(seats(set)) {
				continue
			}
			require.False(t, r.IsQuorum(seats(^set)), "%v: %b and the rest", sizes, set)
			require.True(t, r.IsQuorum(seats(set|1<<(set%count))), "%v: %b and one more", sizes, set)
		}
	}
}

func TestQuorumNeedsMostVotersOfMostRegions(t *testing.T) {
	r, err := New(append(voters(3, 3, 3), Member{ID: 9}, Member{ID: 10}))
	require.NoError(t, err)
	assert.True(t, r.IsQuorum(seats(0b000_011_011)))
	assert.False(t, r.IsQuorum(seats(0b001_001_001)), "one voter in each region")
	assert.False(t, r.IsQuorum(seats(0b001_001_111)), "most of the voters, but of one region only")
	assert.False(t, r.IsQuorum(seats(0b11_000_011_001)), "followers do not count")
}

func TestMostOfARegionsVotersHoldACopy(t *testing.T) {
	r, err := New(voters(1, 3, 7))
	require.NoError(t, err)
	assert.Equal(t, []int{1, 2, 4}, []int{r.Copies(0), r.Copies(1), r.Copies(2)})
}

func TestBadRostersAreRefused(t *testing.T) {
	for want, members := range map[string][]Member{
		"not 2":                 voters(1, 1),
		"not 10":                voters(1, 1, 1, 1, 1, 1, 1, 1, 1, 1),
		"region 1 has 2 voters": voters(1, 2, 1),
		"region 1 has 0 voters": voters(1, 0, 1),
		"region 2 has 9 voters": voters(1, 1, 9),
		"have the id 2":         append(voters(1, 1, 1), Member{ID: 2}),
	} {
		_, err := New(members)
		assert.ErrorContains(t, err, want)
	}
}

package stake_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/stake"
)

func TestNoPolicyIsAdoptedOverAFileThatWasNeverSeen(t *testing.T) {
	members, err := roster.New([]roster.Member{{ID: 0, Voter: true}, {ID: 1, Region: 1, Voter: true}, {ID: 2, Region: 2, Voter: true}})
	require.NoError(t, err)
	var poll stake.Poll
	answers := map[roster.RelayID]string{0: "a", 1: "a"} // relay 2 is silent, or runs an earlier release
	require.Equal(t, stake.Tally{Differ: map[roster.RelayID]string{}, Awaited: []roster.RelayID{2}}, poll.Count(members, "a", answers))
	poll.See(2, "b")
	require.False(t, poll.Count(members, "a", answers).Adopt)
	poll.See(2, "a")
	require.True(t, poll.Count(members, "a", answers).Adopt)
}

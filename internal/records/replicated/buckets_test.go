package replicated

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAPullMovesOnlyTheRecordsThatDiffer(t *testing.T) {
	c := newCluster(t)
	var fetched [][]byte
	voter, asker := c.relays[0], open(t, c.Network, follower, func(config *Config) {
		config.Offered = func(record []byte) { fetched = append(fetched, record) }
	})
	alike, theirs, own := record(7, 1), record(7+buckets, 1), record(7+2*buckets, 1)
	require.NoError(t, voter.Absorb(list(alike, theirs)))
	require.NoError(t, asker.Absorb(list(alike, own)))
	fetched = nil
	c.SetDown(true, follower) // or the voter would push back what it is handed
	require.NoError(t, asker.Pull(t.Context(), 0))
	require.Equal(t, list(theirs), fetched)
	require.True(t, holds(voter, own))
}

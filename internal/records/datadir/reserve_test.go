package datadir

import (
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/leases"
)

func TestAKeptLeafGoesToOneMessageHoweverManyRunsWantIt(t *testing.T) {
	dir := &Dir{memory: &memory{path: filepath.Join(t.TempDir(), "relay")}}
	run := func() leases.Reserve { return leases.Reserve{Memory: dir.KeptLeaves([]byte("key"))} }
	seven := func() (leases.Leaf, bool) { return 7, true }
	for slot := range auction.Slot(50) {
		require.True(t, run().Fill(slot, seven))
		var winner, winners atomic.Int32
		var runs sync.WaitGroup
		for message := range int32(8) {
			runs.Go(func() {
				if _, ok := run().Spend(slot, auction.Hash{1, byte(message)}); ok {
					winner.Store(message)
					winners.Add(1)
				}
			})
		}
		runs.Wait()
		require.EqualValues(t, 1, winners.Load())
		leaf, ok := run().Spend(slot, auction.Hash{1, byte(winner.Load())})
		require.True(t, ok, "a run that died after signing is followed by one that signs the same")
		require.EqualValues(t, 7, leaf)
	}
	require.Len(t, run().List(), 2)
	require.Empty(t, dir.KeptLeaves([]byte("another key")).List())
	require.False(t, leases.Reserve{Memory: (&Dir{memory: &memory{}}).KeptLeaves(nil)}.Fill(1, seven))
}

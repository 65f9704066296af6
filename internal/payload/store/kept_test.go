package store_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/payload/store"
	"github.com/tollgate-relay/tollgate/internal/payload/store/storetest"
)

func TestKeptFromOutlastsARestartButNoLoss(t *testing.T) {
	files, block := vfs.NewMem(), storetest.NewBuilder(1).Block(7)
	s := storetest.Open(t, store.Options{FS: files})
	restart := func() {
		require.NoError(t, s.Close())
		s = storetest.Open(t, store.Options{FS: files})
	}
	require.NoError(t, s.SetKeptFrom(5, 0))
	require.NoError(t, s.SetKeptFrom(6, 0))
	restart()
	require.EqualValues(t, 5, s.KeptFrom())

	put(t, s, block)
	for path := range filesOf(t, files, ".pack") {
		rewrite(t, files, path, damages["flipped early"])
	}
	_, _, err := s.Get(block.Ref())
	require.ErrorIs(t, err, store.ErrCorrupt)
	require.NoError(t, s.SetKeptFrom(5, 0))
	require.Zero(t, s.KeptFrom(), "its caller had not heard of the loss")
	restart()
	require.Zero(t, s.KeptFrom())

	require.NoError(t, s.SetKeptFrom(9, s.Losses().Times))
	require.EqualValues(t, 9, s.KeptFrom())
}

package store_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload/store"
	"github.com/tollgate-relay/tollgate/internal/payload/store/storetest"
)

func TestACountGoesByTheNewestSlotsOnceItHasReadEnough(t *testing.T) {
	s, builder := storetest.Open(t, store.Options{FS: vfs.NewMem()}), storetest.NewBuilder(1)
	for _, slot := range []auction.Slot{50, 51, 52, 52, 53, 53, 54} {
		put(t, s, builder.Block(slot))
	}
	for enough, want := range map[int]int{100: 6, 4: 8} {
		bids, err := s.Count(0, 53, enough)
		require.NoError(t, err)
		assert.Equal(t, want, bids)
	}
}

package archive_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/payload/archive"
	"github.com/tollgate-relay/tollgate/internal/payload/store"
	"github.com/tollgate-relay/tollgate/internal/payload/store/storetest"
)

const latency = 150 * time.Millisecond

type distant struct{ archive.Shelf }

func (d distant) List(ctx context.Context, folder string) (map[string]int64, error) {
	time.Sleep(latency)
	return d.Shelf.List(ctx, folder)
}

func (d distant) Read(ctx context.Context, name string, into []byte, offset int64) error {
	time.Sleep(latency)
	return d.Shelf.Read(ctx, name, into, offset)
}

func TestAScatteredBidTakesFewRoundTrips(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, builder, folder := storetest.Open(t, store.Options{}), storetest.NewBuilder(1), archive.Folder(t.TempDir())
		var kept payload.Payload
		var top storetest.Block
		for range 12 {
			kept = append(kept, builder.Pieces(1, 200)...)
			top = builder.Block(7, kept, builder.Pieces(15, 100_000))
			require.NoError(t, disk.Put(top.Bid, top.Payload, time.Now()))
		}
		fillForAMinute(t, disk, folder)
		start := time.Now()
		requireArchived(t, distant{folder}, top)
		require.LessOrEqual(t, time.Since(start), 6*latency)
	})
}

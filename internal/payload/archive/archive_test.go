package archive_test

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/pace"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload/archive"
	"github.com/tollgate-relay/tollgate/internal/payload/archive/archivetest"
	"github.com/tollgate-relay/tollgate/internal/payload/store"
	"github.com/tollgate-relay/tollgate/internal/payload/store/storetest"
)

var network = [32]byte{1}

type voter struct {
	*archive.Filler
	t    *testing.T
	disk *store.Store
}

func newVoter(t *testing.T, shelf archive.Shelf, blocks ...storetest.Block) voter {
	v := voter{t: t, disk: storetest.Open(t, store.Options{})}
	v.put(blocks...)
	v.Filler = archive.NewFiller(archive.Config{
		Shelf: shelf, Store: v.disk, Network: network, Closed: func() auction.Slot { return 100 }, Pace: pace.New(1e10, nil), Logger: slog.New(slog.DiscardHandler),
	})
	var running sync.WaitGroup
	running.Go(func() { v.Run(t.Context()) })
	t.Cleanup(running.Wait)
	return v
}

func (v voter) put(blocks ...storetest.Block) {
	for _, b := range blocks {
		require.NoError(v.t, v.disk.Put(b.Bid, b.Payload, time.Now()))
	}
}

func (v voter) await(done func(next auction.Slot, problem string) bool) {
	v.t.Helper()
	require.Eventually(v.t, func() bool { return done(v.Status()) }, 2*time.Minute, 10*time.Millisecond)
}

func (v voter) secure(before auction.Slot) {
	v.t.Helper()
	v.await(func(_ auction.Slot, problem string) bool { return v.Secure(before) == before && problem == "" })
}

func requireArchived(t *testing.T, shelf archive.Shelf, blocks ...storetest.Block) {
	t.Helper()
	reader := archive.NewReader(shelf, network)
	for _, b := range blocks {
		bids, err := reader.Find(b.Ref().Slot, b.Ref().BlockHash)
		require.NoError(t, err)
		require.Equal(t, []*auction.Bid{b.Bid}, bids)
		_, p, err := reader.Get(b.Ref())
		require.NoError(t, err)
		require.Equal(t, b.Payload, p)
	}
}

func testShelf(t *testing.T, shelf archive.Shelf) {
	builder := storetest.NewBuilder(1)
	shared := builder.Pieces(50, 100_000)
	a, b, other, late := builder.Block(7, shared), builder.Block(7, builder.Replace(shared, 5)), builder.Block(70), builder.Block(7)
	v := newVoter(t, shelf, a, b, other)
	v.await(func(next auction.Slot, _ string) bool { return next > 70 })
	requireArchived(t, shelf, a, b, other)

	v.put(late)
	v.secure(8)
	requireArchived(t, shelf, a, late)

	for _, slot := range []auction.Slot{7, 8} {
		bids, err := archive.NewReader(shelf, network).Find(slot, other.Ref().BlockHash)
		require.NoError(t, err)
		assert.Empty(t, bids)
	}
	_, _, err := archive.NewReader(shelf, [32]byte{2}).Get(a.Ref())
	require.ErrorIs(t, err, store.ErrNotFound, "it is of another chain")

	broken := io.MultiReader(strings.NewReader("half"), iotest.ErrReader(errors.New("cut")))
	require.Error(t, shelf.Put(t.Context(), "torn/object", 8, broken, nil))
	sizes, err := shelf.List(t.Context(), "torn/")
	require.NoError(t, err)
	assert.Empty(t, sizes)
}

func TestAFolderKeepsBids(t *testing.T) { testShelf(t, archive.Folder(t.TempDir())) }

func TestABucketKeepsBids(t *testing.T) {
	server := archivetest.Start(t)
	bucket := func(url string, key archive.Key) archive.Shelf {
		b, err := archive.NewBucket(url, key)
		require.NoError(t, err)
		return b
	}
	testShelf(t, bucket(server.URL, archivetest.Key))
	testShelf(t, bucket(server.URL+"/a prefix/ada/", archivetest.Key))
	requireFailing(t, bucket(server.URL, archive.Key{ID: archivetest.Key.ID, Secret: "wrong"}))
	requireFailing(t, bucket(server.URL+"-missing", archivetest.Key))
}

func requireFailing(t *testing.T, shelf archive.Shelf) (voter, storetest.Block) {
	t.Helper()
	b := storetest.NewBuilder(1).Block(7)
	v := newVoter(t, shelf, b)
	v.await(func(_ auction.Slot, problem string) bool { return v.Secure(50) > 0 && problem != "" })
	assert.EqualValues(t, 7, v.Secure(50))
	_, err := archive.NewReader(shelf, network).Find(7, b.Ref().BlockHash)
	require.Error(t, err, "it cannot know that there is no such bid")
	return v, b
}

func TestNothingIsSecuredUntilAMissingFolderIsMounted(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "mount")
	v, b := requireFailing(t, archive.Folder(dir))
	require.NoError(t, os.Mkdir(dir, 0o700))
	v.secure(50)
	requireArchived(t, archive.Folder(dir), b)
}

// hung is a mount that never answers.
type hung struct {
	archive.Shelf
	until <-chan struct{}
}

func (h hung) List(context.Context, string) (map[string]int64, error) {
	<-h.until
	return nil, io.ErrClosedPipe
}

func TestAReadOfAHungArchiveEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader := archive.NewReader(hung{until: t.Context().Done()}, network)
		for slot := range auction.Slot(20) {
			_, err := reader.Find(slot, auction.Hash{})
			require.ErrorIs(t, err, context.DeadlineExceeded)
		}
	})
}

func TestAnotherVotersVolumeMakesUpForADamagedOne(t *testing.T) {
	dir, b := t.TempDir(), storetest.NewBuilder(1).Block(7)
	for range 3 {
		newVoter(t, archive.Folder(dir), b).secure(8)
	}
	volumes, err := filepath.Glob(dir + "/*/0/7/*")
	require.Len(t, volumes, 3, err)
	for i, path := range volumes {
		reader := archive.NewReader(archive.Folder(dir), network)
		bids, unread := reader.Find(7, b.Ref().BlockHash)
		require.Equal(t, []*auction.Bid{b.Bid}, bids)
		require.Equal(t, i == 2, unread != nil, "a volume whose rows are damaged may have more")
		_, p, err := reader.Get(b.Ref())
		require.NoError(t, err)
		require.Equal(t, b.Payload, p)
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		data[[]int{10, len(data) - 1, 10}[i]] ^= 1
		require.NoError(t, os.WriteFile(path, data, 0o600))
	}
	_, _, err = archive.NewReader(archive.Folder(dir), network).Get(b.Ref())
	require.ErrorIs(t, err, store.ErrCorrupt)
}

package store_test

import (
	"bytes"
	"io/fs"
	"log/slog"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/payload/store"
	"github.com/tollgate-relay/tollgate/internal/payload/store/storetest"
)

var noon = time.Unix(1_800_000_000, 123)

func put(t testing.TB, s *store.Store, blocks ...storetest.Block) {
	t.Helper()
	for _, b := range blocks {
		require.NoError(t, s.Put(b.Bid, b.Payload, noon))
	}
}

func requireHeld(t testing.TB, s *store.Store, blocks ...storetest.Block) {
	t.Helper()
	for _, want := range blocks {
		bid, p, err := s.Get(want.Ref())
		require.NoError(t, err)
		require.Equal(t, want.Bid, bid)
		require.True(t, slices.EqualFunc(want.Payload, p, func(a, b payload.Piece) bool { return bytes.Equal(a.Data, b.Data) }))
	}
}

// filesOf returns the size of each of a store's files whose path contains part.
func filesOf(t testing.TB, files vfs.FS, part string) map[string]int64 {
	t.Helper()
	sizes := map[string]int64{}
	for dirs := []string{storetest.Dir}; len(dirs) > 0; dirs = dirs[1:] {
		names, err := files.List(dirs[0])
		require.NoError(t, err)
		for _, name := range names {
			path := filepath.Join(dirs[0], name)
			if info, err := files.Stat(path); err == nil && info.IsDir() {
				dirs = append(dirs, path)
			} else if err == nil && strings.Contains(path, part) {
				sizes[path] = info.Size()
			}
		}
	}
	return sizes
}

func packBytes(t testing.TB, files vfs.FS) (total int64) {
	for _, size := range filesOf(t, files, ".pack") {
		total += size
	}
	return total
}

func TestBidsSurviveARestartOnRealFiles(t *testing.T) {
	dir, builder := filepath.Join(t.TempDir(), "new", "store"), storetest.NewBuilder(1)
	txs := builder.Pieces(50, 500)
	a, b := builder.Block(7, txs, txs[:2], builder.Pieces(1, 0)), builder.Block(7, builder.Replace(txs, 5))
	s, err := store.Open(dir, store.Options{Reserve: 1})
	require.NoError(t, err)
	put(t, s, a, b)
	_, err = store.Open(dir, store.Options{})
	require.ErrorContains(t, err, "another relay")
	require.NoError(t, s.Close())
	require.ErrorIs(t, s.Put(a.Bid, a.Payload, noon), store.ErrClosed)

	s, err = store.Open(dir, store.Options{})
	require.NoError(t, err)
	defer s.Close()
	requireHeld(t, s, a, b)
	assert.Empty(t, s.Damaged())
}

func TestAnotherFormatIsRefused(t *testing.T) {
	files := vfs.NewMem()
	require.NoError(t, storetest.Open(t, store.Options{FS: files}).Close())
	require.NoError(t, files.Rename(storetest.Dir+"/format-5", storetest.Dir+"/format-6"))
	_, err := store.Open(storetest.Dir, store.Options{FS: files})
	require.ErrorContains(t, err, "format-6")
}

func TestAnotherChainIsRefused(t *testing.T) {
	files := vfs.NewMem()
	require.NoError(t, storetest.Open(t, store.Options{FS: files, Network: [32]byte{1}}).Close())
	_, err := store.Open(storetest.Dir, store.Options{FS: files, Network: [32]byte{2}})
	require.ErrorContains(t, err, "written for chain-01")
}

func TestABidCostsItsNewBytes(t *testing.T) {
	files, builder := vfs.NewMem(), storetest.NewBuilder(1)
	s := storetest.Open(t, store.Options{FS: files})
	txs, blobs := builder.Pieces(500, 500), builder.Pieces(9, 137_000)
	first, second := builder.Block(7, txs, blobs), builder.Block(7, builder.Replace(txs, 25), blobs)
	put(t, s, first)
	before := packBytes(t, files)
	put(t, s, second, second, first)
	assert.EqualValues(t, 5*4096, packBytes(t, files)-before, "13,100 new bytes, a manifest and the header, in whole blocks")
	requireHeld(t, s, first, second)
}

func TestPutRefusesAWrongPayload(t *testing.T) {
	s, builder := storetest.Open(t, store.Options{}), storetest.NewBuilder(1)
	a, b := builder.Block(7), builder.Block(7)
	require.ErrorContains(t, s.Put(a.Bid, b.Payload, noon), "does not belong")
	put(t, s, a)
	twin := *a.Bid
	twin.Root = b.Bid.Root
	require.ErrorIs(t, s.Put(&twin, b.Payload, noon), store.ErrConflict)
	requireHeld(t, s, a)
}

func TestListing(t *testing.T) {
	s, builder := storetest.Open(t, store.Options{}), storetest.NewBuilder(1)
	a, twin, b, c := builder.Block(5), builder.Block(5), builder.Block(8), builder.Block(8)
	twin.Bid.Rank.BlockHash = a.Bid.Rank.BlockHash
	put(t, s, a, twin, b, c, builder.Block(5))

	found, err := s.Find(5, a.Bid.Rank.BlockHash)
	require.NoError(t, err)
	assert.ElementsMatch(t, []*auction.Bid{a.Bid, twin.Bid}, found)

	record, err := s.Record(b.Ref())
	require.NoError(t, err)
	assert.Equal(t, store.Record{Bid: b.Bid, ReceivedAt: noon}, record)

	refs, floor, err := s.Refs(0, math.MaxUint64, 1)
	require.NoError(t, err)
	assert.ElementsMatch(t, []auction.Ref{b.Ref(), c.Ref()}, refs)
	assert.EqualValues(t, 6, floor)

	refs, floor, err = s.Refs(2, 7, 1)
	require.NoError(t, err)
	assert.Len(t, refs, 3)
	assert.EqualValues(t, 2, floor)
}

func TestDeleteBefore(t *testing.T) {
	files, builder := vfs.NewMem(), storetest.NewBuilder(1)
	s := storetest.Open(t, store.Options{FS: files})
	ancient, old, kept := builder.Block(3), builder.Block(19_999), builder.Block(20_000)
	put(t, s, ancient, old, kept)
	require.NoError(t, s.DeleteBefore(20_000))
	assert.EqualValues(t, 20_000, s.KeepsFrom())
	require.NoError(t, s.Close())

	s = storetest.Open(t, store.Options{FS: files})
	for _, b := range []storetest.Block{ancient, old} {
		_, _, err := s.Get(b.Ref())
		require.ErrorIs(t, err, store.ErrNotFound)
	}
	requireHeld(t, s, kept)
	assert.EqualValues(t, 4096, packBytes(t, files))
	_, err := files.Stat(storetest.Dir + "/packs/0")
	assert.ErrorIs(t, err, fs.ErrNotExist)
}

func TestWaitingPutsShareSyncs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var syncs atomic.Int32
		var slow atomic.Bool
		s := storetest.Open(t, store.Options{Fault: func() error {
			syncs.Add(1)
			if slow.CompareAndSwap(true, false) {
				time.Sleep(time.Second)
			}
			return nil
		}})
		builder := storetest.NewBuilder(1)
		put(t, s, builder.Block(7))
		syncs.Store(0)
		slow.Store(true)
		var puts sync.WaitGroup
		for range 50 {
			b := builder.Block(7)
			puts.Go(func() { assert.NoError(t, s.Put(b.Bid, b.Payload, noon)) })
		}
		puts.Wait()
		assert.LessOrEqual(t, syncs.Load(), int32(2*4), "a group syncs its pack and the ends")
	})
}

func TestAPutWaitsForTheTimeOfOneSync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var slow atomic.Bool
		s := storetest.Open(t, store.Options{Fault: func() error {
			if slow.Load() {
				time.Sleep(time.Second)
			}
			return nil
		}})
		time.Sleep(2 * time.Second)
		slow.Store(true)
		defer slow.Store(false)
		start := time.Now()
		put(t, s, storetest.NewBuilder(1).Block(7))
		assert.Equal(t, time.Second, time.Since(start))
	})
}

func TestAStalledDiskKeepsFewPayloadsWaitingAndSaysSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var stalled atomic.Bool
		var log strings.Builder
		s := storetest.Open(t, store.Options{Logger: slog.New(slog.NewTextHandler(&log, nil)), Fault: func() error {
			if stalled.CompareAndSwap(true, false) {
				time.Sleep(time.Second)
			}
			return nil
		}})
		builder := storetest.NewBuilder(1)
		tenMiB := builder.Pieces(10, 1<<20)
		stalled.Store(true)
		var puts sync.WaitGroup
		for range 9 {
			b := builder.Block(7, tenMiB)
			puts.Go(func() { assert.NoError(t, s.Put(b.Bid, b.Payload, noon)) })
		}
		synctest.Wait()
		tenth := builder.Block(7, tenMiB)
		require.ErrorIs(t, s.Put(tenth.Bid, tenth.Payload, noon), store.ErrBusy)

		puts.Wait()
		put(t, s, tenth)
		assert.Contains(t, log.String(), `msg="the disk is slow" took=1s`)
	})
}

func TestAFullDiskRefusesBids(t *testing.T) {
	files, b := vfs.NewMem(), storetest.NewBuilder(1).Block(7)
	s := storetest.Open(t, store.Options{FS: files})
	files.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: store.DefaultReserve - 1, TotalBytes: 1 << 40})
	require.ErrorIs(t, s.Put(b.Bid, b.Payload, noon), store.ErrFull)
	assert.False(t, s.Writable())
	assert.Zero(t, s.Space().Lasts)

	files.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1 << 39, TotalBytes: 1 << 40})
	put(t, s, b)
}

func TestSpaceSaysHowLongTheDiskWillLast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files, builder := vfs.NewMem(), storetest.NewBuilder(1)
		files.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: store.DefaultReserve + 10<<20, TotalBytes: 1 << 40})
		s := storetest.Open(t, store.Options{FS: files})
		assert.Equal(t, store.Forever, s.Space().Lasts)
		put(t, s, builder.Block(7, builder.Pieces(1, 1<<20)))
		time.Sleep(time.Hour)
		assert.InEpsilon(t, 10, s.Space().Lasts.Hours(), 0.01)
		assert.EqualValues(t, 7, s.Space().Oldest)
		for retention, fills := range map[time.Duration]bool{0: true, 12 * time.Hour: true, 10 * time.Hour: false} {
			assert.Equal(t, fills, s.Space().FillsWithin(24*time.Hour, retention, time.Hour), retention)
		}
	})
}

func TestTheLargestHeaderFits(t *testing.T) {
	const mostDeposits, depositBytes, rest = 8192, 192, 16 << 10
	dir, builder := t.TempDir(), storetest.NewBuilder(1)
	b := builder.Block(7, builder.Pieces(5, 500))
	b.Bid.Header = make([]byte, mostDeposits*depositBytes+rest)
	s, err := store.Open(dir, store.Options{Reserve: 1})
	require.NoError(t, err)
	put(t, s, b)
	require.NoError(t, s.Close())

	s, err = store.Open(dir, store.Options{})
	require.NoError(t, err)
	defer s.Close()
	requireHeld(t, s, b)
}

package store_test

import (
	"math/rand/v2"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload/store"
	"github.com/tollgate-relay/tollgate/internal/payload/store/storetest"
)

func TestEveryBidWaitsForOneSyncAndNoReadForAny(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var delay atomic.Int64
		s := storetest.Open(t, store.Options{Fault: func() error { time.Sleep(time.Duration(delay.Load())); return nil }})
		delay.Store(int64(time.Second))
		defer delay.Store(0)
		builder := storetest.NewBuilder(1)
		for slot := range auction.Slot(12) {
			first, second, start := builder.Block(slot), builder.Block(slot), time.Now()
			put(t, s, first)
			require.Equal(t, time.Second, time.Since(start))

			var writing sync.WaitGroup
			writing.Go(func() { assert.NoError(t, s.Put(second.Bid, second.Payload, noon)) })
			synctest.Wait()
			requireHeld(t, s, first)
			require.Equal(t, time.Second, time.Since(start))
			writing.Wait()
			time.Sleep(10 * time.Second)
		}
	})
}

// linksAlone keeps a link apart from a crash. MemFS.Link takes its read lock twice, and hangs if CrashClone comes between.
type linksAlone struct {
	vfs.FS
	crashing *sync.Mutex
}

func (fs linksAlone) Link(from, to string) error {
	fs.crashing.Lock()
	defer fs.crashing.Unlock()
	return fs.FS.Link(from, to)
}

func TestPowerLossWhilePacksAreSealedKeepsEveryBid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		var acknowledged []storetest.Block
		crashes, disk, random := map[*vfs.MemFS][]storetest.Block{}, vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
		files := errorfs.Wrap(linksAlone{disk, &mu}, errorfs.InjectorFunc(func(op errorfs.Op) error {
			mu.Lock()
			defer mu.Unlock()
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				crashes[disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(2), RNG: random})] = acknowledged
			}
			return nil
		}))
		s, builder := storetest.Open(t, store.Options{FS: files}), storetest.NewBuilder(1)
		for slot := range auction.Slot(14) {
			b := builder.Block(slot)
			put(t, s, b)
			mu.Lock()
			acknowledged = append(acknowledged, b)
			mu.Unlock()
			time.Sleep(700 * time.Millisecond)
		}
		require.NoError(t, s.Close())
		require.Len(t, filesOf(t, disk, "/packs/"), 6)

		for files, acknowledged := range crashes {
			for range 2 { // before and after the replayed packs are sealed
				recovered := storetest.Open(t, store.Options{FS: files})
				requireHeld(t, recovered, acknowledged...)
				require.NoError(t, recovered.Close())
			}
		}
	})
}

func TestAGroupLargerThanTheBufferIsWholeOnRealFiles(t *testing.T) {
	dir, builder := filepath.Join(t.TempDir(), "store"), storetest.NewBuilder(1)
	blocks := []storetest.Block{builder.Block(7, builder.Pieces(5, 1<<20+1)), builder.Block(7)}
	s, err := store.Open(dir, store.Options{Reserve: 1})
	require.NoError(t, err)
	put(t, s, blocks...)
	require.NoError(t, s.Close())
	// Open packs are enough to make their part of the index again.
	require.NoError(t, vfs.Default.RemoveAll(filepath.Join(dir, "index")))
	s, err = store.Open(dir, store.Options{})
	require.NoError(t, err)
	defer s.Close()
	requireHeld(t, s, blocks...)
}

func TestScrubReadsAnIntactSlotOnce(t *testing.T) {
	s, builder := storetest.Open(t, store.Options{}), storetest.NewBuilder(1)
	blob := builder.Pieces(1, 100_000)
	put(t, s, builder.Block(7, blob), builder.Block(7, blob), builder.Block(7, blob))
	read := 0
	require.NoError(t, s.Scrub(7, func(bytes int) bool { read += bytes; return true }))
	assert.InDelta(t, 110_000, read, 10_000)
}

func TestRetentionFreesADiskWithNoByteLeft(t *testing.T) {
	disk, builder := vfs.NewMem(), storetest.NewBuilder(1)
	var full atomic.Bool
	files := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpRemove && strings.Contains(op.Path, "/packs/") {
			full.Store(false)
		} else if full.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			return syscall.ENOSPC
		}
		return nil
	}))
	s := storetest.Open(t, store.Options{FS: files})
	var blocks []storetest.Block
	for slot := range auction.Slot(12) {
		blocks = append(blocks, builder.Block(slot))
	}
	put(t, s, blocks...)
	require.NoError(t, s.Close())

	full.Store(true)
	_, err := store.Open(storetest.Dir, store.Options{FS: files})
	require.ErrorIs(t, err, syscall.ENOSPC)
	s = storetest.Open(t, store.Options{FS: files, KeepFrom: 2})
	requireHeld(t, s, blocks[2:]...)
	requireSound(t, s)

	// And likewise while it runs.
	full.Store(true)
	last := builder.Block(12)
	require.ErrorIs(t, s.Put(last.Bid, last.Payload, noon), syscall.ENOSPC)
	eventually(t, func() bool { return s.DeleteBefore(3) == nil })
	requireHeld(t, s, blocks[3:]...)
	requireSound(t, s)
}

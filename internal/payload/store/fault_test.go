package store_test

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload/store"
	"github.com/tollgate-relay/tollgate/internal/payload/store/storetest"
)

func eventually(t *testing.T, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, time.Minute, 5*time.Millisecond)
}

// requireSound checks that every bid that the store lists can be read.
func requireSound(t *testing.T, s *store.Store) {
	t.Helper()
	refs, _, err := s.Refs(0, 1000, 1000)
	require.NoError(t, err)
	for _, ref := range refs {
		_, _, err := s.Get(ref)
		require.NoError(t, err)
	}
}

func TestPowerLossAtAnyWriteKeepsEveryAcknowledgedBid(t *testing.T) {
	type crash struct {
		files        *vfs.MemFS
		acknowledged []storetest.Block
	}
	var (
		mu           sync.Mutex
		acknowledged []storetest.Block
		crashes      []crash
	)
	disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	s := storetest.Open(t, store.Options{FS: errorfs.Wrap(linksAlone{disk, &mu}, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			survives := vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * (len(crashes) % 2), RNG: random}
			crashes = append(crashes, crash{disk.CrashClone(survives), slices.Clone(acknowledged)})
		}
		return nil
	}))})
	shared := storetest.NewBuilder(99).Pieces(3, 5000)
	var builders sync.WaitGroup
	for seed := range uint64(4) {
		builders.Go(func() {
			builder := storetest.NewBuilder(seed)
			for i := range auction.Slot(6) {
				b := builder.Block(i/2, shared, builder.Pieces(3, 500))
				assert.NoError(t, s.Put(b.Bid, b.Payload, noon))
				mu.Lock()
				acknowledged = append(acknowledged, b)
				mu.Unlock()
			}
		})
	}
	builders.Wait()
	require.NoError(t, s.Close())

	for _, c := range append(crashes, crash{disk.CrashClone(vfs.CrashCloneCfg{}), acknowledged}) {
		recovered := storetest.Open(t, store.Options{FS: c.files})
		requireHeld(t, recovered, c.acknowledged...)
		requireSound(t, recovered)
		require.NoError(t, recovered.Close())
	}
}

// failingDisk, while it is armed, fails every write after a number of them.
type failingDisk struct {
	vfs.FS
	contents *vfs.MemFS
	armed    atomic.Bool
	writes   atomic.Int32
}

func newFailingDisk(failFrom int32) *failingDisk {
	d := &failingDisk{contents: vfs.NewCrashableMem()}
	d.FS = errorfs.Wrap(d.contents, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if d.armed.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite && d.writes.Add(1) > failFrom {
			return errorfs.ErrInjected
		}
		return nil
	}))
	return d
}

func TestADiskThatFailsAtAnyWriteGivesErrorsAndRecovers(t *testing.T) {
	for failFrom := range int32(30) {
		t.Run(fmt.Sprint(failFrom), func(t *testing.T) {
			t.Parallel()
			disk, builder := newFailingDisk(failFrom), storetest.NewBuilder(1)
			s := storetest.Open(t, store.Options{FS: disk})
			shared := builder.Pieces(2, 5000)
			var acknowledged []storetest.Block
			var refused storetest.Block
			for disk.armed.Store(true); refused.Bid == nil; {
				b := builder.Block(7, shared)
				b.Bid.Header = make([]byte, 100_000) // so that the index starts new logs and flushes
				if s.Put(b.Bid, b.Payload, noon) == nil {
					acknowledged = append(acknowledged, b)
				} else {
					refused = b
				}
			}
			assert.False(t, s.Writable())
			require.Error(t, s.Put(refused.Bid, refused.Payload, noon))

			disk.armed.Store(false)
			eventually(t, s.Writable)
			put(t, s, refused)
			recovered := storetest.Open(t, store.Options{FS: disk.contents.CrashClone(vfs.CrashCloneCfg{})})
			requireHeld(t, recovered, append(acknowledged, refused)...)
		})
	}
}

func TestAFailureWhileDeletingCostsNoKeptBid(t *testing.T) {
	for failFrom := range int32(25) {
		t.Run(fmt.Sprint(failFrom), func(t *testing.T) {
			t.Parallel()
			disk, builder := newFailingDisk(failFrom), storetest.NewBuilder(1)
			s, kept := storetest.Open(t, store.Options{FS: disk}), builder.Block(8)
			put(t, s, builder.Block(7), kept)
			disk.armed.Store(true)
			err := s.DeleteBefore(8)
			disk.armed.Store(false)
			assert.Equal(t, err == nil, s.KeepsFrom() == 8)
			eventually(t, func() bool { return s.Writable() && s.DeleteBefore(8) == nil })
			requireHeld(t, s, kept)
			requireSound(t, s)
			assert.Empty(t, s.Damaged())
		})
	}
}

func TestOpenOnAFailingDiskIsAnErrorAndLosesNothing(t *testing.T) {
	files, b := vfs.NewMem(), storetest.NewBuilder(1).Block(7)
	s := storetest.Open(t, store.Options{FS: files})
	put(t, s, b)
	require.NoError(t, s.Close())
	broken := errors.New("broken")
	_, err := store.Open(storetest.Dir, store.Options{FS: files, Fault: func() error { return broken }})
	require.ErrorIs(t, err, broken)
	requireHeld(t, storetest.Open(t, store.Options{FS: files}), b)
}

func rewrite(t *testing.T, files vfs.FS, path string, change func([]byte) []byte) {
	t.Helper()
	file, err := files.Open(path)
	require.NoError(t, err)
	data, err := io.ReadAll(file)
	require.NoError(t, errors.Join(err, file.Close()))
	file, err = files.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(change(data))
	require.NoError(t, errors.Join(err, file.Close()))
}

var damages = map[string]func([]byte) []byte{
	"flipped early": func(data []byte) []byte { return flip(data, len(data)/10) },
	"flipped late":  func(data []byte) []byte { return flip(data, len(data)-1) },
	"cut":           func(data []byte) []byte { return data[:len(data)/2] },
	"zeroed":        func(data []byte) []byte { return make([]byte, len(data)) },
}

func flip(data []byte, at int) []byte {
	if len(data) > 0 {
		data[at] ^= 1
	}
	return data
}

func TestACorruptPieceDropsItsBidsAndIsNotReused(t *testing.T) {
	files, builder := vfs.NewMem(), storetest.NewBuilder(1)
	s := storetest.Open(t, store.Options{FS: files})
	blob := builder.Pieces(1, 100_000)
	a, b, other := builder.Block(7, blob), builder.Block(7, blob), builder.Block(7)
	put(t, s, a, b, other)
	for path := range filesOf(t, files, ".pack") {
		rewrite(t, files, path, damages["flipped early"])
	}
	_, _, err := s.Get(a.Ref())
	require.ErrorIs(t, err, store.ErrCorrupt)
	assert.Len(t, s.Damaged(), 1)

	// The bad bytes now lie outside every listed bid's checksum.
	require.NoError(t, s.Scrub(7, func(int) bool { return true }))
	refs, _, err := s.Refs(7, 7, 1)
	require.NoError(t, err)
	assert.Equal(t, []auction.Ref{other.Ref()}, refs)

	put(t, s, a, b)
	requireHeld(t, s, a, b, other)
}

func TestNoDamagedFileStopsTheStore(t *testing.T) {
	builder := storetest.NewBuilder(1)
	var blocks []storetest.Block
	for range 60 {
		blocks = append(blocks, builder.Block(7, builder.Pieces(2, 500)))
	}
	intact := vfs.NewCrashableMem()
	// Reopening moves the first half from the index's log to a table.
	for half := range slices.Chunk(blocks, 30) {
		s := storetest.Open(t, store.Options{FS: intact})
		put(t, s, half...)
		require.NoError(t, s.Close())
	}
	for _, kind := range []string{".pack", ".sst", ".log", "MANIFEST", "OPTIONS"} {
		for name, damage := range damages {
			t.Run(kind+" "+name, func(t *testing.T) {
				files := intact.CrashClone(vfs.CrashCloneCfg{})
				require.NotEmpty(t, filesOf(t, files, kind))
				for path := range filesOf(t, files, kind) {
					rewrite(t, files, path, damage)
				}
				s := storetest.Open(t, store.Options{FS: files})
				eventually(t, func() bool { return s.Scrub(7, func(int) bool { return true }) == nil })
				requireSound(t, s)
				put(t, s, blocks...)
				requireHeld(t, s, blocks...)
			})
		}
	}
}

package store_test

import (
	"bytes"
	"io"
	"math"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/repair"
	"github.com/tollgate-relay/tollgate/internal/payload/store"
	"github.com/tollgate-relay/tollgate/internal/payload/store/storetest"
)

// requireTrueSeals holds the seals against the entries.
func requireTrueSeals(t *testing.T, s *store.Store) {
	t.Helper()
	refs, _, err := s.Refs(0, math.MaxUint64, math.MaxInt)
	require.NoError(t, err)
	listed, sealed := map[auction.Slot]repair.Digest{}, map[auction.Slot]repair.Digest{}
	for _, ref := range refs {
		first := repair.RangeWidth.Of(ref.Slot).First
		listed[first] = listed[first].Plus(repair.DigestOf(ref))
	}
	summary, err := s.Seals(0, math.MaxUint64)
	require.NoError(t, err)
	for _, seal := range summary.Seals {
		sealed[seal.First] = seal.Digest
	}
	require.Equal(t, listed, sealed)
}

func TestASealFollowsEveryChangeToItsRange(t *testing.T) {
	files, builder := vfs.NewMem(), storetest.NewBuilder(1)
	s, other := storetest.Open(t, store.Options{FS: files}), storetest.Open(t, store.Options{})
	var writing sync.WaitGroup
	writing.Go(func() {
		for slot := range auction.Slot(100) {
			b := builder.Block(slot)
			assert.NoError(t, s.Put(b.Bid, b.Payload, noon))
		}
	})
	for range 100 {
		_, err := s.Seals(0, math.MaxUint64)
		require.NoError(t, err)
	}
	writing.Wait()
	requireTrueSeals(t, s)

	late := builder.Block(40)
	put(t, other, late)
	require.NoError(t, s.Import(slices.Collect(other.Export([]auction.Ref{late.Ref()}))))
	requireTrueSeals(t, s)

	require.NoError(t, s.DeleteBefore(35))
	requireTrueSeals(t, s)

	for path := range filesOf(t, files, "/70-") {
		require.NoError(t, files.Remove(path))
	}
	summary, err := s.Seals(32, 95)
	require.NoError(t, err)
	require.Equal(t, []bool{true, false}, []bool{summary.Seals[0].Doubtful, summary.Seals[1].Doubtful})
	require.NoError(t, s.Scrub(70, func(int) bool { return true }))
	requireTrueSeals(t, s)
}

func TestImportedBidsSharePiecesAndOutliveAPowerCut(t *testing.T) {
	files, builder := vfs.NewCrashableMem(), storetest.NewBuilder(1)
	from, to := storetest.Open(t, store.Options{}), storetest.Open(t, store.Options{FS: files})
	blob := builder.Pieces(1, 100_000)
	a, b, absent := builder.Block(7, blob), builder.Block(7, blob), builder.Block(7)
	put(t, from, a, b)
	refs := []auction.Ref{b.Ref(), absent.Ref(), a.Ref()}
	copies := slices.Collect(from.Export(refs))
	for range 2 {
		require.NoError(t, to.Import(copies))
	}
	assert.Less(t, packBytes(t, files), int64(120_000))
	assert.Equal(t, []auction.Ref{absent.Ref()}, to.Lacks(refs))
	requireHeld(t, storetest.Open(t, store.Options{FS: files.CrashClone(vfs.CrashCloneCfg{})}), a, b)

	copies[0].Bid = absent.Bid
	require.ErrorContains(t, to.Import(copies), "does not belong")
}

func volumeOf(t testing.TB, blocks ...storetest.Block) (volume []byte) {
	s := storetest.Open(t, store.Options{})
	put(t, s, blocks...)
	require.NoError(t, s.Volumes(7, func(_ string, size int64, content func() io.Reader) (err error) {
		volume, err = io.ReadAll(content())
		require.Len(t, volume, int(size))
		return err
	}))
	return volume
}

// readVolume reports whether a volume gives a block back, and fails if it gives anything else.
func readVolume(t *testing.T, data []byte, want storetest.Block) bool {
	volume := bytes.NewReader(data)
	contents, _ := store.ReadContents(volume, volume.Size())
	found, _ := contents.Find(volume, want.Bid.Rank.BlockHash)
	return slices.ContainsFunc(found, func(shelved store.Shelved) bool {
		p, err := shelved.Payload(volume)
		if err == nil {
			require.Equal(t, want, storetest.Block{Bid: shelved.Bid(), Payload: p})
		}
		return err == nil
	})
}

func TestNoFlippedBitMakesAVolumeGiveAWrongBid(t *testing.T) {
	builder := storetest.NewBuilder(1)
	shared := builder.Pieces(3, 100)
	b := builder.Block(7, shared)
	volume, refused := volumeOf(t, builder.Block(7, shared), b), 0
	require.True(t, readVolume(t, volume, b))
	for at := range volume {
		if !readVolume(t, flip(slices.Clone(volume), at), b) {
			refused++
		}
	}
	assert.Greater(t, refused, b.Payload.Size()+len(b.Bid.Header))
}

func FuzzVolume(f *testing.F) {
	b := storetest.NewBuilder(1).Block(7)
	f.Add(volumeOf(f, b))
	f.Fuzz(func(t *testing.T, volume []byte) { readVolume(t, volume, b) })
}

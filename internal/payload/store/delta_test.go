package store_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/payload/store"
	"github.com/tollgate-relay/tollgate/internal/payload/store/storetest"
)

// deltas returns one builder's bids in both forms. The bid that first had their sources is not among them.
func deltas(count int) (plain, coded []storetest.Block, refs []auction.Ref) {
	pool := storetest.Pool{List: ethtest.AccessListOf, Builder: storetest.NewBuilder(1), Transactions: 200}
	for range count {
		p, c := pool.Delta(7)
		plain, coded, refs = append(plain, p), append(coded, c), append(refs, p.Ref())
	}
	return plain, coded, refs
}

func TestADeltaOutlivesALossOfPowerWithoutTheBidsBeforeIt(t *testing.T) {
	plain, coded, _ := deltas(5)
	files := vfs.NewCrashableMem()
	put(t, storetest.Open(t, store.Options{FS: files}), coded[4])
	requireHeld(t, storetest.Open(t, store.Options{FS: files.CrashClone(vfs.CrashCloneCfg{})}), plain[4])
	require.True(t, readVolume(t, volumeOf(t, coded[2], coded[4]), plain[4]))
}

func TestDeltasStaySmallOnTheDiskAndOnOneThatIsRefilled(t *testing.T) {
	plain, coded, refs := deltas(30)
	files, refilled := vfs.NewMem(), vfs.NewMem()
	from, to := storetest.Open(t, store.Options{FS: files}), storetest.Open(t, store.Options{FS: refilled})
	put(t, from, coded...)
	require.NoError(t, to.Import(slices.Collect(from.Export(refs[5:]))))
	requireHeld(t, to, plain[5:]...)
	for _, disk := range []vfs.FS{files, refilled} {
		require.Less(t, int(packBytes(t, disk)), len(plain)*plain[0].Payload.Size()/2)
	}
}

func TestADeltaThatMakesAnotherPayloadIsNotStored(t *testing.T) {
	_, coded, _ := deltas(1)
	d, _ := coded[0].Payload.Delta()
	d.Sources[0] = payload.NewPiece(make([]byte, len(d.Sources[0].Data)))
	require.ErrorContains(t, storetest.Open(t, store.Options{}).Put(coded[0].Bid, d.Payload(), time.Now()), "does not belong")
}

func TestADamagedSourceDropsItsBidsAndIsNotReused(t *testing.T) {
	plain, coded, refs := deltas(6)
	files := vfs.NewMem()
	s := storetest.Open(t, store.Options{FS: files})
	put(t, s, coded[:5]...)
	d, _ := coded[4].Payload.Delta()
	source := slices.MaxFunc(d.Sources, func(a, b payload.Piece) int { return len(a.Data) - len(b.Data) }).Data
	for path := range filesOf(t, files, ".pack") {
		rewrite(t, files, path, func(data []byte) []byte { return bytes.Replace(data, source, make([]byte, len(source)), 1) })
	}
	require.NoError(t, s.Scrub(7, func(int) bool { return true }))
	lacking := s.Lacks(refs)
	require.Contains(t, lacking, refs[4])
	for i, ref := range slices.Backward(refs) {
		if slices.Contains(lacking, ref) {
			put(t, s, coded[i])
		}
	}
	requireHeld(t, s, plain...)
}

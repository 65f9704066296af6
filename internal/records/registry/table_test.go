package registry

import (
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"testing/quick"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

var quiet = slog.New(slog.DiscardHandler)

// unsigned makes a record that only the code behind the checks will take.
func unsigned(validator uint32, timestamp uint64, feeRecipient byte) (r record) {
	r[0] = feeRecipient
	binary.LittleEndian.PutUint64(r[timestampOffset:], timestamp)
	binary.BigEndian.PutUint32(r[validatorOffset+validatorSize-4:], validator)
	return r
}

func TestMergeRuleIsCommutativeAssociativeAndIdempotent(t *testing.T) {
	merge := func(a, b record) record {
		if b.supersedes(&a) {
			return b
		}
		return a
	}
	// Few timestamps and recipients make ties common.
	from := func(x uint8) record { return unsigned(0, uint64(x%3)<<8|uint64(x/3%2), x/6%3) }
	require.NoError(t, quick.Check(func(x, y, z uint8) bool {
		a, b, c := from(x), from(y), from(z)
		winner := merge(a, b)
		return winner == merge(b, a) && merge(winner, c) == merge(a, merge(b, c)) && merge(winner, a) == winner &&
			winner.timestamp() == max(a.timestamp(), b.timestamp())
	}, &quick.Config{MaxCount: 5000}))
}

func newTable(t testing.TB, dir string) *table {
	table, err := openTable(vfs.Default, dir, nil, quiet)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, table.close()) })
	return table
}

func TestTablesEndAlikeInAnyOrderAndSurviveARestart(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var records []record
	for range 300 {
		records = append(records, unsigned(random.Uint32N(20)*1024, random.Uint64N(4), byte(random.UintN(3))))
	}
	var want []summary
	for _, batchSize := range []int{300, 40, 7} {
		dir := t.TempDir()
		table := newTable(t, dir)
		random.Shuffle(len(records), func(i, j int) { records[i], records[j] = records[j], records[i] })
		for batch := range slices.Chunk(records, batchSize) {
			_, err := table.merge(batch)
			require.NoError(t, err)
		}
		require.NoError(t, table.close())

		table = newTable(t, dir)
		if want == nil {
			want = table.snapshot()
		}
		require.Equal(t, want, table.snapshot())
		require.Equal(t, 20, table.count())
		kept, err := table.merge(records)
		require.NoError(t, err)
		require.Empty(t, kept)
	}
}

func TestAFailedSyncIsNoCopyUntilTheDiskWorksAgain(t *testing.T) {
	var failing atomic.Bool
	disk := vfs.NewCrashableMem()
	table, err := openTable(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if failing.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			return errorfs.ErrInjected
		}
		return nil
	})), "/registrations", nil, quiet)
	require.NoError(t, err)
	defer table.close()
	early, late := unsigned(1, 1, 0), unsigned(2, 1, 0)
	_, err = table.merge([]record{early})
	require.NoError(t, err)

	failing.Store(true)
	for range 2 { // the second finds the record in memory
		_, err = table.merge([]record{late})
		require.ErrorIs(t, err, errorfs.ErrInjected)
	}
	held, _, err := table.get(early.validator())
	require.NoError(t, err)
	require.Equal(t, early, held)

	failing.Store(false)
	require.Eventually(t, func() bool { _, err := table.merge([]record{late}); return err == nil }, time.Minute, 10*time.Millisecond)
	require.Equal(t, 2, table.count())
	afterCrash, err := openTable(disk.CrashClone(vfs.CrashCloneCfg{}), "/registrations", nil, quiet)
	require.NoError(t, err)
	defer afterCrash.close()
	require.Equal(t, table.snapshot(), afterCrash.snapshot())
}

func TestACorruptTableGivesErrorsAndIsEmptiedByARestart(t *testing.T) {
	dir := t.TempDir()
	records := make([]record, 1000)
	for i := range records {
		records[i] = unsigned(uint32(i), 1, 0)
	}
	table := newTable(t, dir)
	_, err := table.merge(records)
	require.NoError(t, err)
	require.NoError(t, table.close())
	require.NoError(t, newTable(t, dir).close()) // turns the log into a table
	tables, err := filepath.Glob(filepath.Join(dir, "*.sst"))
	require.NoError(t, err)
	require.Len(t, tables, 1)
	contents, err := os.ReadFile(tables[0])
	require.NoError(t, err)
	contents[len(contents)/2] ^= 1
	require.NoError(t, os.WriteFile(tables[0], contents, 0o600))

	table = newTable(t, dir)
	_, err = table.merge(records)
	require.Error(t, err)
	require.NoError(t, table.close())

	table = newTable(t, dir)
	require.Zero(t, table.count())
	kept, err := table.merge(records)
	require.NoError(t, err)
	require.Len(t, kept, len(records))
}

package replicated

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/bubble"
	"github.com/tollgate-relay/tollgate/internal/records/replicated/replicatedtest"
)

func openAt(t *testing.T, files vfs.FS, dir string) *Table {
	return open(t, replicatedtest.New(t, replicatedtest.Members), 0, func(c *Config) { c.Dir, c.Options = dir, &pebble.Options{FS: files} })
}

func TestTablesEndAlikeInAnyOrderAndSurviveARestart(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var records [][]byte
	for range 300 {
		records = append(records, record(random.Uint32N(20)*1024, byte(random.UintN(12))))
	}
	var want []summary
	for _, batchSize := range []int{300, 40, 7} {
		disk := vfs.NewMem()
		table := openAt(t, disk, "/table")
		random.Shuffle(len(records), func(i, j int) { records[i], records[j] = records[j], records[i] })
		for batch := range slices.Chunk(records, batchSize) {
			require.NoError(t, table.Absorb(batch))
		}
		require.NoError(t, table.Close())

		table = openAt(t, disk, "/table")
		if want == nil {
			want = table.summaries.all[:]
		}
		require.Equal(t, want, table.summaries.all[:])
		require.Equal(t, 20, table.Count())
		changed, _, err := table.merge(records)
		require.NoError(t, err)
		require.Empty(t, changed)
	}
}

func TestAFailedSyncIsNoCopyUntilTheDiskWorksAgain(t *testing.T) {
	var failing atomic.Bool
	disk := vfs.NewCrashableMem()
	table := openAt(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if failing.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			return errorfs.ErrInjected
		}
		return nil
	})), "/table")
	early, late := record(1, 1), record(2, 1)
	require.NoError(t, table.Absorb(list(early)))

	failing.Store(true)
	for range 2 { // the second finds the record in memory
		require.ErrorIs(t, table.Absorb(list(late)), errorfs.ErrInjected)
	}
	require.True(t, holds(table, early))

	failing.Store(false)
	require.Eventually(t, func() bool { return table.Absorb(list(late)) == nil }, time.Minute, 10*time.Millisecond)
	require.Equal(t, 2, table.Count())
	require.Equal(t, table.summaries.total(), openAt(t, disk.CrashClone(vfs.CrashCloneCfg{}), "/table").summaries.total())
}

func TestACorruptTableGivesErrorsAndThenStartsAfresh(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "table")
	var records [][]byte
	for key := range uint32(5000) {
		records = append(records, record(key*buckets, 1))
	}
	table := openAt(t, nil, dir)
	require.NoError(t, table.Absorb(records))
	require.NoError(t, table.Close())
	require.NoError(t, openAt(t, nil, dir).Close()) // turns the log into a table
	tables, err := filepath.Glob(filepath.Join(dir, "*.sst"))
	require.NoError(t, err)
	require.Len(t, tables, 1)
	contents, err := os.ReadFile(tables[0])
	require.NoError(t, err)
	contents[len(contents)/2] ^= 1
	require.NoError(t, os.WriteFile(tables[0], contents, 0o600))

	// A compaction could meet the damage first, and the write would then find a fresh table.
	table = open(t, replicatedtest.New(t, replicatedtest.Members), 0, func(c *Config) {
		c.Dir, c.Options = dir, &pebble.Options{DisableAutomaticCompactions: true}
	})
	require.Error(t, table.Absorb(records))
	require.Eventually(t, func() bool { return table.Count() == 0 }, time.Minute, 5*time.Millisecond)
	require.NoError(t, table.Absorb(records))
	require.Equal(t, len(records), table.Count())
}

func TestACopyWhoseLogHasLostAWriteIsNotWhole(t *testing.T) {
	for name, at := range map[string]int{"an early write": 1, "the last write": 2} {
		bubble.Run(t, name, func(t *testing.T) {
			c := newCluster(t)
			dir := c.relays[4].config.Dir
			for key := range uint32(3) {
				require.NoError(t, put(t, c.relays[4], record(0xabcdef00+key, 1)))
			}
			c.Settle(t)
			require.NoError(t, c.relays[4].Close())
			logs, err := filepath.Glob(filepath.Join(dir, "*.log"))
			require.NoError(t, err)
			contents, err := os.ReadFile(slices.Max(logs))
			require.NoError(t, err)
			lost := record(0xabcdef00+uint32(at), 1)
			contents[bytes.Index(contents, lost)] ^= 4
			require.NoError(t, os.WriteFile(slices.Max(logs), contents, 0o600))

			for range 2 {
				require.Error(t, c.restart(t, 4, dir, false).Counts())
			}
			c.relays[4].Refill(t.Context())
			require.True(t, holds(c.relays[4], lost))
			require.NoError(t, c.restart(t, 4, dir, false).Counts())
		})
	}
}

func TestACopyWhoseManifestHasLostAFlushIsNotWhole(t *testing.T) {
	disk := vfs.NewCrashableMem()
	for key := range uint32(3) { // each start flushes the last one's log
		table := openAt(t, disk, "/table")
		table.config.Group.Waive(table.Roster().AllVoters())
		table.keepMarked()
		require.NoError(t, table.Absorb(list(record(key, 1))))
		require.NoError(t, table.Close())
	}
	found, err := pebble.Peek("/table", disk)
	require.NoError(t, err)
	info, err := disk.Stat(found.ManifestFilename)
	require.NoError(t, err)
	everything := vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 2))}
	require.NoError(t, openAt(t, disk.CrashClone(everything), "/table").Counts())
	for at := range info.Size() {
		damaged, one := disk.CrashClone(everything), []byte{0}
		file, err := damaged.OpenReadWrite(found.ManifestFilename, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.ReadAt(one, at)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte{one[0] ^ 1<<(at%8)}, at)
		require.NoError(t, errors.Join(err, file.Close()))
		table := openAt(t, damaged, "/table")
		require.True(t, table.Counts() != nil || holds(table, record(0, 1)) && holds(table, record(1, 1)) && holds(table, record(2, 1)), "byte %d", at)
		require.NoError(t, table.Close())
	}
}

// The newest log's summary of a bucket counts the records that went with the manifest's end, so a refill would pass it over.
func TestACopyWhoseManifestIsCutShortCountsOnlyWhatItHas(t *testing.T) {
	disk, keys := vfs.NewMem(), []uint32{0, buckets, 2 * buckets, 3 * buckets} // all of one bucket
	for _, key := range keys {
		table := openAt(t, disk, "/table")
		require.NoError(t, table.Absorb(list(record(key, 1))))
		require.NoError(t, table.Close())
	}
	found, err := pebble.Peek("/table", disk)
	require.NoError(t, err)
	info, err := disk.Stat(found.ManifestFilename)
	require.NoError(t, err)
	file, err := disk.OpenReadWrite(found.ManifestFilename, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte{0xde, 0xad}, info.Size()-2)
	require.NoError(t, errors.Join(err, file.Close()))
	for range 2 {
		table, held := openAt(t, disk, "/table"), 0
		for _, key := range keys {
			if holds(table, record(key, 1)) {
				held++
			}
		}
		require.Less(t, held, len(keys))
		require.Equal(t, held, table.Count())
		require.NoError(t, table.Close())
	}
}

package kv_test

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/kv"
)

func configFor(files vfs.FS) kv.Config {
	return kv.Config{
		Name: "table", Dir: "/table", Format: "1", Logger: slog.New(slog.DiscardHandler),
		Options: &pebble.Options{FS: files, MemTableSize: 256 << 10},
	}
}

func open(t *testing.T, files vfs.FS) *kv.DB {
	db, err := kv.Open(configFor(files))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.Close()) })
	return db
}

// set writes enough that Pebble soon starts new logs and flushes.
func set(db *kv.DB, key int) error {
	return db.Write(func(db *pebble.DB) error { return db.Set(fmt.Append(nil, key), make([]byte, 50_000), pebble.Sync) })
}

func get(db *kv.DB, key int) error {
	return db.Read(func(db *pebble.DB) error {
		_, held, err := db.Get(fmt.Append(nil, key))
		if err != nil {
			return err
		}
		return held.Close()
	})
}

func TestADiskThatFailsAtAnyWriteGivesErrorsAndRecovers(t *testing.T) {
	for failFrom := range int32(60) {
		t.Run(fmt.Sprint(failFrom), func(t *testing.T) {
			t.Parallel()
			var armed atomic.Bool
			var writes atomic.Int32
			disk := vfs.NewCrashableMem()
			db := open(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if armed.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite && writes.Add(1) > failFrom {
					return errorfs.ErrInjected
				}
				return nil
			})))
			refused := 0
			for armed.Store(true); set(db, refused) == nil; {
				refused++
			}
			require.ErrorIs(t, set(db, refused), errorfs.ErrInjected)

			armed.Store(false)
			require.Eventually(t, func() bool { return set(db, refused) == nil }, time.Minute, 5*time.Millisecond)
			afterCrash := open(t, disk.CrashClone(vfs.CrashCloneCfg{}))
			for key := range refused + 1 {
				require.NoError(t, get(afterCrash, key))
			}
		})
	}
}

func TestAnotherFormatIsRefusedAndLeftAlone(t *testing.T) {
	disk := vfs.NewMem()
	db := open(t, disk)
	require.NoError(t, set(db, 1))
	require.NoError(t, db.Close())
	require.ErrorIs(t, get(db, 1), kv.ErrClosed)

	newer := configFor(disk)
	newer.Format = "2"
	_, err := kv.Open(newer)
	require.ErrorContains(t, err, "in format 1, but this version of Tollgate reads format 2")
	require.NoError(t, get(open(t, disk), 1))
}

func TestAnEarlierFormatOpensWholeAndIsThenRefusedByItsOwnVersion(t *testing.T) {
	disk := vfs.NewMem()
	db := open(t, disk)
	require.NoError(t, set(db, 1))
	require.NoError(t, db.Close())

	newer := configFor(disk)
	newer.Format, newer.Earlier = "2", []string{"1"}
	db, err := kv.Open(newer)
	require.NoError(t, err)
	require.NoError(t, get(db, 1))
	require.NoError(t, db.Close())
	_, err = kv.Open(configFor(disk))
	require.ErrorContains(t, err, "in format 2, but this version of Tollgate reads format 1")
}

// Pebble would start a new database there, and replay the old log without the old tables.
func TestADatabaseThatHasLostItsMarkerIsGivenUpWhole(t *testing.T) {
	disk := vfs.NewMem()
	db := open(t, disk)
	require.NoError(t, set(db, 1))
	require.NoError(t, db.Write((*pebble.DB).Flush))
	require.NoError(t, set(db, 2))
	require.NoError(t, db.Close())
	config, damaged := configFor(disk), false
	names, err := disk.List(config.Dir)
	require.NoError(t, err)
	for _, name := range names {
		if strings.HasPrefix(name, "marker.manifest.") {
			require.NoError(t, disk.Remove(disk.PathJoin(config.Dir, name)))
		}
	}

	config.Damaged = func() { damaged = true }
	db, err = kv.Open(config)
	require.NoError(t, err)
	defer db.Close()
	require.True(t, damaged)
	require.ErrorIs(t, get(db, 2), pebble.ErrNotFound)
	require.NoError(t, set(db, 3))
}

// A manifest that ends between two records looks sound, and the newest log still has the right count.
func TestAManifestThatIsCutAnywhereIsDamage(t *testing.T) {
	disk := vfs.NewCrashableMem()
	config := configFor(disk)
	db := open(t, disk)
	for key := range 3 {
		require.NoError(t, db.Write((*pebble.DB).Flush))
		require.NoError(t, set(db, key))
	}
	require.NoError(t, db.Close())
	found, err := pebble.Peek(config.Dir, disk)
	require.NoError(t, err)
	file, err := disk.Open(found.ManifestFilename)
	require.NoError(t, err)
	manifest, err := io.ReadAll(file)
	require.NoError(t, errors.Join(err, file.Close()))

	for length := range len(manifest) + 1 {
		cut, damaged := disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 2))}), false
		file, err := cut.Create(found.ManifestFilename, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write(slices.Clone(manifest[:length]))
		require.NoError(t, errors.Join(err, file.Close()))
		config.Options.FS, config.Damaged = cut, func() { damaged = true }
		for start := range 2 {
			damaged = false
			db, err := kv.Open(config)
			require.NoError(t, err)
			require.NoError(t, db.Close())
			require.Equal(t, start == 0 && length < len(manifest), damaged, "start %d with %d of %d bytes", start, length, len(manifest))
		}
	}
}

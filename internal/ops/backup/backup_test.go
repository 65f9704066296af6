package backup

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/pace"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload/store"
	"github.com/tollgate-relay/tollgate/internal/payload/store/storetest"
	"github.com/tollgate-relay/tollgate/internal/records/datadir"
)

func newJob(t *testing.T) (Job, *store.Store) {
	data := t.TempDir()
	disk, err := store.Open(filepath.Join(data, bidsDir), store.Options{})
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, disk.Close()) })
	return Job{
		DataDir: data, To: filepath.Join(t.TempDir(), "backup"), Pace: pace.New(1e9, nil),
		Snapshot: func() error { return Snapshot(data, disk.Snapshot, func(_, _ string) error { return nil }) },
	}, disk
}

func TestABackupCannotCommandItsRelay(t *testing.T) {
	job, disk := newJob(t)
	dir, _, err := datadir.Open(job.DataDir, disk.Marker(), t.TempDir(), nil)
	require.NoError(t, err)
	defer dir.Close()
	require.NoError(t, job.Run(t.Context()))
	run, err := datadir.ReadRun(job.To)
	require.NoError(t, err, "its checksum holds")
	require.NotEmpty(t, run)
	require.NotEqual(t, dir.Run(), run)
}

func TestABackupUnderLoadHasEveryBidThatWasStoredBeforeIt(t *testing.T) {
	job, disk := newJob(t)
	builder, blocks := storetest.NewBuilder(1), make([]storetest.Block, 600)
	for i := range blocks {
		blocks[i] = builder.Block(auction.Slot(i / 10))
	}
	var stored atomic.Int64
	var writing sync.WaitGroup
	defer writing.Wait()
	writing.Go(func() {
		for _, b := range blocks {
			assert.NoError(t, disk.Put(b.Bid, b.Payload, time.Now()))
			stored.Add(1)
			time.Sleep(3 * time.Millisecond)
		}
	})
	for owed, tries := 0, 0; owed < len(blocks) || job.Linked == 0; tries++ {
		require.Less(t, tries, 1000, "no pack was ever linked")
		time.Sleep(100 * time.Millisecond)
		owed = int(stored.Load())
		require.NoError(t, job.Run(t.Context()))
		restored, err := store.Open(filepath.Join(job.To, bidsDir), store.Options{})
		require.NoError(t, err)
		for _, b := range blocks[:owed] {
			_, _, err := restored.Get(b.Ref())
			require.NoError(t, err)
		}
		require.NoError(t, restored.Close())
		job.Since, job.To = job.To, filepath.Join(t.TempDir(), "backup")
	}
	assert.NoDirExists(t, filepath.Join(job.DataDir, snapshotDir))
}

func TestABackupThatFailsLeavesNothing(t *testing.T) {
	job, _ := newJob(t)
	ctx, interrupt := context.WithCancel(t.Context())
	second, snapshot := job, job.Snapshot
	job.Snapshot = func() error {
		defer interrupt()
		require.ErrorContains(t, second.Run(ctx), "another backup")
		err := snapshot()
		Tidy(job.DataDir)
		assert.DirExists(t, filepath.Join(job.DataDir, snapshotDir))
		return err
	}
	require.ErrorIs(t, job.Run(ctx), context.Canceled)
	left, err := os.ReadDir(filepath.Dir(job.To))
	assert.Empty(t, left, err)
	assert.NoDirExists(t, filepath.Join(job.DataDir, snapshotDir))

	require.NoError(t, errors.Join(second.Run(t.Context()), snapshot()))
	require.ErrorContains(t, second.Run(t.Context()), "exists")
	Tidy(job.DataDir)
	assert.NoDirExists(t, filepath.Join(job.DataDir, snapshotDir))
}

package backup

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/payload/store"
	"github.com/tollgate-relay/tollgate/internal/payload/store/storetest"
)

// jobWithSealedBid also returns the bid, which is of slot 5.
func jobWithSealedBid(t *testing.T) (Job, *store.Store, storetest.Block) {
	job, disk := newJob(t)
	builder := storetest.NewBuilder(1)
	first := builder.Block(5)
	for b := first; b.Ref().Slot < 20; b = builder.Block(b.Ref().Slot + 1) {
		require.NoError(t, disk.Put(b.Bid, b.Payload, time.Now()))
	}
	require.NoError(t, disk.DeleteBefore(1)) // which seals the oldest packs
	return job, disk, first
}

func damageSlot5(t *testing.T, dataDir string) {
	packs, err := filepath.Glob(filepath.Join(dataDir, "bids/packs/0/5-*"))
	require.Len(t, packs, 1, err)
	data, err := os.ReadFile(packs[0])
	require.NoError(t, err)
	data[10] ^= 4
	require.NoError(t, os.WriteFile(packs[0], data, 0o600))
}

func requireRestores(t *testing.T, dir string, b storetest.Block) {
	restored, err := store.Open(filepath.Join(dir, bidsDir), store.Options{})
	require.NoError(t, err)
	_, _, err = restored.Get(b.Ref())
	require.NoError(t, errors.Join(err, restored.Close()))
}

func TestAnEarlierBackupsDamageIsNotTakenOver(t *testing.T) {
	job, _, b := jobWithSealedBid(t)
	require.NoError(t, job.Run(t.Context()))
	damageSlot5(t, job.To)
	job.Since, job.To = job.To, job.To+"2"
	require.NoError(t, job.Run(t.Context()))
	require.Positive(t, job.Linked)
	requireRestores(t, job.To, b)
}

func TestABackupOfADamagedDiskFails(t *testing.T) {
	job, _, _ := jobWithSealedBid(t)
	damageSlot5(t, job.DataDir)
	require.ErrorContains(t, job.Run(t.Context()), "is damaged")
	require.NoDirExists(t, job.To)
}

func TestRetentionTakesNothingFromABackupThatHasBegun(t *testing.T) {
	job, disk, b := jobWithSealedBid(t)
	snapshot := job.Snapshot
	job.Snapshot = func() error { return errors.Join(snapshot(), disk.DeleteBefore(6)) }
	require.NoError(t, job.Run(t.Context()))

	// A killed backup's links neither stop a start nor stay.
	held := filepath.Join(job.To, "bids/backup.held")
	require.NoError(t, os.Mkdir(held, 0o700))
	requireRestores(t, job.To, b)
	Tidy(job.To)
	require.NoDirExists(t, held)
}

// A relay's backup from before its wipe is such a one.
func TestNothingIsTakenFromTheBackupOfAnotherDisk(t *testing.T) {
	other, _, _ := jobWithSealedBid(t)
	require.NoError(t, other.Run(t.Context()))
	job, _, b := jobWithSealedBid(t)
	job.Since = other.To
	require.NoError(t, job.Run(t.Context()))
	require.Zero(t, job.Linked)
	requireRestores(t, job.To, b)
}

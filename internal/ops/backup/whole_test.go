package backup

import (
	"crypto/sha256"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/kv"
)

func TestABackupHasTheFoldersThatAreNoDatabases(t *testing.T) {
	job, _ := newJob(t)
	folders := []string{"sales", "evidence", "slots"}
	for _, dir := range folders {
		require.NoError(t, os.Mkdir(filepath.Join(job.DataDir, dir), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(job.DataDir, dir, "1"), nil, 0o600))
	}
	require.NoError(t, job.Run(t.Context()))
	for _, dir := range folders {
		assert.FileExists(t, filepath.Join(job.To, dir, "1"))
	}
}

func TestADamagedTableFailsTheBackup(t *testing.T) {
	for _, kind := range []string{"*.sst", "*.log"} {
		t.Run(kind, func(t *testing.T) {
			job, disk := newJob(t)
			dir := filepath.Join(job.DataDir, "builders", "decisions")
			table, err := kv.Open(kv.Config{Dir: dir, Options: &pebble.Options{DisableAutomaticCompactions: true}, Logger: slog.New(slog.DiscardHandler)})
			require.NoError(t, err)
			defer table.Close()
			job.Snapshot = func() error { return Snapshot(job.DataDir, disk.Snapshot, table.Snapshot) }
			require.NoError(t, table.Write(func(db *pebble.DB) error {
				err := table.CommitTallied(func(rows *pebble.Batch) error {
					for i := range 500 {
						value := sha256.Sum256(fmt.Append(nil, i))
						require.NoError(t, rows.Set(fmt.Append(nil, i), value[:], nil))
					}
					return nil
				})
				if err == nil && kind == "*.sst" {
					err = db.Flush()
				}
				return err
			}))
			require.NoError(t, job.Run(t.Context()))

			files, err := filepath.Glob(filepath.Join(dir, kind))
			require.Len(t, files, 1, err)
			contents, err := os.ReadFile(files[0])
			require.NoError(t, err)
			contents[100] ^= 1
			require.NoError(t, os.WriteFile(files[0], contents, 0o600))
			job.To += "-2"
			require.ErrorContains(t, job.Run(t.Context()), dir+" is damaged")
			require.NoDirExists(t, job.To)
		})
	}
}

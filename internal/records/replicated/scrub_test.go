package replicated

import (
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/bubble"
	"github.com/tollgate-relay/tollgate/internal/records/replicated/replicatedtest"
)

func TestAScrubFindsDamageThatNothingElseReads(t *testing.T) {
	for damage := range 2 {
		bubble.Run(t, fmt.Sprint(damage, " bad bits"), func(t *testing.T) {
			dir := filepath.Join(t.TempDir(), "table")
			table := open(t, replicatedtest.New(t, replicatedtest.Members), 0, func(c *Config) {
				c.Dir, c.Options = dir, &pebble.Options{DisableAutomaticCompactions: true}
			})
			// These lie beside the records, as the ledger's received rows do.
			require.NoError(t, table.DB().Write(func(db *pebble.DB) error {
				rows := db.NewBatch()
				for i := range 10_000 {
					key := fmt.Append(nil, "zz", i)
					value := sha256.Sum256(key)
					require.NoError(t, rows.Set(key, value[:], nil))
				}
				require.NoError(t, rows.Commit(pebble.Sync))
				return db.Flush()
			}))
			files, err := filepath.Glob(filepath.Join(dir, "*.sst"))
			require.NotEmpty(t, files, err)
			contents, err := os.ReadFile(files[len(files)-1])
			require.NoError(t, err)
			contents[len(contents)*3/4] ^= byte(damage)
			require.NoError(t, os.WriteFile(files[len(files)-1], contents, 0o600))

			scrubber := &Scrubber{Group: table.config.Group, AwaitLull: func(context.Context) {}, Unchecked: true, Logger: slog.New(slog.DiscardHandler)}
			ctx, stop := context.WithCancel(t.Context())
			var running sync.WaitGroup
			defer running.Wait()
			defer stop()
			running.Go(func() { scrubber.Run(ctx) })
			synctest.Wait()
			require.Equal(t, 1, scrubber.Pending(), "in the first pass over a copy")
			time.Sleep(scrubRetry / 2)
			require.Equal(t, damage, scrubber.Pending())
			time.Sleep(scrubRetry)
			require.Zero(t, scrubber.Pending())
			aside, err := filepath.Glob(dir + ".corrupt-*")
			require.Len(t, aside, damage, err)
		})
	}
}

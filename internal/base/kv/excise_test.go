package kv_test

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/kv"
)

func TestAnExcisionEndsWhicheverOfItsWritesFails(t *testing.T) {
	for failAt := range int32(60) {
		var left atomic.Int32
		config := configFor(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && left.Add(-1) == 0 {
				return errorfs.ErrInjected
			}
			return nil
		})))
		config.Options.FormatMajorVersion = pebble.FormatValueSeparation
		db, err := kv.Open(config)
		require.NoError(t, err)
		require.NoError(t, errors.Join(set(db, 1), set(db, 2), set(db, 3), set(db, 4)))

		left.Store(failAt + 1)
		ended := make(chan error, 1)
		go func() {
			ended <- db.Write(func(db *pebble.DB) (err error) {
				for _, end := range []string{"2", "3", "4"} {
					keys := pebble.KeyRange{Start: []byte("0"), End: []byte(end)}
					err = errors.Join(err, db.Delete(keys.Start, pebble.Sync), db.Excise(t.Context(), keys))
				}
				return err
			})
		}()
		select {
		case err := <-ended:
			t.Logf("write %d failed: %v", failAt, err)
		case <-time.After(20 * time.Second):
			t.Fatalf("it hangs if write %d fails", failAt)
		}
		require.Eventually(t, func() bool { return set(db, 5) == nil && get(db, 4) == nil }, 20*time.Second, time.Millisecond)
		require.NoError(t, db.Close())
	}
}

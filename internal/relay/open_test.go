package relay

import (
	"fmt"
	"log/slog"
	"os"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
)

func TestAStartWaitsOutFaultsOfTheDiskAndNoOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &Relay{log: slog.New(slog.DiscardHandler)}
		faults := []error{syscall.ENOSPC, syscall.EIO, syscall.EROFS, syscall.EDQUOT, os.ErrPermission}
		err := r.awaitDisk(t.Context(), 0, func() (err error) {
			err, faults = fmt.Errorf("open a table: %w", faults[0]), faults[1:]
			return err
		})
		assert.ErrorIs(t, err, os.ErrPermission)
	})
}

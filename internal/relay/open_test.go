package relay

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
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

func TestAStartRemovesAKilledBackupsLinksBeforeItNeedsRoom(t *testing.T) {
	r := &Relay{log: slog.New(slog.DiscardHandler), setup: &config.Setup{Relay: &config.Relay{DataDir: t.TempDir()}}}
	r.network = ethtest.Network(eth.Electra, time.Unix(0, 0), 12*time.Second)
	held := filepath.Join(r.bidsDir(), "backup.held")
	require.NoError(t, os.MkdirAll(held, 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(r.bidsDir(), "format-99"), nil, 0o600))
	_, err := r.openStore(t.Context(), 0)
	require.Error(t, err)
	assert.NoDirExists(t, held)
}

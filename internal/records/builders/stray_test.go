package builders

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/bubble"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/trust"
)

func TestABackupsStrayDecisionsAreAdoptedButUndoNone(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var book trust.Book
		rival := auction.PublicKey{2}
		backup, restored := start(t).relays[0], start(t).relays[0]
		require.NoError(t, backup.table.Absorb(encode(book.Enact(trust.Decision{Builder: rival, Kind: trust.Block}))))
		require.NoError(t, restored.table.Absorb(encode(block(&book))))
		book.Merge(block(&book)...)
		require.NoError(t, backup.table.Absorb(encode(unblock(&book))))
		backup.stop()

		stray := filepath.Join(backup.dir, "decisions")
		for range 2 {
			require.NoError(t, restored.AdoptStray(stray))
		}
		require.True(t, restored.Standing(rival).Banned())
		require.True(t, restored.Standing(acme).Banned())
		_, err := os.Stat(stray)
		require.ErrorIs(t, err, os.ErrNotExist)
	})
}

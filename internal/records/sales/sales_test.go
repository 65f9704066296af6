package sales

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/message"
)

func TestTheLatestSalesAreKept(t *testing.T) {
	folder := Folder(filepath.Join(t.TempDir(), "sales"))
	require.Empty(t, folder.All())
	var all []message.Sale
	for slot := range auction.Slot(MaxKept + 2) {
		key := auction.Key{Slot: slot, Parent: auction.Hash{1}}
		all = append(all, message.Sale{Key: key, Root: auction.Hash{2}, BlockHash: auction.Hash{3}, Seal: auction.Hash{4}, Worth: auction.Span{Least: auction.Wei(5), Most: auction.Wei(6)}})
		require.NoError(t, folder.Keep(all[slot]))
	}
	require.NoError(t, os.WriteFile(filepath.Join(string(folder), "damaged"), []byte("{"), 0o600))
	require.Equal(t, all[2:], folder.All())
}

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

func TestARelayStartsOnACorruptTableAndRefillsIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := start(t)
		r := n.relays[0]
		// These fill several blocks of the table, so that the damage lies apart from its summaries.
		require.NoError(t, r.Decide(t.Context(), func(book *trust.Book) []trust.Entry {
			entries := block(book)
			for i := range byte(200) {
				entries = append(entries, book.Enact(trust.Decision{Builder: auction.PublicKey{2, i}, Kind: trust.Block})...)
			}
			return entries
		}))
		r.stop()
		n.start(t, 0, listing()) // which writes the table
		r.stop()
		tables, err := filepath.Glob(filepath.Join(r.dir, "decisions", "*.sst"))
		require.NoError(t, err)
		require.NotEmpty(t, tables)
		for _, table := range tables {
			data, err := os.ReadFile(table)
			require.NoError(t, err)
			data[len(data)/3] ^= 4
			require.NoError(t, os.WriteFile(table, data, 0o600))
		}
		n.start(t, 0, listing())
		n.awaitAll(t, auction.BuilderNotAllowed)
	})
}

package builders

import (
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/trust"
	"github.com/tollgate-relay/tollgate/internal/records/replicated/replicatedtest"
)

// A difference from the roster file would pass for an edit, and undo later decisions.
func TestADamagedCopyOfTheLastFileCountsAsMissing(t *testing.T) {
	n, dir, file := replicatedtest.New(t, replicatedtest.Members), t.TempDir(), listing()
	list, err := Open(Config{Dir: dir, Roster: n.Roster, Peers: n.Ports[0], Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	defer list.Close()
	path := filepath.Join(dir, importedFile)
	file.Block(acme, "ada")
	ofAnEarlierRelease, err := cbor.Marshal(file)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, ofAnEarlierRelease, 0o600))
	require.NoError(t, list.newImporter().saveCopy())
	require.Equal(t, file, list.newImporter().last)

	text, err := os.ReadFile(path)
	require.NoError(t, err)
	for bit := range 8 * len(text) {
		damaged := slices.Clone(text)
		damaged[bit/8] ^= 1 << (bit % 8)
		require.NoError(t, os.WriteFile(path, damaged, 0o600))
		require.Contains(t, []trust.File{file, {}}, list.newImporter().last, "bit %d", bit)
	}
}

func TestACopyWithNoDecisionsIsSound(t *testing.T) {
	for _, file := range []trust.File{{Roster: 1}, {Roster: 1, Decisions: []trust.Decision{}}} {
		text, err := cbor.Marshal(savedCopy{file, sumOf(file)})
		require.NoError(t, err)
		_, err = readCopy(text)
		require.NoError(t, err)
	}
}

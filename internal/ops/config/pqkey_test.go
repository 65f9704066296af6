package config

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/xmss"
	"github.com/tollgate-relay/tollgate/internal/ops/config/tomlfile"
)

// madeUpTree has subtrees whose roots are all one byte. Only signing would show that.
func madeUpTree(t *testing.T, key *PQKey, subtrees int, filler byte) *xmss.Tree {
	t.Helper()
	tree, err := xmss.NewTree(xmss.Seed(key.Seed), key.Height, bytes.Repeat([]byte{filler}, 20*subtrees))
	require.NoError(t, err)
	return tree
}

func newPQKey(t *testing.T) (key *PQKey, path string) {
	t.Helper()
	path = filepath.Join(t.TempDir(), "key.toml")
	key, err := CreatePQKey(path, xmss.MinHeight+1, 5, PublicKey{1})
	require.NoError(t, err)
	return key, path
}

func TestAPQKeysWorkIsKeptAndItsPublicKeyNeverChanges(t *testing.T) {
	key, path := newPQKey(t)
	require.NoError(t, key.Save(madeUpTree(t, key, 1, 1)))
	_, _, err := LoadFinishedPQKey(path)
	require.ErrorContains(t, err, "not finished")
	key, err = LoadPQKey(path)
	require.NoError(t, err)
	tree, err := key.Tree()
	require.NoError(t, err)
	require.Equal(t, madeUpTree(t, key, 1, 1).Roots(), tree.Roots())

	require.NoError(t, key.Save(madeUpTree(t, key, 2, 1)))
	key, _, err = LoadFinishedPQKey(path)
	require.NoError(t, err)
	require.NoError(t, os.Remove(key.TreePath()))
	_, _, err = LoadFinishedPQKey(path)
	require.ErrorContains(t, err, "key.tree is missing")
	require.ErrorContains(t, key.Save(madeUpTree(t, key, 2, 2)), "came out differently")
	require.NoError(t, key.Save(madeUpTree(t, key, 2, 1)))
}

// Each of these would make the proof's leaf sign a second message.
func TestAPQKeyCannotBeMovedToAnotherChainBuilderOrTree(t *testing.T) {
	key, path := newPQKey(t)
	require.NoError(t, key.Save(madeUpTree(t, key, 2, 1)))
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	for before, after := range map[string]string{
		"chain_id = 5": "chain_id = 1", "builder = '0x01": "builder = '0x02", "height = 14": "height = 13", key.Public.String(): xmss.PublicKey{}.String(),
	} {
		require.NoError(t, os.WriteFile(path, bytes.Replace(text, []byte(before), []byte(after), 1), 0o600))
		_, err := LoadPQKey(path)
		require.ErrorContains(t, err, "edited or damaged", before)
	}

	other, _ := newPQKey(t)
	require.NotEqual(t, key.Seed, other.Seed)
	require.NoError(t, other.Save(madeUpTree(t, other, 2, 1)))
	require.NoError(t, os.Rename(other.TreePath(), key.TreePath()))
	_, err = key.Tree()
	require.ErrorContains(t, err, "is another key's")
	require.NoError(t, os.WriteFile(key.TreePath(), nil, 0o600))
	_, err = key.Tree()
	require.ErrorContains(t, err, "is damaged")
}

func TestAFullDiskLeavesNoKeyFileInTheWay(t *testing.T) {
	path := filepath.Join(t.TempDir(), "key.toml")
	var usual syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_FSIZE, &usual))
	const room = 1 << 20 // the limit binds the test's own logs too
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: room, Max: usual.Max}))
	err := tomlfile.Create(path, map[string]string{"seed": strings.Repeat("0", room)}, 0o600)
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &usual))
	require.ErrorIs(t, err, syscall.EFBIG)
	require.NoFileExists(t, path)
}

func TestAPQKeyIsFinishedWhereItsLinkPoints(t *testing.T) {
	_, path := newPQKey(t)
	link := filepath.Join(t.TempDir(), "link.toml")
	require.NoError(t, os.Symlink(path, link))
	key, err := LoadPQKey(link)
	require.NoError(t, err)
	require.NoError(t, key.Save(madeUpTree(t, key, 2, 1)))
	target, err := LoadPQKey(path)
	require.NoError(t, err)
	require.Equal(t, key.Public, target.Public)
}

package config

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
)

func TestABadFileAmongTheBuilderKeysHidesNoOther(t *testing.T) {
	folder, sound, exposed := t.TempDir(), eth.GenerateKey(), eth.GenerateKey()
	require.NoError(t, CreateBuilderKey(filepath.Join(folder, "sound.toml"), sound))
	require.NoError(t, CreateBuilderKey(filepath.Join(folder, "exposed.toml"), exposed))
	require.NoError(t, os.Chmod(filepath.Join(folder, "exposed.toml"), 0o644))
	require.NoError(t, os.WriteFile(filepath.Join(folder, "half.toml"), []byte(`builder_secret = "0x12`), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(folder, "notes.txt"), nil, 0o600))
	_, err := CreatePQKey(filepath.Join(folder, "unfinished.toml"), 14, 1, PublicKey(sound.Public()))
	require.NoError(t, err)

	keys, err := LoadBuilderKeys(folder)
	require.Regexp(t, `(?s)exposed.toml is open.*half.toml.*unfinished.toml is not finished`, err.Error())
	require.NotContains(t, err.Error(), "notes")
	require.Equal(t, Holding(sound), keys)
	require.Len(t, Holding(exposed).With(keys).BLS, 2)

	_, err = LoadBuilderKeys(filepath.Join(folder, "absent"))
	require.NoError(t, err)
}

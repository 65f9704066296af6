package tomlfile

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"
)

type hexKey [2]byte

func (k *hexKey) UnmarshalText(text []byte) error {
	_, err := hex.Decode(k[:], text)
	return err
}

func TestAListOrTableIsNotTakenForText(t *testing.T) {
	type document struct {
		Key     *hexKey  `toml:"key"`
		Keys    []hexKey `toml:"keys"`
		Wait    Duration `toml:"wait"`
		Entries []struct {
			Key hexKey `toml:"key"`
		} `toml:"entries"`
	}
	for text, want := range map[string]string{
		"key = []":     "f:1: key: should be text in quotes",
		"Key = []":     "f:1: Key: should be text in quotes",
		"keys = [[5]]": "f:1: keys: should be text in quotes",
		"\nwait = {}":  "f:2: wait: should be text in quotes",
		"[[entries]]\nkey = 'abcd'\n[[entries]]\nkey = [5]": "f:4: entries.key: should be text in quotes",
	} {
		_, err := Parse("f", []byte(text), new(document))
		require.Error(t, err, text)
		require.Equal(t, want, err.Error())
	}
	_, err := Parse("f", []byte("key = 'abcd'\nkeys = []\nwait = '1s'"), new(document))
	require.NoError(t, err)
}

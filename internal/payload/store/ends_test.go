package store

import (
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func FuzzEndsAreReadBackOverAnyEarlierContent(f *testing.F) {
	f.Add([]byte("\xff\xff\xff\xff and more than one end takes"), uint64(7), uint32(4096))
	f.Fuzz(func(t *testing.T, earlier []byte, pack uint64, end uint32) {
		parseEnds(earlier)
		var e ends
		defer e.close()
		_, _, err := e.load(files{vfs.NewMem(), ""})
		require.NoError(t, err)
		_, err = e.file.WriteAt(earlier, 0)
		require.NoError(t, err)
		require.NoError(t, e.reset(map[uint64]uint32{pack: end | 1}))
		content, err := io.ReadAll(e.file)
		require.NoError(t, err)
		got, _ := parseEnds(content)
		require.Equal(t, map[uint64]uint32{pack: end | 1}, got)
	})
}

package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/payload"
)

func FuzzParseManifest(f *testing.F) {
	f.Add(appendManifest(nil, []extent{{0, 600}, {600, 0}, {1 << 20, 137_000}, {7, 1}}))
	f.Fuzz(func(t *testing.T, manifest []byte) {
		extents, ok := parseManifest(manifest)
		if !ok {
			return
		}
		total := 0
		for _, e := range extents {
			total += int(e.size)
		}
		require.LessOrEqual(t, total, payload.MaxBytes)
		again, ok := parseManifest(appendManifest(nil, extents))
		require.True(t, ok)
		require.Equal(t, extents, again)
	})
}

func FuzzParseEntry(f *testing.F) {
	f.Add((&entry{Place: place{Pack: 1, Start: 2, Manifest: 3, End: 4}}).value())
	f.Fuzz(func(t *testing.T, value []byte) {
		e, err := parseEntry(bidPrefix, value)
		if err != nil {
			require.ErrorIs(t, err, ErrCorrupt)
			return
		}
		require.LessOrEqual(t, e.Place.End-e.Place.Manifest, uint32(maxPlaceSize))
	})
}

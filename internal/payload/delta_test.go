package payload

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func piecesOf(texts ...string) (p Payload) {
	for _, text := range texts {
		p = append(p, NewPiece([]byte(text)))
	}
	return p
}

// The steps are the example in docs/dev/stream.md.
func example() Delta {
	return Delta{
		ListBytes: 16, Sources: piecesOf("abcdefgh", "ijklmnopq"), Rest: piecesOf("frame", "transaction"),
		Steps: piecesOf("\x03\x03" + "\x0c\x02X" + "\x07\x08\x01\x40\x00" + "\x13\x00YZ"),
	}
}

func TestADeltaHasTheRootAndFrameOfWhatItStandsFor(t *testing.T) {
	coded, plain := example().Payload(), piecesOf("frame", "abcXfgjklmnopqYZ", "transaction")
	expanded, err := coded.Expand()
	require.NoError(t, err)
	require.Equal(t, plain, expanded)
	require.Equal(t, plain.Root(), coded.Root())
	require.Equal(t, plain.Frame(), coded.Frame())

	wrong := example()
	wrong.Sources[1].Data = []byte("ijkLmnopq")
	require.NotEqual(t, plain.Root(), wrong.Payload().Root(), "though every name is as it was")

	var w StepWriter
	w.Add(nil, 0, 3)
	w.Add([]byte("X"), 5, 2)
	w.Add(nil, RunBytes+1, 8)
	w.Add([]byte("YZ"), 0, 0)
	require.Equal(t, example().Steps, w.Pieces())
}

func TestAMalformedDeltaIsRefused(t *testing.T) {
	repeated := func(d *Delta, runs int) {
		var w StepWriter
		for range runs {
			w.Add(nil, 0, RunBytes)
		}
		d.ListBytes, d.Steps, d.Sources = runs*RunBytes, w.Pieces(), Payload{NewPiece(make([]byte, RunBytes))}
	}
	largest := example()
	repeated(&largest, MaxDeltaList/RunBytes)
	_, err := largest.Payload().Expand()
	require.NoError(t, err)

	for name, spoil := range map[string]func(*Delta){
		"a short list":          func(d *Delta) { d.ListBytes++ },
		"a long list":           func(d *Delta) { d.ListBytes-- },
		"an empty list":         func(d *Delta) { d.ListBytes, d.Steps, d.Sources = 0, nil, nil },
		"a list over the limit": func(d *Delta) { repeated(d, MaxDeltaList/RunBytes+1) },
		"a missing source":      func(d *Delta) { d.Sources = d.Sources[:1] },
		"a short source":        func(d *Delta) { d.Sources[1].Data = []byte("ijk") },
		"too much in sources":   func(d *Delta) { d.Sources[1].Data = make([]byte, 8*d.ListBytes) },
		"too many sources":      func(d *Delta) { d.Sources = append(d.Sources, make(Payload, MaxSources)...) },
		"a place before all":    func(d *Delta) { d.Steps[0].Data[0] = 0 },
		"steps that are cut":    func(d *Delta) { d.Steps[0].Data = d.Steps[0].Data[:8] },
		"steps that do nothing": func(d *Delta) { d.Steps = append(d.Steps, NewPiece(bytes.Repeat([]byte{3, 0}, 100))) },
		"no frame":              func(d *Delta) { d.Rest = nil },
		"a delta of a delta":    func(d *Delta) { d.Rest = example().Payload() },
	} {
		d := example()
		spoil(&d)
		_, err := d.Payload().Expand()
		require.ErrorIs(t, err, ErrBadDelta, name)
		require.NotEqual(t, example().Payload().Root(), d.Payload().Root(), name)
	}
}

func FuzzExpand(f *testing.F) {
	seed := example().Payload()
	f.Add(seed[0].Data, seed[1].Data, seed[2].Data, seed[3].Data)
	f.Fuzz(func(t *testing.T, head, steps, first, second []byte) {
		p := piecesOf(string(head), string(steps), string(first), string(second), "frame", "transaction")
		expanded, err := p.Expand()
		if root := p.Root(); err == nil {
			require.Equal(t, expanded.Root(), root)
			require.Equal(t, expanded.Frame(), p.Frame())
			require.False(t, expanded.IsDelta())
		}
		if d, ok := p.Delta(); ok && err == nil {
			require.Equal(t, d.ListBytes+d.Rest.Size(), expanded.Size())
		}
	})
}

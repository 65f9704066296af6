package payload

import (
	"bytes"
	"encoding/hex"
	"math/rand/v2"
	"slices"
	"strings"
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

	require.Equal(t, "ffffff64656c7461"+"10000000"+"00000000"+"01000000"+"00000000"+"02000000", hex.EncodeToString(coded[0].Data), "disks have this form")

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

func withCuts(d *Delta, bytes int, cuts string) { d.CutBytes, d.Cuts = bytes, piecesOf(cuts) }

func TestCutsTakePiecesFromTheSources(t *testing.T) {
	d := example()
	d.Rest = append(d.Rest, NewPiece([]byte("blob")))
	withCuts(&d, 9, "\x04"+"\x06"+"\x00"+"\x09\x00\x40\x00")
	plain := piecesOf("frame", "abcXfgjklmnopqYZ", "ab", "cde", "transaction", "ijkl", "blob")
	expanded, err := d.Payload().Expand()
	require.NoError(t, err)
	require.Equal(t, plain, expanded)
	require.Equal(t, plain.Root(), d.Payload().Root())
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
	repeated(&largest, MaxMade/RunBytes)
	_, err := largest.Payload().Expand()
	require.NoError(t, err)

	for name, spoil := range map[string]func(*Delta){
		"a short list":          func(d *Delta) { d.ListBytes++ },
		"a long list":           func(d *Delta) { d.ListBytes-- },
		"an empty list":         func(d *Delta) { d.ListBytes, d.Steps, d.Sources = 0, nil, nil },
		"a list over the limit": func(d *Delta) { repeated(d, MaxMade/RunBytes+1) },
		"a missing source":      func(d *Delta) { d.Sources = d.Sources[:1] },
		"a short source":        func(d *Delta) { d.Sources[1].Data = []byte("ijk") },
		"too much in sources":   func(d *Delta) { d.Sources[1].Data = make([]byte, 8*d.ListBytes) },
		"too many sources":      func(d *Delta) { d.Sources = append(d.Sources, make(Payload, MaxSources)...) },
		"a place before all":    func(d *Delta) { d.Steps[0].Data[0] = 0 },
		"steps that are cut":    func(d *Delta) { d.Steps[0].Data = d.Steps[0].Data[:8] },
		"steps that do nothing": func(d *Delta) { d.Steps = append(d.Steps, NewPiece(bytes.Repeat([]byte{3, 0}, 100))) },
		"too much cut":          func(d *Delta) { withCuts(d, 1, "\x04") },
		"too little cut":        func(d *Delta) { withCuts(d, 3, "\x04") },
		"a cut past its source": func(d *Delta) { withCuts(d, 9, "\x12") },
		"a cut with no place":   func(d *Delta) { withCuts(d, 2, "\x05\x00") },
		"an empty cut":          func(d *Delta) { withCuts(d, 0, "\x01\x00\x00\x00") },
		"a cut past the rest":   func(d *Delta) { withCuts(d, 0, "\x00\x00") },
		"too many cuts":         func(d *Delta) { withCuts(d, MaxPieces, strings.Repeat("\x03\x00\x00\x00", MaxPieces)) },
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

func TestStepsOfEverySizeMakeTheirBytesAtEveryPlace(t *testing.T) {
	noise, source := rand.NewChaCha8([32]byte{}), make([]byte, 300)
	_, _ = noise.Read(source)
	dice, steps, list := rand.New(noise), StepWriter{}, []byte(nil)
	for len(list) < 40*RunBytes {
		own, length := make([]byte, dice.IntN(20)), dice.IntN(110)
		_, _ = noise.Read(own)
		place := dice.IntN(len(source) - length + 1)
		steps.Add(own, place, length)
		list = append(append(list, own...), source[place:][:length]...)
	}
	want := piecesOf("frame")
	for run := range slices.Chunk(list, RunBytes) {
		want = append(want, NewPiece(run))
	}
	p := Delta{ListBytes: len(list), Steps: steps.Pieces(), Sources: Payload{NewPiece(source)}, Rest: want[:1]}.Payload()
	expanded, err := p.Expand()
	require.NoError(t, err)
	require.True(t, slices.EqualFunc(want, expanded, func(a, b Piece) bool { return a.Name == b.Name }))
	require.Equal(t, want.Root(), p.Root())
}

func FuzzExpand(f *testing.F) {
	d := example()
	withCuts(&d, 6, "\x04\x00\x09\x00\x40\x00")
	seed := d.Payload()
	f.Add(seed[0].Data, seed[1].Data, seed[2].Data, seed[3].Data, seed[4].Data)
	f.Fuzz(func(t *testing.T, head, steps, cuts, first, second []byte) {
		p := piecesOf(string(head), string(steps), string(cuts), string(first), string(second), "frame", "transaction")
		expanded, err := p.Expand()
		if root := p.Root(); err == nil {
			require.Equal(t, expanded.Root(), root)
			require.Equal(t, expanded.Frame(), p.Frame())
			require.False(t, expanded.IsDelta())
		}
		if d, ok := p.Delta(); ok && err == nil {
			require.Equal(t, d.Made()+d.Rest.Size(), expanded.Size())
		}
	})
}

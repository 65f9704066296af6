package merge

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
)

func randomList(rng *rand.Rand) []byte {
	names := []uint64{0}
	for range rng.IntN(20) {
		names = append(names, rng.Uint64N(20))
	}
	return ethtest.AccessList(450*len(names), slices.Values(names))
}

func TestAListComesBackExactlyOrIsRefused(t *testing.T) {
	t.Parallel()
	rng := rand.New(rand.NewPCG(1, 1))
	for i := range 30_000 {
		base, list := randomList(rng), randomList(rng)
		if i%10 == 0 {
			base = nil
		}
		for range i % 3 {
			list[rng.IntN(len(list))] = byte(rng.Int())
		}
		delta, err := Encode(base, list)
		if err != nil && i%3 > 0 {
			continue
		}
		require.NoError(t, err)
		again, err := Decode(base, delta)
		require.NoError(t, err)
		require.Equal(t, list, again)
	}
}

func TestDamagedStepsAndWrongBasesDoNotPanic(t *testing.T) {
	t.Parallel()
	rng := rand.New(rand.NewPCG(2, 1))
	for range 20_000 {
		base := randomList(rng)
		delta, err := Encode(base, randomList(rng))
		require.NoError(t, err)
		_, _ = Decode(randomList(rng), delta)
		_, _ = Decode(base, delta[:rng.IntN(len(delta))])
		steps, n := binary.Uvarint(delta)
		streams, err := unpacker.DecodeAll(delta[n:], nil)
		require.NoError(t, err)
		streams[rng.Uint64N(steps)] = byte(rng.Int())
		_, _ = Decode(base, packer.EncodeAll(streams, delta[:n]))
	}
}

func TestNamesComeBackExactly(t *testing.T) {
	t.Parallel()
	rng := rand.New(rand.NewPCG(3, 1))
	draw := func() (names []Name) {
		for range rng.IntN(30) {
			names = append(names, Name{byte(rng.IntN(20))})
		}
		return names
	}
	for range 20_000 {
		base, names := draw(), draw()
		delta := EncodeNames(base, names)
		again, err := DecodeNames(base, delta)
		require.NoError(t, err)
		require.Equal(t, names, again)
		_, _ = DecodeNames(draw(), delta[:rng.IntN(len(delta)+1)])
	}
}

package delta_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/payload/delta"
	"github.com/tollgate-relay/tollgate/internal/payload/store/storetest"
)

// sender checks each payload that it codes.
type sender struct {
	delta.Coder
	sent map[auction.Hash]bool
}

func (s *sender) send(t testing.TB, slot auction.Slot, p payload.Payload) (coded payload.Payload, newBytes int) {
	t.Helper()
	coded = s.CodeAndBundle(slot, p, func(name auction.Hash) bool { return s.sent[name] })
	expanded, err := coded.Expand()
	require.NoError(t, err)
	require.Equal(t, p.Root(), expanded.Root())
	if s.sent == nil {
		s.sent = map[auction.Hash]bool{}
	}
	for _, piece := range coded {
		if !s.sent[piece.Name] {
			require.Equal(t, payload.NewPiece(piece.Data).Name, piece.Name)
			s.sent[piece.Name], newBytes = true, newBytes+len(piece.Data)
		}
	}
	return coded, newBytes
}

func withList(list []byte) payload.Payload {
	p := payload.Payload{payload.NewPiece([]byte("frame"))}
	for run := range slices.Chunk(list, payload.RunBytes) {
		p = append(p, payload.NewPiece(run))
	}
	return append(p, payload.NewPiece([]byte("transaction")))
}

// listFrom returns a payload with the list of some transactions that are numbered in a row.
func listFrom(first, count int) payload.Payload {
	var names []uint64
	for name := range count {
		names = append(names, uint64(first+name))
	}
	return withList(ethtest.AccessListOf(450*count, names, false))
}

func withContents(contents []byte) payload.Payload {
	size := len(contents)
	return withList(append([]byte{0xfa, byte(size >> 16), byte(size >> 8), byte(size)}, contents...))
}

func TestListsFromOnePoolShrinkThoughNoTwoAreAlike(t *testing.T) {
	pool, s := storetest.Pool{List: ethtest.AccessListOf, Builder: storetest.NewBuilder(1), Transactions: 400}, sender{}
	for i := range 20 {
		p := pool.Plain(7).Payload
		if _, sent := s.send(t, 7, p); i >= 10 {
			require.Less(t, sent, p.Size()/3)
		}
	}
}

func TestAListThatIsMostlyNewGoesAsItIs(t *testing.T) {
	var s sender
	for _, c := range []struct {
		slot  auction.Slot
		first int
		coded bool
	}{{7, 0, false}, {7, 1000, false}, {7, 10, true}, {7, 1010, true}, {7, 2000, false}, {8, 2000, false}, {8, 2001, true}} {
		coded, _ := s.send(t, c.slot, listFrom(c.first, 200))
		require.Equal(t, c.coded, coded.IsDelta(), c)
	}
}

func TestACoderForgetsOldSourcesAndGoesOnGaining(t *testing.T) {
	var s sender
	sent, whole := 0, 0
	for i := range payload.MaxSources + 100 {
		p := listFrom(5*i, 60)
		_, bytes := s.send(t, 7, p)
		sent, whole = sent+bytes, whole+p.Size()
		require.Less(t, s.Bytes(), 16*p.Size())
	}
	require.Less(t, sent, whole*2/5)
}

func TestListsMayGrowAndShrink(t *testing.T) {
	var s sender
	for _, count := range []int{50, 100, 300, 900, 2700, 2700, 60, 60, 10_000, 10_000} {
		p := listFrom(0, count)
		if coded, _ := s.send(t, 7, p); p.Size() > payload.MaxMade {
			require.False(t, coded.IsDelta())
		}
	}
}

func TestACoderKeepsNoHoldOnAPayload(t *testing.T) {
	var s sender
	first := listFrom(0, 200)
	s.send(t, 7, first)
	for _, piece := range first {
		clear(piece.Data)
	}
	coded, _ := s.send(t, 7, listFrom(1, 200))
	require.True(t, coded.IsDelta())
}

func TestLongCodeAndDamagedListsComeBackExactly(t *testing.T) {
	random, s := rand.New(rand.NewPCG(1, 1)), sender{}
	code := append([]byte{0xb9, 0xc0, 0}, storetest.NewBuilder(1).Pieces(1, 0xc000)[0].Data...)
	contents := slices.Concat(ethtest.AccessListOf(30_000, []uint64{1, 2, 3, 4, 5}, true), code)
	for range 300 {
		damaged := slices.Clone(contents)
		for range random.IntN(20) {
			at := random.IntN(len(damaged) - 3)
			damaged = slices.Replace(damaged, at, at+random.IntN(3), byte(random.Int()))
		}
		s.send(t, 7, withContents(damaged))
	}
}

func TestAListThatIsCodedInPartsComesBackExactlyWhereverItIsDamaged(t *testing.T) {
	random, s, coded := rand.New(rand.NewPCG(1, 1)), sender{}, 0
	code := append([]byte{0xb9, 0xc0, 0}, storetest.NewBuilder(1).Pieces(1, 0xc000)[0].Data...)
	contents := ethtest.AccessListOf(300_000, []uint64{1, 2, 3, 4, 5}, true)[4:]
	for range 100 {
		damaged := slices.Insert(slices.Clone(contents), payload.RunBytes+random.IntN(200_000), code[:random.IntN(2)*len(code)]...)
		for range random.IntN(4) {
			damaged[random.IntN(len(damaged))] = byte(random.Int())
		}
		if p, _ := s.send(t, 7, withContents(damaged)); p.IsDelta() {
			coded++
		}
	}
	require.Greater(t, coded, 80)
}

func FuzzCode(f *testing.F) {
	small := ethtest.AccessListOf(900, []uint64{1, 2}, true)
	f.Add(small, ethtest.AccessListOf(900, []uint64{3, 1}, true))
	start := bytes.Repeat(small, 1<<16/len(small)+1)
	f.Fuzz(func(t *testing.T, first, second []byte) {
		var s sender
		for _, end := range [][]byte{first, second, bytes.Repeat(slices.Concat(second, first), 20)} {
			s.send(t, 7, withContents(slices.Concat(start, end)))
		}
	})
}

func BenchmarkPool(b *testing.B) {
	pool := storetest.Pool{List: ethtest.AccessListOf, Builder: storetest.NewBuilder(1), Transactions: 1000}
	var coder delta.Coder
	var plain, coded []payload.Payload
	for i := range 30 {
		plain = append(plain, pool.Plain(7).Payload)
		coded = append(coded, coder.Code(7, plain[i]))
	}
	b.Run("code", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			coder.Code(7, plain[i%len(plain)])
		}
		d, _ := coded[len(coded)-1].Delta()
		b.ReportMetric(100*float64(d.Steps.Size())/float64(d.ListBytes), "%steps")
	})
	b.Run("root", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			coded[10+i%20].Root()
		}
	})
}

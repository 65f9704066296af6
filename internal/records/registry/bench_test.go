package registry

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
)

const million = 1_000_000

func signMany(first, count int) []eth.Registration {
	list := make([]eth.Registration, count)
	var signing sync.WaitGroup
	for i := range list {
		signing.Go(func() { list[i] = registration(first+i, 1, 'a') })
	}
	signing.Wait()
	return list
}

// BenchmarkTenThousand registers at a relay that holds a million already. Its
// five peers run in the same process.
func BenchmarkTenThousand(b *testing.B) {
	c := newCluster(b)
	r := c.relays[0]
	fill(b, r, million)
	var list []eth.Registration
	signed := 0
	register := func(b *testing.B) { require.NoError(b, r.Register(b.Context(), list)) }

	b.Run("new", func(b *testing.B) {
		for b.Loop() {
			b.StopTimer()
			list = signMany(signed, 10_000)
			signed += len(list)
			b.StartTimer()
			register(b)
		}
	})
	b.Run("unchanged", func(b *testing.B) {
		for b.Loop() {
			register(b)
		}
	})
	b.Run("unchanged after a restart", func(b *testing.B) {
		for b.Loop() {
			clear(r.durable.rows)
			register(b)
		}
	})
	b.Run("read from disk", func(b *testing.B) {
		for b.Loop() {
			for i := range list {
				r.Get(list[i].Validator)
			}
		}
	})
}

func BenchmarkVerifyOneThousand(b *testing.B) {
	list := signMany(0, 1000)
	b.Run("one by one", func(b *testing.B) {
		for b.Loop() {
			for _, r := range list {
				require.NoError(b, r.Verify(network))
			}
		}
	})
	b.Run("batched", func(b *testing.B) {
		for b.Loop() {
			eth.VerifyRegistrations(network, list)
		}
	})
}

func BenchmarkMillion(b *testing.B) {
	c := newCluster(b)
	fill(b, c.relays[0], million)
	b.Run("refill", func(b *testing.B) {
		for b.Loop() {
			wiped := open(b, follower, c.ports[follower], b.TempDir())
			require.NoError(b, wiped.reconcile(b.Context(), 0))
			require.Equal(b, million, wiped.Count())
			require.NoError(b, wiped.Close())
		}
	})
	require.NoError(b, c.relays[0].Close())
	b.Run("open", func(b *testing.B) {
		for b.Loop() {
			require.NoError(b, newTable(b, c.relays[0].config.Dir).close())
		}
	})
}

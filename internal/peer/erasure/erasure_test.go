package erasure

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func randomBlock(shards, size int) Block {
	b := Block{Data: make([]byte, shards*size), ShardSize: size}
	_, _ = rand.NewChaCha8([32]byte{}).Read(b.Data)
	return b
}

// damage returns a copy of a block with random parity rows in place of random shards.
func damage(whole Block, lost int, random *rand.Rand) (Block, []StandIn) {
	damaged := Block{Data: bytes.Clone(whole.Data), ShardSize: whole.ShardSize}
	rows := random.Perm(MaxShards)
	var standIns []StandIn
	for i, shard := range random.Perm(whole.Shards())[:lost] {
		whole.Parity(rows[i], damaged.Shard(shard))
		standIns = append(standIns, StandIn{shard, rows[i]})
	}
	return damaged, standIns
}

func TestAnyRowsRecoverAnyShards(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, shards := range []int{1, 2, 3, 17, 100, MaxShards} {
		whole := randomBlock(shards, 192)
		for _, lost := range []int{1, 1 + random.IntN(shards), shards} {
			damaged, standIns := damage(whole, lost, random)
			damaged.Recover(standIns)
			require.Equal(t, whole, damaged, "%d of %d lost", lost, shards)
		}
	}
}

// failureChance is the chance of losing more than parity shards, worked out shard by shard.
func failureChance(shards, parity int, loss float64) float64 {
	lost := make([]float64, parity+2) // the last element stands for too many
	lost[0] = 1
	for range shards + parity {
		for n := parity; n >= 0; n-- {
			lost[n+1] += lost[n] * loss
			lost[n] *= 1 - loss
		}
	}
	return lost[parity+1]
}

func TestParityForIsTheLeastThatMeetsTheRisk(t *testing.T) {
	const risk = 0.001
	for _, shards := range []int{2, 90, MaxShards} {
		for _, loss := range []float64{0.005, 0.03, 0.3} {
			parity := ParityFor(shards, loss, risk)
			require.Less(t, failureChance(shards, parity, loss), risk)
			require.Greater(t, failureChance(shards, parity-1, loss), risk)
		}
		require.Zero(t, ParityFor(shards, 0, risk))
	}
}

func BenchmarkParity(b *testing.B) {
	block, out := randomBlock(MaxShards, 1408), make([]byte, 1408)
	b.SetBytes(int64(len(block.Data)))
	for b.Loop() {
		for row := range 14 {
			block.Parity(row, out)
		}
	}
}

func BenchmarkRecover(b *testing.B) {
	block, standIns := damage(randomBlock(MaxShards, 1408), 4, rand.New(rand.NewPCG(1, 2)))
	b.SetBytes(int64(len(block.Data)))
	for b.Loop() {
		block.Recover(standIns)
	}
}

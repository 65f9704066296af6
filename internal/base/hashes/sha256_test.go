package hashes

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func messagesOf(count int, size func(i int) int) [][]byte {
	noise, messages := rand.NewChaCha8([32]byte{byte(count)}), make([][]byte, count)
	for i := range messages {
		messages[i] = make([]byte, size(i))
		_, _ = noise.Read(messages[i])
	}
	return messages
}

// agrees tries every length around a few blocks, every number of busy lanes, and long messages among short ones.
func agrees(t *testing.T, all func(int, Job), one func([]byte) [32]byte) {
	t.Helper()
	dice := rand.New(rand.NewPCG(1, 2))
	batches := [][][]byte{messagesOf(600, func(i int) int { return i })}
	for count := range 40 {
		batches = append(batches,
			messagesOf(count, func(int) int { return 16 << 10 }),
			messagesOf(count, func(int) int { return dice.IntN(300) }),
			messagesOf(count, func(int) int { return dice.IntN(1 << dice.IntN(19)) }))
	}
	batches = append(batches, messagesOf(17, func(i int) int { return 200_000 + i }))
	for _, messages := range batches {
		for _, skipped := range []int{-1, 0, 1} {
			sums, want := make([][32]byte, len(messages)), make([][32]byte, len(messages))
			all(len(messages), func(i int) ([]byte, *[32]byte) {
				if i%3 == skipped {
					return nil, nil
				}
				want[i] = one(messages[i])
				return messages[i], &sums[i]
			})
			require.Equal(t, want, sums)
		}
	}
}

func TestSHA256AgreesWithTheStandardLibrary(t *testing.T) {
	onEachProcessor(t, func(t *testing.T) { agrees(t, SHA256, sha256.Sum256) })
}

func benchmark(b *testing.B, all func(int, Job), one func([]byte) [32]byte) {
	for _, shape := range []struct{ count, least, most int }{{1000, 110, 900}, {128, 110, 900}, {4, 16 << 10, 16 << 10}, {8, 16 << 10, 16 << 10}, {28, 16 << 10, 16 << 10}, {1, 137_264, 137_264}} {
		messages := messagesOf(shape.count, func(int) int { return shape.least + rand.IntN(shape.most-shape.least+1) })
		sums, bytes := make([][32]byte, shape.count), int64(shape.count*(shape.least+shape.most)/2)
		b.Run(fmt.Sprintf("%d of %d/alone", shape.count, shape.most), func(b *testing.B) {
			for b.SetBytes(bytes); b.Loop(); {
				for i, message := range messages {
					sums[i] = one(message)
				}
			}
		})
		b.Run(fmt.Sprintf("%d of %d/together", shape.count, shape.most), func(b *testing.B) {
			for b.SetBytes(bytes); b.Loop(); {
				all(len(messages), func(i int) ([]byte, *[32]byte) { return messages[i], &sums[i] })
			}
		})
	}
}

func BenchmarkSHA256(b *testing.B) { benchmark(b, SHA256, sha256.Sum256) }

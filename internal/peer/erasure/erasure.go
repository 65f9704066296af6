// Package erasure is a systematic Cauchy Reed-Solomon code on the reedsolomon library's SIMD kernels.
//
// The library's own coder is built for a fixed shape and inverts a whole block's matrix for each
// new pattern of loss. Here every message has its own shape and pattern, so there is nothing to
// build, any parity row can be made on demand, and only the lost shards are solved for.
package erasure

import (
	"math"

	"github.com/klauspost/reedsolomon"
)

// MaxShards is the most data shards in a block, and also the number of parity rows.
const MaxShards = 128

var field reedsolomon.LowLevel

func coefficient(row, column int) byte { return reedsolomon.Inv(byte(MaxShards+row) ^ byte(column)) }

// Block is up to MaxShards data shards of one size, laid end to end.
type Block struct {
	Data      []byte
	ShardSize int
}

// Shards returns the number of data shards.
func (b Block) Shards() int { return len(b.Data) / b.ShardSize }

// Shard returns the i-th data shard.
func (b Block) Shard(i int) []byte { return b.Data[i*b.ShardSize:][:b.ShardSize] }

// Parity writes one parity row to out.
func (b Block) Parity(row int, out []byte) {
	clear(out)
	for column := range b.Shards() {
		field.GalMulSliceXor(coefficient(row, column), b.Shard(column), out)
	}
}

// StandIn says that a parity row lies where a lost data shard belongs.
type StandIn struct{ Shard, Row int }

// Recover turns each stand-in into the shard that it stands in for. Shards and rows must be distinct.
func (b Block) Recover(standIns []StandIn) {
	var lost [MaxShards]bool
	for _, s := range standIns {
		lost[s.Shard] = true
	}
	for column := range b.Shards() {
		if lost[column] {
			continue
		}
		for _, s := range standIns {
			field.GalMulSliceXor(coefficient(s.Row, column), b.Shard(column), b.Shard(s.Shard))
		}
	}
	b.solve(standIns)
}

// solve is Gauss-Jordan elimination on stand-ins that depend on lost shards alone.
// No pivot is ever zero, since every square part of a Cauchy matrix is invertible.
func (b Block) solve(standIns []StandIn) {
	n := len(standIns)
	matrix := Block{Data: make([]byte, n*n), ShardSize: n}
	for i, equation := range standIns {
		for j, unknown := range standIns {
			matrix.Shard(i)[j] = coefficient(equation.Row, unknown.Shard)
		}
	}
	for i, pivot := range standIns {
		row, shard := matrix.Shard(i), b.Shard(pivot.Shard)
		scale := reedsolomon.Inv(row[i])
		field.GalMulSlice(scale, row, row)
		field.GalMulSlice(scale, shard, shard)
		for j, other := range standIns {
			if factor := matrix.Shard(j)[i]; j != i {
				field.GalMulSliceXor(factor, row, matrix.Shard(j))
				field.GalMulSliceXor(factor, shard, b.Shard(other.Shard))
			}
		}
	}
}

// ParityFor returns the fewest parity shards with which a block, losing each shard at random with
// probability loss, is beyond recovery with a probability of at most risk.
func ParityFor(shards int, loss, risk float64) int {
	// The chance that exactly `parity` shards are lost before the last needed one arrives.
	exactly := math.Pow(1-loss, float64(shards))
	enough, parity := exactly, 0
	for 1-enough > risk && parity < MaxShards {
		exactly *= loss * float64(shards+parity) / float64(parity+1)
		enough += exactly
		parity++
	}
	return parity
}

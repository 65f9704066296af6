package eth

import (
	"encoding/binary"

	"github.com/cloudflare/circl/simd/keccakf1600"

	"github.com/tollgate-relay/tollgate/internal/base/hashes"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

const (
	mostKeccakLanes = 8
	keccakWords     = 25
	keccakRate      = 136 // bytes absorbed by each permutation of Keccak-256
)

// keccakAll returns each message's Keccak-256. It hashes four or eight at a time with vector instructions.
func keccakAll(messages [][]byte) []auction.Hash {
	if permute := hashes.WideKeccak(); permute != nil {
		return keccakIn(make([]uint64, mostKeccakLanes*keccakWords), permute, messages)
	}
	return keccakInFour(messages)
}

func keccakInFour(messages [][]byte) []auction.Hash {
	state := new(keccakf1600.StateX4)
	return keccakIn(state.Initialize(false), func([]uint64) { state.Permute() }, messages)
}

// keccakIn takes states whose words are interleaved, and gives a lane the next message as soon as it has finished one.
func keccakIn(words []uint64, permute func(words []uint64), messages [][]byte) []auction.Hash {
	sums, width := make([]auction.Hash, len(messages)), len(words)/keccakWords
	var lanes [mostKeccakLanes]struct {
		rest   []byte
		sum    *auction.Hash // nil while the lane is free
		padded bool
	}
	for started, finished := 0, 0; finished < len(messages); {
		for i := range width {
			lane := &lanes[i]
			if lane.sum == nil && started < len(messages) {
				lane.rest, lane.sum = messages[started], &sums[started]
				started++
				for at := i; at < len(words); at += width {
					words[at] = 0
				}
			}
			if lane.sum != nil {
				lane.rest, lane.padded = absorb(words[i:], width, lane.rest)
			}
		}
		permute(words)
		for i := range width {
			if lane := &lanes[i]; lane.sum != nil && lane.padded {
				for word := range len(lane.sum) / 8 {
					binary.LittleEndian.PutUint64(lane.sum[8*word:], words[width*word+i])
				}
				lane.sum = nil
				finished++
			}
		}
	}
	return sums
}

// absorb mixes a message's next block into a lane. A short block is the last, and is padded.
func absorb(lane []uint64, width int, message []byte) (rest []byte, padded bool) {
	if len(message) < keccakRate {
		last := lastKeccakBlock(message)
		mixIn(lane, width, &last)
		return nil, true
	}
	mixIn(lane, width, (*[keccakRate]byte)(message))
	return message[keccakRate:], false
}

func lastKeccakBlock(end []byte) (block [keccakRate]byte) {
	block[copy(block[:], end)] = 0x01
	block[keccakRate-1] |= 0x80
	return block
}

func mixIn(lane []uint64, width int, block *[keccakRate]byte) {
	for at := range keccakRate / 8 {
		lane[width*at] ^= binary.LittleEndian.Uint64(block[8*at:])
	}
}

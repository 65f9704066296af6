package eth

import (
	"encoding/binary"

	"github.com/cloudflare/circl/simd/keccakf1600"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

const (
	keccakLanes = 4
	keccakWords = 25
	keccakRate  = 136 // bytes absorbed by each permutation of Keccak-256
)

// keccakAll returns each message's Keccak-256. It hashes four at a time with vector
// instructions, and gives a lane the next message as soon as it has finished one.
func keccakAll(messages [][]byte) []auction.Hash {
	hashes := make([]auction.Hash, len(messages))
	state := new(keccakf1600.StateX4)
	words := state.Initialize(false) // word i of a lane is at keccakLanes*i + lane
	var lanes [keccakLanes]struct {
		rest   []byte
		hash   *auction.Hash // nil while the lane is free
		padded bool
	}
	for started, finished := 0, 0; finished < len(messages); {
		for i := range lanes {
			lane := &lanes[i]
			if lane.hash == nil && started < len(messages) {
				lane.rest, lane.hash = messages[started], &hashes[started]
				started++
				for word := range keccakWords {
					words[keccakLanes*word+i] = 0
				}
			}
			if lane.hash != nil {
				lane.rest, lane.padded = absorb(words[i:], lane.rest)
			}
		}
		state.Permute()
		for i := range lanes {
			if lane := &lanes[i]; lane.hash != nil && lane.padded {
				for word := range len(lane.hash) / 8 {
					binary.LittleEndian.PutUint64(lane.hash[8*word:], words[keccakLanes*word+i])
				}
				lane.hash = nil
				finished++
			}
		}
	}
	return hashes
}

// absorb mixes a message's next block into a lane. A short block is the last, and is padded.
func absorb(lane []uint64, message []byte) (rest []byte, padded bool) {
	var block [keccakRate]byte
	size := copy(block[:], message)
	if padded = size < keccakRate; padded {
		block[size] = 0x01
		block[keccakRate-1] |= 0x80
	}
	for word := range keccakRate / 8 {
		lane[keccakLanes*word] ^= binary.LittleEndian.Uint64(block[8*word:])
	}
	return message[size:], padded
}

package xmss

import (
	"encoding/binary"

	"github.com/cloudflare/circl/simd/keccakf1600"
)

const (
	chains     = 80
	chainSteps = 3
	// lanes is how many leaves are hashed at once.
	lanes = 4
	// Keccak-256 and SHAKE256 differ only in their padding.
	rate          = 136
	keccak, shake = 0x01, 0x1f
)

// leaves returns a row of one-time public keys. This is nearly all the work of making a key.
func (t *Tree) leaves(first, count uint32) []byte {
	var (
		hasher  sponge
		in, out [lanes][]byte
		ends    [lanes][chains * nodeSize]byte
		row     = make([]byte, count*nodeSize)
		leafAt  = func(at uint32, lane int) uint32 { return first + at + uint32(lane) } //nolint:gosec // a lane is below 4
	)
	for at := uint32(0); at < count; at += lanes {
		for lane := range lanes {
			in[lane], out[lane] = append(t.prefix(in[lane][:0], secretAddress, leafAt(at, lane), 0, 0), t.seed[:]...), ends[lane][:]
		}
		hasher.sum(shake, &in, &out)
		for chain := range uint32(chains) {
			for step := range uint32(chainSteps) {
				for lane := range lanes {
					out[lane] = ends[lane][chain*nodeSize:][:nodeSize]
					in[lane] = append(t.prefix(in[lane][:0], chainAddress, leafAt(at, lane), chain, step), out[lane]...)
				}
				hasher.sum(keccak, &in, &out)
			}
		}
		for lane := range lanes {
			in[lane] = append(t.prefix(in[lane][:0], leafAddress, leafAt(at, lane), 0, 0), ends[lane][:]...)
			out[lane] = row[(int(at)+lane)*nodeSize:][:nodeSize]
		}
		hasher.sum(keccak, &in, &out)
	}
	return row
}

// sponge hashes four inputs of one length, with vector instructions where the processor has them.
type sponge struct{ state keccakf1600.StateX4 }

// sum fills out, whose length is a multiple of 4. It pads the inputs in place.
func (s *sponge) sum(padding byte, in, out *[lanes][]byte) {
	words := s.state.Initialize(false)
	clear(words)
	for lane := range lanes {
		in[lane] = append(in[lane], padding, 0, 0, 0, 0, 0, 0, 0)[:len(in[lane])/8*8+8]
	}
	for from, size := 0, len(in[0]); from < size; from += rate {
		for lane, input := range in {
			for word, block := lane, input[from:min(from+rate, size)]; len(block) >= 8; word, block = word+lanes, block[8:] {
				words[word] ^= binary.LittleEndian.Uint64(block)
			}
			if from+rate >= size {
				words[(rate/8-1)*lanes+lane] ^= 1 << 63
			}
		}
		s.state.Permute()
	}
	for from, size := 0, len(out[0]); from < size; from += rate {
		if from > 0 {
			s.state.Permute()
		}
		for lane, output := range out {
			word, block := lane, output[from:min(from+rate, size)]
			for ; len(block) >= 8; word, block = word+lanes, block[8:] {
				binary.LittleEndian.PutUint64(block, words[word])
			}
			if len(block) > 0 {
				binary.LittleEndian.PutUint32(block, uint32(words[word])) //nolint:gosec // the word's first half
			}
		}
	}
}

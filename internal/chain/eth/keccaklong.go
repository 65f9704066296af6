package eth

import (
	"encoding/binary"
	"io"

	"github.com/ethereum/go-ethereum/crypto"

	"github.com/tollgate-relay/tollgate/internal/base/hashes"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// longHasher takes the Keccak-256 of an access list, which no second core can help with.
type longHasher interface {
	io.Writer
	Sum(to []byte) []byte
}

func newLongHasher() longHasher {
	if absorb := hashes.LongKeccak(); absorb != nil {
		return &sponge{absorb: absorb}
	}
	return crypto.NewKeccakState()
}

func keccakOf(parts [][]byte) auction.Hash {
	hasher := newLongHasher()
	for _, part := range parts {
		_, _ = hasher.Write(part) // never fails
	}
	return auction.Hash(hasher.Sum(nil))
}

type sponge struct {
	absorb func(state *[keccakWords]uint64, blocks []byte)
	state  [keccakWords]uint64
	block  [keccakRate]byte
	filled int
}

func (s *sponge) Write(data []byte) (int, error) {
	taken := copy(s.block[s.filled:], data)
	if s.filled += taken; s.filled == keccakRate {
		rest := data[taken:]
		whole := len(rest) - len(rest)%keccakRate
		s.absorb(&s.state, s.block[:])
		s.absorb(&s.state, rest[:whole])
		s.filled = copy(s.block[:], rest[whole:])
	}
	return len(data), nil
}

func (s *sponge) Sum(to []byte) []byte {
	state, last := s.state, lastKeccakBlock(s.block[:s.filled])
	s.absorb(&state, last[:])
	for _, word := range state[:hashSize/8] {
		to = binary.LittleEndian.AppendUint64(to, word)
	}
	return to
}

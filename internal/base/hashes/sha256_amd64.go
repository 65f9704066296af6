package hashes

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"sync"
)

const (
	shaLanes = 16
	// leastWide is how many lanes must be busy for sixteen at once to beat two at a time.
	leastWide = 10
	// longestCall bounds the time for which the scheduler cannot interrupt.
	longestCall = 64 << 10
)

// shaWide takes so many bytes, in whole blocks, from the start of each lane's input.
//
//go:noescape
func shaWide(state *[8][shaLanes]uint32, input *[shaLanes][]byte, bytes int)

// shaPair does the same for two. Their words are in pairOrder.
//
//go:noescape
func shaPair(state *[2][8]uint32, first, second *byte, bytes int)

var (
	pairOrder = [8]int{5, 4, 1, 0, 7, 6, 3, 2}
	shaStart  = [8]uint32{0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19}
)

// shaState has a message in each busy lane.
type shaState struct {
	words [8][shaLanes]uint32
	// input is what is left of a message's whole blocks, and then of its padded end.
	input, end [shaLanes][]byte
	ends       [shaLanes][2 * sha256.BlockSize]byte
	sums       [shaLanes]*[32]byte
	busy       uint16
}

var shaStates = sync.Pool{New: func() any { return new(shaState) }}

func sha256InLanes(count int, job Job) bool {
	if !hasSHA {
		return false
	}
	s, _ := shaStates.Get().(*shaState)
	for next := 0; ; {
		for ; next < count && s.busy != 1<<shaLanes-1; next++ {
			if message, sum := job(next); sum != nil {
				s.begin(bits.TrailingZeros16(^s.busy), message, sum)
			}
		}
		switch busy := bits.OnesCount16(s.busy); {
		case busy == 0:
			s.input, s.sums = [shaLanes][]byte{}, [shaLanes]*[32]byte{}
			shaStates.Put(s)
			return true
		case busy >= leastWide && hasAVX512:
			s.stepAll()
		default:
			s.stepPair()
		}
	}
}

func (s *shaState) begin(lane int, message []byte, sum *[32]byte) {
	whole := len(message) &^ (sha256.BlockSize - 1)
	s.ends[lane] = [2 * sha256.BlockSize]byte{}
	end := s.ends[lane][:]
	left := copy(end, message[whole:])
	if end[left] = 0x80; left < sha256.BlockSize-8 {
		end = end[:sha256.BlockSize]
	}
	binary.BigEndian.PutUint64(end[len(end)-8:], 8*uint64(len(message)))
	for i, word := range &shaStart {
		s.words[i][lane] = word
	}
	s.input[lane], s.end[lane], s.sums[lane], s.busy = message[:whole], end, sum, s.busy|1<<lane
	s.advance(lane, 0)
}

func (s *shaState) advance(lane, bytes int) {
	if s.input[lane] = s.input[lane][bytes:]; len(s.input[lane]) == 0 {
		s.turn(lane)
	}
}

// turn goes on to a message's end, or else frees its lane.
func (s *shaState) turn(lane int) {
	if s.input[lane], s.end[lane] = s.end[lane], nil; s.input[lane] == nil {
		for i := range s.words {
			binary.BigEndian.PutUint32(s.sums[lane][4*i:], s.words[i][lane])
		}
		s.busy &^= 1 << lane
	}
}

// stepAll has each free lane read what a busy one does.
func (s *shaState) stepAll() {
	for free := ^s.busy; free != 0; free &= free - 1 {
		s.input[bits.TrailingZeros16(free)] = s.input[bits.TrailingZeros16(s.busy)]
	}
	bytes := longestCall
	for lane := range s.input {
		bytes = min(bytes, len(s.input[lane]))
	}
	shaWide(&s.words, &s.input, bytes)
	for busy := s.busy; busy != 0; busy &= busy - 1 {
		s.advance(bits.TrailingZeros16(busy), bytes)
	}
}

// stepPair takes the first busy lane and the last, which may be the same.
func (s *shaState) stepPair() {
	first, last := bits.TrailingZeros16(s.busy), bits.Len16(s.busy)-1
	bytes := min(longestCall, len(s.input[first]), len(s.input[last]))
	var pair [2][8]uint32
	for i, word := range &pairOrder {
		pair[0][i], pair[1][i] = s.words[word][first], s.words[word][last]
	}
	shaPair(&pair, &s.input[first][0], &s.input[last][0], bytes)
	for i, word := range &pairOrder {
		s.words[word][first], s.words[word][last] = pair[0][i], pair[1][i]
	}
	if s.advance(first, bytes); last != first {
		s.advance(last, bytes)
	}
}

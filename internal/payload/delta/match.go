package delta

import (
	"encoding/binary"
	"iter"
	"math/bits"

	"github.com/tollgate-relay/tollgate/internal/payload"
)

const (
	// keyBytes is the size of an address in RLP. Any token as long is looked up.
	keyBytes = 21
	// maxToken cuts up a contract's code, so that each part fits a source.
	maxToken = payload.RunBytes / 4
	// leastCopy is the shortest copy that is smaller than its step.
	leastCopy = 3
	// prefixBytes is as much as the prefix of a key's own list takes.
	prefixBytes = 3
)

// An RLP item's first byte is one of these, plus its size or the width of that.
const shortString, longString, shortList, longList = 0x80, 0xb7, 0xc0, 0xf7

// tokenSize returns the length of the RLP string, or the prefix of a list, that b starts with. It may be more than b has.
func tokenSize(b []byte) int {
	if size := tokenSizes[b[0]]; size > 0 {
		return int(size)
	}
	return longSize(b, longString)
}

// tokenSizes has a token's size by its first byte, or 0 for a long string.
var tokenSizes = func() (sizes [256]byte) {
	for first := range sizes {
		switch {
		case first > longList:
			sizes[first] = byte(1 + first - longList)
		case first < shortString || first >= shortList:
			sizes[first] = 1
		case first <= longString:
			sizes[first] = byte(1 + first - shortString)
		}
	}
	return sizes
}()

func longSize(b []byte, kind int) (size int) {
	width := min(int(b[0])-kind, 3, len(b)-1)
	for _, digit := range b[1:][:width] {
		size = size<<8 | int(digit)
	}
	return 1 + width + size
}

// tokensOf yields where each token starts and ends. They cover any bytes, whether or not those are RLP.
func tokensOf(list []byte) iter.Seq2[int, int] {
	return func(yield func(int, int) bool) {
		for at, end := 0, 0; at < len(list); {
			if at == end {
				end = min(at+tokenSize(list[at:]), len(list))
			}
			next := min(end, at+maxToken)
			if !yield(at, next) {
				return
			}
			at = next
		}
	}
}

func keysOf(list []byte) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		for at, end := range tokensOf(list) {
			if end-at >= keyBytes && !yield(at, list[at:end]) {
				return
			}
		}
	}
}

// matcher walks a part of a list and a source side by side, token by token. An index or a value that differs goes in the steps. A key
// that differs is looked up, and the walk goes on from where it is found. A new key goes in a new source, with all up to the next known one.
// It only reads the memory, so several may run at once.
type matcher struct {
	*memory
	list []byte
	// done is how much of the list the steps make.
	done  int
	steps []step
	// The next token is expected at an offset in a source.
	source, offset int
	// While adding, the list from done on is for a new source. newKeys are those in such bytes.
	adding  bool
	newKeys []span
	// Matchers lie side by side, and must share no line of the cache.
	_ [128]byte
}

type span struct{ from, to int32 }

// step has a span of the list come from a place, which is nowhere if that is to be in a new source. The bytes since the last step's are its own.
type step struct {
	span
	place int32
}

func spanOf(from, to int) span { return span{int32(from), int32(to)} } //nolint:gosec // below payload.MaxMade

func (m *matcher) run(known *memory, list []byte) {
	*m = matcher{memory: known, list: list, source: known.oldest, steps: m.steps[:0], newKeys: m.newKeys[:0]}
	for at, end := range tokensOf(list) {
		if end <= m.done {
			m.offset += end - at
		} else {
			m.take(at, end)
		}
	}
	m.stopAdding(len(list))
}

func (m *matcher) take(at, end int) {
	if !m.adding && m.match(at, end) {
		return
	}
	if end-at < keyBytes {
		if source := m.sources[m.source].Data; m.adding {
			m.makeRoom(at, end)
		} else if m.offset < len(source) {
			m.offset += tokenSize(source[m.offset:])
		}
		return
	}
	if place := m.find(m.list[at:end]); place != nowhere {
		m.stopAdding(at)
		m.source, m.offset = place/payload.RunBytes, place%payload.RunBytes
		m.match(at, end)
		return
	}
	if start := at - prefixBytes; !m.adding && start > m.done {
		m.done = start
	}
	m.adding = true
	m.makeRoom(at, end)
	m.newKeys = append(m.newKeys, spanOf(at, end))
}

// match copies a token, and all around it that is the same too, if it is where it is expected.
func (m *matcher) match(at, end int) bool {
	source := m.sources[m.source].Data
	if m.offset >= len(source) || source[m.offset] != m.list[at] {
		return false
	}
	ahead, back := commonPrefix(m.list[at:], source[m.offset:]), 0
	if at+ahead < end {
		return false
	}
	for at-back > m.done && back < m.offset && m.list[at-back-1] == source[m.offset-back-1] {
		back++
	}
	// A copy may end inside a short token, but a key must stay whole in case it is new.
	last := end
	for last < at+ahead {
		size := tokenSize(m.list[last:])
		if last+size > at+ahead && size >= keyBytes {
			ahead = last - at
		}
		last += size
	}
	if back = min(back, at-m.done); back+ahead >= leastCopy {
		m.copy(at-back, at+ahead, m.source*payload.RunBytes+m.offset-back)
	}
	m.offset += end - at
	return true
}

func (m *matcher) copy(from, to, place int) {
	m.steps, m.done = append(m.steps, step{spanOf(from, to), int32(place)}), to //nolint:gosec // below places
}

// makeRoom ends a stretch of new bytes before a token would make it longer than the longest token, so that each fits a source that is half full.
func (m *matcher) makeRoom(at, end int) {
	if end-m.done > maxToken {
		m.stopAdding(at)
		m.adding = true
	}
}

func (m *matcher) stopAdding(at int) {
	if m.adding && at > m.done {
		m.copy(m.done, at, nowhere)
	}
	m.adding = false
}

func commonPrefix(a, b []byte) (n int) {
	limit := min(len(a), len(b))
	for ; n+8 <= limit; n += 8 {
		if differ := binary.LittleEndian.Uint64(a[n:]) ^ binary.LittleEndian.Uint64(b[n:]); differ != 0 {
			return n + bits.TrailingZeros64(differ)/8
		}
	}
	for n < limit && a[n] == b[n] {
		n++
	}
	return n
}

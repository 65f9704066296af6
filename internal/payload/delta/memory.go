package delta

import (
	"bytes"
	"encoding/binary"
	"math/bits"

	"github.com/tollgate-relay/tollgate/internal/payload"
)

const (
	// A place is a source's number times payload.RunBytes, plus an offset in it.
	places  = payload.MaxSources * payload.RunBytes
	nowhere = -1
	// maxKept leaves numbers for the sources of one more list, which are at least half full.
	maxKept = payload.MaxSources - 2*payload.MaxMade/payload.RunBytes - 1
	// bytesPerBucket leaves the buckets about half full.
	bytesPerBucket = 160
)

// bucket has the places of some keys, newest first, each under a byte of its hash.
type bucket [8]uint32

// memory is a ring of sources, and a lossy index of the keys in them. Whatever it finds is compared, so a stale entry does no harm.
type memory struct {
	sources              []payload.Piece
	oldest, count, bytes int
	buckets              []bucket
}

// prepare makes room for lists of a size. The index starts again if they have grown much.
func (m *memory) prepare(listBytes int) {
	if want := payload.MaxSourceBytes(listBytes) / bytesPerBucket; len(m.buckets) < want/2 {
		*m = memory{sources: make([]payload.Piece, payload.MaxSources), buckets: make([]bucket, want)}
	}
}

// next returns the place where the next source will start.
func (m *memory) next() int { return (m.oldest + m.count) % payload.MaxSources * payload.RunBytes }

func (m *memory) add(source payload.Piece) {
	m.sources[m.next()/payload.RunBytes] = source
	m.count, m.bytes = m.count+1, m.bytes+len(source.Data)
}

func (m *memory) forgetBeyond(bytes int) {
	for m.bytes > bytes || m.count > maxKept {
		m.bytes -= len(m.sources[m.oldest].Data)
		m.sources[m.oldest] = payload.Piece{}
		m.oldest, m.count = (m.oldest+1)%payload.MaxSources, m.count-1
	}
}

func (m *memory) bucketOf(key []byte) (_ *bucket, tag uint32) {
	hash := (binary.LittleEndian.Uint64(key[1:]) ^ bits.RotateLeft64(binary.BigEndian.Uint64(key[len(key)-8:]), 7)) * 0x9e3779b97f4a7c15
	at, rest := bits.Mul64(hash, uint64(len(m.buckets)))
	return &m.buckets[at], uint32(rest >> 56)
}

func (m *memory) index(key []byte, place int) {
	b, tag := m.bucketOf(key)
	copy(b[1:], b[:])
	b[0] = tag*places + uint32(place)
}

// find returns a place that has a key, or nowhere.
func (m *memory) find(key []byte) int {
	b, tag := m.bucketOf(key)
	for _, entry := range b {
		if entry/places != tag {
			continue
		}
		place := int(entry % places)
		if source := m.sources[place/payload.RunBytes].Data; bytes.HasPrefix(source[min(place%payload.RunBytes, len(source)):], key) {
			return place
		}
	}
	return nowhere
}

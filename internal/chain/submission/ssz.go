package submission

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Package eth has a library decode and encode all small containers. The few that hold
// transactions or blobs are cut and joined here, so that megabytes are not copied.

const offsetSize = 4

var errBadOffset = errors.New("truncated, or an SSZ offset is out of place")

// layout describes an SSZ container: the size of its fixed part, and where in
// that part the offsets of its variable fields sit.
type layout struct {
	fixedSize int
	offsetsAt []int
}

var (
	submissionLayout = layout{PrefixSize, []int{236, 240, 244}} // execution payload, blobs bundle, requests
	commonLayout     = layout{CommonPrefixSize, []int{268, 272, 276}}
	executionLayout  = layout{528, []int{436, 504, 508}}      // extra data, transactions, withdrawals
	gloasLayout      = layout{540, []int{436, 504, 508, 528}} // those, and the access list
)

// slotNumberAt is the field's place in a Gloas execution payload.
const slotNumberAt = 532

// allVariable is the layout of a list, or container, of n variable-size fields.
func allVariable(n int) layout {
	l := layout{fixedSize: n * offsetSize, offsetsAt: make([]int, n)}
	for i := range l.offsetsAt {
		l.offsetsAt[i] = i * offsetSize
	}
	return l
}

func readOffset(b []byte) int { return int(binary.LittleEndian.Uint32(b)) }

// sizes returns the sizes of the variable fields of a container of total bytes, from its
// fixed part. It allows no gaps and no overlaps, so joining the fields again gives the container.
func (l layout) sizes(fixed []byte, total int) ([]int, error) {
	if min(len(fixed), total) < l.fixedSize {
		return nil, errBadOffset
	}
	sizes, end := make([]int, len(l.offsetsAt)), total
	for i, at := range slices.Backward(l.offsetsAt) {
		start := readOffset(fixed[at:])
		if start < l.fixedSize || start > end {
			return nil, errBadOffset
		}
		sizes[i], end = end-start, start
	}
	if end != l.fixedSize {
		return nil, errBadOffset
	}
	return sizes, nil
}

// cut returns the variable fields of b.
func (l layout) cut(b []byte) ([][]byte, error) {
	sizes, err := l.sizes(b, len(b))
	fields, start := make([][]byte, len(sizes)), l.fixedSize
	for i, size := range sizes {
		fields[i] = b[start:][:size:size]
		start += size
	}
	return fields, err
}

// CutFields returns the variable fields of a container, given the size of its fixed part and where its offsets are.
func CutFields(b []byte, fixedSize int, offsetsAt ...int) ([][]byte, error) {
	return layout{fixedSize, offsetsAt}.cut(b)
}

// CutItems undoes Container.
func CutItems(b []byte, count int) ([][]byte, error) { return allVariable(count).cut(b) }

// join encodes a container from its variable fields. The rest of the fixed
// part comes from the start of template, which is nil if there is none.
func (l layout) join(template []byte, fields ...Rope) Rope {
	fixed := make([]byte, l.fixedSize)
	copy(fixed, template)
	joined, offset := Rope{fixed}, l.fixedSize
	for i, field := range fields {
		binary.LittleEndian.PutUint32(fixed[l.offsetsAt[i]:], uint32(offset))
		joined, offset = append(joined, field...), offset+field.Size()
	}
	return joined
}

// Container encodes a list, or a container, whose fields all vary in size.
func Container(fields ...Rope) Rope { return allVariable(len(fields)).join(nil, fields...) }

// Rope is an encoding whose parts have not been copied together yet.
type Rope [][]byte

// Size returns the number of bytes in all parts.
func (r Rope) Size() (size int) {
	for _, part := range r {
		size += len(part)
	}
	return size
}

// Bytes copies the parts together.
func (r Rope) Bytes() []byte { return bytes.Join(r, nil) }

// Malformed refuses input that does not decode. Decoders quote their input, so the cause is cut short.
// A cause that is a refusal already, as from the input's reader, stands.
func Malformed(what string, cause error) error {
	if refusal, ok := errors.AsType[*auction.Refusal](cause); ok {
		return refusal
	}
	return &auction.Refusal{Code: auction.Malformed, Detail: fmt.Sprintf("malformed %s: %.200s", what, cause)}
}

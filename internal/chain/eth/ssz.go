package eth

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// The library decodes and encodes all small containers. The few that hold
// transactions or blobs are cut and joined here, so that megabytes are not copied.

const offsetSize = 4

var (
	errBadOffset  = errors.New("truncated, or an SSZ offset is out of place")
	errIncomplete = errors.New("a field is missing, null or of the wrong length")
)

// layout describes an SSZ container: the size of its fixed part, and where in
// that part the offsets of its variable fields sit.
type layout struct {
	fixedSize int
	offsetsAt []int
}

var (
	submissionLayout = layout{PrefixSize, []int{236, 240, 244}} // execution payload, blobs bundle, requests
	executionLayout  = layout{528, []int{436, 504, 508}}        // extra data, transactions, withdrawals
)

// allVariable is the layout of a list, or container, of n variable-size fields.
func allVariable(n int) layout {
	l := layout{fixedSize: n * offsetSize, offsetsAt: make([]int, n)}
	for i := range l.offsetsAt {
		l.offsetsAt[i] = i * offsetSize
	}
	return l
}

func readOffset(b []byte) int { return int(binary.LittleEndian.Uint32(b)) }

// cut returns the variable fields of b. It allows no gaps and no overlaps, so
// joining them again gives b.
func (l layout) cut(b []byte) ([][]byte, error) {
	if len(b) < l.fixedSize {
		return nil, errBadOffset
	}
	fields := make([][]byte, len(l.offsetsAt))
	end := len(b)
	for i, at := range slices.Backward(l.offsetsAt) {
		start := readOffset(b[at:])
		if start < l.fixedSize || start > end {
			return nil, errBadOffset
		}
		fields[i], end = b[start:end:end], start
	}
	if end != l.fixedSize {
		return nil, errBadOffset
	}
	return fields, nil
}

// join encodes a container from its variable fields. The rest of the fixed
// part comes from the start of template, which is nil if there is none.
func (l layout) join(template []byte, fields ...rope) rope {
	fixed := make([]byte, l.fixedSize)
	copy(fixed, template)
	joined, offset := rope{fixed}, l.fixedSize
	for i, field := range fields {
		binary.LittleEndian.PutUint32(fixed[l.offsetsAt[i]:], uint32(offset))
		joined, offset = append(joined, field...), offset+field.size()
	}
	return joined
}

// rope is an encoding whose parts have not been copied together yet.
type rope [][]byte

func (r rope) size() (size int) {
	for _, part := range r {
		size += len(part)
	}
	return size
}

func (r rope) bytes() []byte { return bytes.Join(r, nil) }

type sszContainer interface {
	MarshalSSZ() ([]byte, error)
	UnmarshalSSZ([]byte) error
}

// unmarshalCanonical decodes b and insists that nothing else decodes to the
// same value: the library alone tolerates gaps between fields.
func unmarshalCanonical(b []byte, into sszContainer) error {
	return guarded(func() error {
		if err := into.UnmarshalSSZ(b); err != nil {
			return err
		}
		if again, err := into.MarshalSSZ(); err != nil || !bytes.Equal(again, b) {
			return errBadOffset
		}
		return nil
	})
}

// guarded runs library code on untrusted input. The library lets some nulls and
// short strings through, and then panics on them.
func guarded(decode func() error) (err error) {
	defer func() {
		if recover() != nil {
			err = errIncomplete
		}
	}()
	return decode()
}

// malformed refuses input that does not decode. Decoders quote their input, so the cause is cut short.
func malformed(what string, cause error) error {
	return &auction.Refusal{Code: auction.Malformed, Detail: fmt.Sprintf("malformed %s: %.200s", what, cause)}
}

package codec

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"reflect"
)

const (
	// maxDepth bounds the nesting of structs, and so the stack.
	maxDepth = 16
	// trustedBytes is how much room a slice's items get before they have been read.
	trustedBytes = 2 << 10
)

// reader fills zero values. After a failure it reads only zeros.
type reader struct {
	rest  []byte
	union *Union
	depth int
	err   error
}

func (r *reader) value(f *form, at address) {
	switch f.shape {
	case boolShape:
		*(*bool)(at) = r.bool()
	case unsignedShape:
		n := r.uvarint()
		f.setInteger(at, n)
		r.require(f.unsigned(at) == n)
	case signedShape:
		zigzag := r.uvarint()
		n := int64(zigzag>>1) ^ -int64(zigzag&1)
		f.setInteger(at, uint64(n))
		r.require(f.signed(at) == n)
	case stringShape:
		*(*string)(at) = string(r.take(r.count()))
	case byteArrayShape:
		copy(f.bytes(at), r.take(f.length))
	case byteSliceShape:
		if count := r.count(); count > 0 {
			*(*[]byte)(at) = bytes.Clone(r.take(count))
		}
	case arrayShape:
		for i := range f.length {
			r.value(f.item, f.itemAt(at, i))
		}
	case sliceShape:
		r.slice(f, at)
	case pointerShape:
		if r.bool() {
			*(*address)(at) = reflect.New(f.item.kind).UnsafePointer()
			r.value(f.item, *(*address)(at))
		}
	case structShape:
		r.fields(f.fields, at)
	case unionShape:
		if member := r.member(); r.err == nil {
			f.reflect(at).Set(member)
		}
	}
}

// fields leaves at zero those that an older sender lacks, and skips those that a newer one added.
func (r *reader) fields(fields []field, at address) {
	own := r.take(r.count())
	after := r.rest
	r.rest, r.depth = own, r.depth+1
	r.require(r.depth <= maxDepth)
	for _, field := range fields {
		if len(r.rest) > 0 {
			r.value(field.form, field.in(at))
		} else {
			r.require(field.shape != unionShape) // its zero is nil, which no receiver expects
		}
	}
	if r.depth--; r.err == nil {
		r.rest = after
	}
}

// slice leaves an empty slice nil. It grows only as items turn up, so a false count costs little memory.
func (r *reader) slice(f *form, at address) {
	count, list := r.count(), (*slice)(at)
	for i := 0; i < count && r.err == nil; i++ {
		if i == list.room {
			f.reflect(at).Grow(min(count-i, trustedBytes/int(f.item.size+1)+1))
		}
		list.count++
		r.value(f.item, f.itemAt(list.first, i))
	}
}

func (r *reader) bool() bool {
	n := r.uvarint()
	return r.require(n <= 1) && n == 1
}

// count reads a number of items, each of which takes at least a byte.
func (r *reader) count() int {
	n := r.uvarint()
	if !r.require(n <= uint64(len(r.rest))) {
		return 0
	}
	return int(n)
}

func (r *reader) take(size int) (taken []byte) {
	if r.require(size <= len(r.rest)) {
		taken, r.rest = r.rest[:size], r.rest[size:]
	}
	return taken
}

func (r *reader) uvarint() uint64 {
	if rest := r.rest; len(rest) > 0 && rest[0] < 0x80 {
		r.rest = rest[1:]
		return uint64(rest[0])
	}
	n, size := binary.Uvarint(r.rest)
	if r.require(size > 0) {
		r.rest = r.rest[size:]
	}
	return n
}

func (r *reader) require(condition bool) bool {
	if !condition {
		r.fail(ErrMalformed)
	}
	return condition
}

func (r *reader) fail(err error) { r.rest, r.err = nil, cmp.Or(r.err, err) }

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
	// trustedItems is how many items of a slice get room before they have been read.
	trustedItems = 64
)

// reader fills zero values. After a failure it reads only zeros.
type reader struct {
	rest  []byte
	union *Union
	depth int
	err   error
}

func (r *reader) value(f *form, v reflect.Value) {
	switch f.shape {
	case boolShape:
		v.SetBool(r.bool())
	case unsignedShape:
		n := r.uvarint()
		r.require(!v.OverflowUint(n))
		v.SetUint(n)
	case signedShape:
		zigzag := r.uvarint()
		n := int64(zigzag>>1) ^ -int64(zigzag&1)
		r.require(!v.OverflowInt(n))
		v.SetInt(n)
	case stringShape:
		v.SetString(string(r.take(r.count())))
	case byteArrayShape:
		copy(v.Bytes(), r.take(v.Len()))
	case byteSliceShape:
		if count := r.count(); count > 0 {
			v.SetBytes(bytes.Clone(r.take(count)))
		}
	case arrayShape:
		for i := range v.Len() {
			r.value(f.item, v.Index(i))
		}
	case sliceShape:
		r.slice(f.item, v)
	case pointerShape:
		if r.bool() {
			v.Set(reflect.New(v.Type().Elem()))
			r.value(f.item, v.Elem())
		}
	case structShape:
		r.fields(f.fields, v)
	case unionShape:
		if member := r.member(); r.err == nil {
			v.Set(member)
		}
	}
}

// fields leaves at zero those that an older sender lacks, and skips those that a newer one added.
func (r *reader) fields(fields []field, v reflect.Value) {
	own := r.take(r.count())
	after := r.rest
	r.rest, r.depth = own, r.depth+1
	r.require(r.depth <= maxDepth)
	for _, field := range fields {
		if len(r.rest) > 0 {
			r.value(field.form, v.Field(field.index))
		} else {
			r.require(field.shape != unionShape) // its zero is nil, which no receiver expects
		}
	}
	if r.depth--; r.err == nil {
		r.rest = after
	}
}

// slice leaves an empty slice nil. It grows only as items turn up, so a false count costs little memory.
func (r *reader) slice(item *form, v reflect.Value) {
	count := r.count()
	if item.shape == byteArrayShape {
		if data := r.take(count * v.Type().Elem().Len()); r.err == nil {
			v.Grow(count)
			v.SetLen(count)
			copy(bytesOfArrays(v), data)
		}
		return
	}
	for i, room := 0, 0; i < count && r.err == nil; i++ {
		if i == room {
			room = min(count, 2*i+trustedItems)
			v.Grow(room - i)
			v.SetLen(room)
		}
		r.value(item, v.Index(i))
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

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

func (r *reader) value(f *form, at address) {
	switch f.shape {
	case boolShape, unsignedShape, signedShape, byteArrayShape:
		r.plain(f.layout, at)
	case stringShape:
		*(*string)(at) = string(r.take(r.count()))
	case byteSliceShape:
		if count := r.count(); count > 0 {
			*(*[]byte)(at) = bytes.Clone(r.take(count))
		}
	case arrayShape:
		for i := range f.length {
			r.value(f.item, f.item.nth(at, i))
		}
	case sliceShape:
		r.slice(f, (*slice)(at))
	case pointerShape:
		if r.bool() {
			*(*address)(at) = reflect.New(f.item.kind).UnsafePointer()
			r.value(f.item, *(*address)(at))
		}
	case structShape:
		r.fields(f.fields, at)
	case unionShape:
		if member := r.member(); r.err == nil {
			reflect.NewAt(f.kind, at).Elem().Set(member)
		}
	}
}

func (r *reader) plain(l layout, at address) {
	if l.shape == byteArrayShape {
		copy(l.bytes(at, 1), r.take(int(l.size)))
		return
	}
	n := r.uvarint()
	if !r.require(n>>(8*l.size) == 0 && (l.shape != boolShape || n <= 1)) {
		return
	}
	if l.shape == signedShape {
		n = n>>1 ^ -(n & 1)
	}
	l.setInteger(at, n)
}

// fields leaves at zero those that an older sender lacks, and skips those that a newer one added.
func (r *reader) fields(fields []field, at address) {
	own := r.take(r.count())
	after := r.rest
	r.rest, r.depth = own, r.depth+1
	r.require(r.depth <= maxDepth)
	for i := range fields {
		switch f := &fields[i]; {
		case len(r.rest) == 0:
			r.require(f.shape != unionShape) // its zero is nil, which no receiver expects
		case f.isPlain():
			r.plain(f.layout, f.in(at))
		case r.rest[0] == 0 && f.isOptional():
			r.rest = r.rest[1:]
		default:
			r.value(f.form, f.in(at))
		}
	}
	if r.depth--; r.err == nil {
		r.rest = after
	}
}

// slice leaves an empty slice nil. It grows only as items turn up, so a false count costs little memory.
func (r *reader) slice(f *form, list *slice) {
	count, item := r.count(), f.item
	if item.shape == byteArrayShape {
		if data := r.take(count * int(item.size)); r.err == nil && count > 0 {
			f.resize(list, count)
			copy(item.bytes(list.first, count), data)
		}
		return
	}
	for i := 0; i < count && r.err == nil; i++ {
		if i == list.count {
			f.resize(list, min(count, 2*i+trustedItems))
		}
		if item.shape == structShape {
			r.fields(item.fields, item.nth(list.first, i))
		} else {
			r.value(item, item.nth(list.first, i))
		}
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

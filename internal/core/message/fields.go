package message

import (
	"bytes"
	"encoding/binary"
	"reflect"
)

// A value's form on the wire follows from its type alone, so nothing is tagged:
//
//	bool             a varint, 0 or 1
//	integer          a varint, zigzagged if signed
//	string, slice    the length as a varint, then the items
//	pointer          a bool that says whether it is set, then the value
//	array            the items
//	struct           the exported fields, in order
//
// Bytes in an array or a slice stand for themselves.

func appendValue(dst []byte, v reflect.Value) []byte {
	switch kind := v.Kind(); {
	case !v.CanSet():
		return dst
	case v.CanUint():
		return binary.AppendUvarint(dst, v.Uint())
	case v.CanInt():
		return binary.AppendVarint(dst, v.Int())
	case kind == reflect.Struct:
		for i := range v.NumField() {
			dst = appendValue(dst, v.Field(i))
		}
		return dst
	case kind == reflect.Slice:
		return appendItems(binary.AppendUvarint(dst, uint64(v.Len())), v)
	case kind == reflect.Array:
		return appendItems(dst, v)
	case kind == reflect.String:
		return append(binary.AppendUvarint(dst, uint64(v.Len())), v.String()...)
	case kind == reflect.Pointer:
		return appendValue(appendBool(dst, !v.IsNil()), v.Elem())
	default:
		return appendBool(dst, v.Bool()) // panics on any other kind
	}
}

func appendBool(dst []byte, set bool) []byte {
	if set {
		return append(dst, 1)
	}
	return append(dst, 0)
}

func appendItems(dst []byte, list reflect.Value) []byte {
	if holdsBytes(list) {
		return append(dst, list.Bytes()...)
	}
	for i := range list.Len() {
		dst = appendValue(dst, list.Index(i))
	}
	return dst
}

func holdsBytes(list reflect.Value) bool { return list.Type().Elem().Kind() == reflect.Uint8 }

// reader is the inverse of appendValue. After a failure it reads only zeros.
type reader struct {
	rest   []byte
	failed bool
}

func (r *reader) value(v reflect.Value) {
	switch kind := v.Kind(); {
	case !v.CanSet():
	case v.CanUint():
		n := varint(r, binary.Uvarint)
		r.require(!v.OverflowUint(n))
		v.SetUint(n)
	case v.CanInt():
		n := varint(r, binary.Varint)
		r.require(!v.OverflowInt(n))
		v.SetInt(n)
	case kind == reflect.Struct:
		for i := range v.NumField() {
			r.value(v.Field(i))
		}
	case kind == reflect.Slice:
		r.slice(v)
	case kind == reflect.Array:
		r.array(v)
	case kind == reflect.String:
		v.SetString(string(r.take(r.length())))
	case kind == reflect.Pointer:
		if r.bool() {
			v.Set(reflect.New(v.Type().Elem()))
			r.value(v.Elem())
		}
	default:
		v.SetBool(r.bool())
	}
}

func (r *reader) bool() bool {
	n := varint(r, binary.Uvarint)
	return r.require(n <= 1) && n == 1
}

func (r *reader) array(v reflect.Value) {
	if holdsBytes(v) {
		copy(v.Bytes(), r.take(v.Len()))
		return
	}
	for i := range v.Len() {
		r.value(v.Index(i))
	}
}

// slice leaves an empty slice nil. It grows only as items turn up, so a false length costs little memory.
func (r *reader) slice(v reflect.Value) {
	const trustedItems = 16
	length := r.length()
	if length > 0 && holdsBytes(v) {
		v.SetBytes(bytes.Clone(r.take(length)))
		return
	}
	v.Grow(min(length, trustedItems))
	for i := 0; i < length && !r.failed; i++ {
		v.Grow(1)
		v.SetLen(i + 1)
		r.value(v.Index(i))
	}
}

// length reads a count of items, each of which takes at least a byte.
func (r *reader) length() int {
	n := varint(r, binary.Uvarint)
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

func varint[N int64 | uint64](r *reader, parse func([]byte) (N, int)) N {
	n, size := parse(r.rest)
	if r.require(size > 0) {
		r.rest = r.rest[size:]
	}
	return n
}

func (r *reader) require(condition bool) bool {
	if !condition {
		r.rest, r.failed = nil, true
	}
	return condition
}

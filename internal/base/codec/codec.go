// Package codec encodes everything that relays say to each other. A value's form
// follows from its Go type, so a declaration is all that a message needs:
//
//	bool           one byte, 0 or 1
//	integer        a varint, zigzagged if signed
//	string, slice  the count as a varint, then the items
//	array          the items
//	pointer        a bool that says whether it is set, then the value
//	struct         the size in bytes as a varint, then the exported fields in order
//	interface      two bytes that name a member of a [Union], then that struct
//
// Bytes in an array or a slice stand for themselves.
//
// A field may be added behind a level at the end of any struct, however deeply nested. An older relay
// skips it, and a newer one reads zero where it is absent, so zero must mean "as before".
// No field that has been released may be moved, retyped or removed: see docs/dev/membership.md.
package codec

import (
	"errors"
	"fmt"
	"reflect"
)

var (
	// ErrMalformed means that the bytes are not an encoding of the type.
	ErrMalformed = errors.New("malformed encoding")
	// ErrUnknownKind means that the sender's Union has a member that this one lacks.
	ErrUnknownKind = errors.New("unknown kind of message")
)

// usualSize spares most messages from growing their buffer.
const usualSize = 256

// Marshal encodes *v. It panics if T holds a type that has no encoding.
func Marshal[T any](v *T) []byte { return Append(make([]byte, 0, usualSize), v) }

// Append adds the encoding of *v to dst.
func Append[T any](dst []byte, v *T) []byte {
	return formOf(reflect.TypeFor[T]()).write(dst, address(v), nil)
}

// Unmarshal decodes all of data into *v, which keeps no reference to it.
func Unmarshal[T any](data []byte, v *T) error {
	rest, err := UnmarshalFirst(data, v)
	if len(rest) > 0 {
		return fmt.Errorf("%w: %d bytes follow the %T", ErrMalformed, len(rest), *v)
	}
	return err
}

// UnmarshalFirst is Unmarshal for a head that is followed by bytes too many to copy.
func UnmarshalFirst[T any](data []byte, v *T) (rest []byte, err error) {
	*v = *new(T)
	r := reader{rest: data}
	if r.value(formOf(reflect.TypeFor[T]()), address(v)); r.err != nil {
		return nil, fmt.Errorf("%T: %w", *v, r.err)
	}
	return r.rest, nil
}

package codec

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"reflect"
	"slices"
	"strings"
	"sync"
)

const tagSize = 2

// Union encodes pointers to any of a set of structs. A member's tag is a hash of its
// type's name, so members may be added and removed in any order, but not renamed.
// A field of interface type, anywhere in a member, holds another member.
//
// The zero Union is empty. Once all members are added, it is safe for concurrent use.
type Union struct {
	// tags has those of members, in the same order. Searching so few costs less than a map whose memory is cold.
	tags    []uint16
	members []*member
	byType  map[reflect.Type]*member
}

type member struct {
	tag  uint16
	kind reflect.Type
	form *form
}

// Add makes members of the structs that samples point to, and returns u.
func (u *Union) Add(samples ...any) *Union {
	if u.byType == nil {
		u.byType = map[reflect.Type]*member{}
	}
	for _, sample := range samples {
		kind := reflect.TypeOf(sample).Elem()
		m := &member{tag: uint16(crc32.ChecksumIEEE([]byte(kind.Name()))), kind: kind, form: formOf(kind)}
		if other := u.byTag(m.tag); other != nil {
			panic(fmt.Sprintf("codec: %s has the same tag as %s: give it another name", kind, other.kind))
		}
		u.tags, u.members, u.byType[reflect.TypeOf(sample)] = append(u.tags, m.tag), append(u.members, m), m
	}
	return u
}

func (u *Union) byTag(tag uint16) *member {
	if at := slices.Index(u.tags, tag); at >= 0 {
		return u.members[at]
	}
	return nil
}

// Kinds lists the members' types by name.
func (u *Union) Kinds() (kinds []reflect.Type) {
	for _, m := range u.members {
		kinds = append(kinds, m.kind)
	}
	slices.SortFunc(kinds, func(a, b reflect.Type) int { return strings.Compare(a.Name(), b.Name()) })
	return kinds
}

// A draft has room for nearly any message, which then takes one allocation.
type draft [4 << 10]byte

var drafts = sync.Pool{New: func() any { return new(draft) }}

// Marshal encodes v. It panics unless v points to a member.
func (u *Union) Marshal(v any) []byte {
	room := drafts.Get().(*draft)
	defer drafts.Put(room)
	data := u.Append(room[:0], v)
	if len(data) <= len(room) {
		return slices.Clone(data)
	}
	return data
}

// Append adds the encoding of v to dst.
func (u *Union) Append(dst []byte, v any) []byte {
	m := u.byType[reflect.TypeOf(v)]
	if m == nil {
		panic(fmt.Sprintf("codec: %T was not added to the union", v))
	}
	return m.form.write(binary.BigEndian.AppendUint16(dst, m.tag), reflect.ValueOf(v).UnsafePointer(), u)
}

// Unmarshal decodes all of data, and returns a pointer to a member.
func (u *Union) Unmarshal(data []byte) (any, error) {
	v, rest, err := u.UnmarshalFirst(data)
	if len(rest) > 0 {
		return nil, fmt.Errorf("%w: %d bytes follow the %T", ErrMalformed, len(rest), v)
	}
	return v, err
}

// UnmarshalFirst is Unmarshal for a head that is followed by bytes too many to copy.
func (u *Union) UnmarshalFirst(data []byte) (v any, rest []byte, err error) {
	r := reader{rest: data, union: u}
	member := r.member()
	if r.err != nil {
		return nil, nil, r.err
	}
	return member.Interface(), r.rest, nil
}

func (r *reader) member() (pointer reflect.Value) {
	tag := r.take(tagSize)
	if r.err != nil {
		return pointer
	}
	m := r.union.byTag(binary.BigEndian.Uint16(tag))
	if m == nil {
		r.fail(ErrUnknownKind)
		return pointer
	}
	pointer = reflect.New(m.kind)
	r.value(m.form, pointer.UnsafePointer())
	return pointer
}

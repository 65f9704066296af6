package codec

import (
	"reflect"
	"unsafe"
)

// address is where a value of some form is. Reflection would read the types' descriptions, which are
// scattered over the program and so are seldom in a cache. Every offset comes from a type, and none from the input.
type address = unsafe.Pointer

// slice is how Go lays out any slice.
type slice struct {
	first       address
	count, room int
}

func (f *field) in(at address) address { return unsafe.Add(at, f.offset) }

// nth returns one of the values that lie end to end from first.
func (l layout) nth(first address, i int) address { return unsafe.Add(first, i*int(l.size)) }

// bytes returns the memory of so many values, which must be pointerless.
func (l layout) bytes(first address, count int) []byte {
	return unsafe.Slice((*byte)(first), count*int(l.size)) //nolint:gosec // the values' own sizes
}

// resize gives a slice of this form more items, which are zero.
func (f *form) resize(list *slice, count int) {
	if list.count > 0 || !f.item.pointerless {
		v := reflect.NewAt(f.kind, address(list)).Elem()
		v.Grow(count - list.count)
		v.SetLen(count)
		return
	}
	words := make([]uint64, (count*int(f.item.size)+7)/8)
	*list = slice{address(unsafe.SliceData(words)), count, count} //nolint:gosec // no item needs more alignment
}

func (l layout) unsigned(at address) uint64 {
	switch l.size {
	case 1:
		return uint64(*(*uint8)(at))
	case 2:
		return uint64(*(*uint16)(at))
	case 4:
		return uint64(*(*uint32)(at))
	}
	return *(*uint64)(at)
}

func (l layout) signed(at address) int64 {
	spare := 64 - 8*l.size
	return int64(l.unsigned(at)) << spare >> spare
}

// setInteger keeps the bits that fit.
func (l layout) setInteger(at address, n uint64) {
	switch l.size {
	case 1:
		*(*uint8)(at) = uint8(n)
	case 2:
		*(*uint16)(at) = uint16(n)
	case 4:
		*(*uint32)(at) = uint32(n)
	default:
		*(*uint64)(at) = n
	}
}

package codec

import (
	"reflect"
	"unsafe"
)

// address is where a value of some form is. Going by offsets takes a third less time than reflection.
// They all come from the type, and none from the input.
type address = unsafe.Pointer

// slice is how Go lays out any slice.
type slice struct {
	first       address
	count, room int
}

func addressIn(pointer any) address { return reflect.ValueOf(pointer).UnsafePointer() }

func (f field) in(at address) address { return unsafe.Add(at, f.offset) }

func (f *form) itemAt(first address, i int) address { return unsafe.Add(first, uintptr(i)*f.item.size) }

func (f *form) bytes(at address) []byte { return unsafe.Slice((*byte)(at), f.length) } //nolint:gosec // the array's own length

func (f *form) reflect(at address) reflect.Value { return reflect.NewAt(f.kind, at).Elem() }

func (f *form) unsigned(at address) uint64 {
	switch f.size {
	case 1:
		return uint64(*(*uint8)(at))
	case 2:
		return uint64(*(*uint16)(at))
	case 4:
		return uint64(*(*uint32)(at))
	}
	return *(*uint64)(at)
}

func (f *form) signed(at address) int64 {
	spare := 64 - 8*f.size
	return int64(f.unsigned(at)) << spare >> spare
}

// setInteger keeps the bits that fit.
func (f *form) setInteger(at address, n uint64) {
	switch f.size {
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

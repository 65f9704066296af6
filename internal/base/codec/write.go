package codec

import (
	"encoding/binary"
	"reflect"
	"slices"
	"unsafe"
)

// write appends v, which must be addressable.
func (f *form) write(dst []byte, v reflect.Value, union *Union) []byte {
	switch f.shape {
	case boolShape:
		return appendBool(dst, v.Bool())
	case unsignedShape:
		return binary.AppendUvarint(dst, v.Uint())
	case signedShape:
		return binary.AppendVarint(dst, v.Int())
	case stringShape:
		return append(appendCount(dst, v), v.String()...)
	case byteArrayShape:
		return append(dst, v.Bytes()...)
	case byteSliceShape:
		return append(appendCount(dst, v), v.Bytes()...)
	case arrayShape:
		return f.writeItems(dst, v, union)
	case sliceShape:
		if f.item.shape == byteArrayShape {
			return append(appendCount(dst, v), bytesOfArrays(v)...)
		}
		return f.writeItems(appendCount(dst, v), v, union)
	case pointerShape:
		if dst = appendBool(dst, !v.IsNil()); v.IsNil() {
			return dst
		}
		return f.item.write(dst, v.Elem(), union)
	case structShape:
		return f.writeStruct(dst, v, union)
	default:
		return union.Append(dst, v.Interface())
	}
}

func (f *form) writeItems(dst []byte, list reflect.Value, union *Union) []byte {
	for i := range list.Len() {
		dst = f.item.write(dst, list.Index(i), union)
	}
	return dst
}

// writeStruct leaves one byte for the size, and moves the fields up if it takes more.
func (f *form) writeStruct(dst []byte, v reflect.Value, union *Union) []byte {
	start := len(dst)
	dst = append(dst, 0)
	for _, field := range f.fields {
		dst = field.write(dst, v.Field(field.index), union)
	}
	var size [binary.MaxVarintLen64]byte
	width := binary.PutUvarint(size[:], uint64(len(dst)-start-1))
	if dst[start] = size[0]; width > 1 {
		dst = slices.Insert(dst, start+1, size[1:width]...)
	}
	return dst
}

// bytesOfArrays returns the memory of a slice of byte arrays, such as a manifest's thousand keys.
func bytesOfArrays(list reflect.Value) []byte {
	return unsafe.Slice((*byte)(list.UnsafePointer()), list.Len()*list.Type().Elem().Len()) //nolint:gosec // they lie end to end
}

func appendCount(dst []byte, list reflect.Value) []byte {
	return binary.AppendUvarint(dst, uint64(list.Len()))
}

func appendBool(dst []byte, set bool) []byte {
	if set {
		return append(dst, 1)
	}
	return append(dst, 0)
}

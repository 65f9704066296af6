package codec

import (
	"encoding/binary"
	"slices"
)

func (f *form) write(dst []byte, at address, union *Union) []byte {
	switch f.shape {
	case boolShape:
		return appendBool(dst, *(*bool)(at))
	case unsignedShape:
		return binary.AppendUvarint(dst, f.unsigned(at))
	case signedShape:
		return binary.AppendVarint(dst, f.signed(at))
	case stringShape:
		return appendCounted(dst, *(*string)(at))
	case byteArrayShape:
		return append(dst, f.bytes(at)...)
	case byteSliceShape:
		return appendCounted(dst, *(*[]byte)(at))
	case arrayShape:
		return f.writeItems(dst, at, f.length, union)
	case sliceShape:
		list := (*slice)(at)
		return f.writeItems(binary.AppendUvarint(dst, uint64(list.count)), list.first, list.count, union)
	case pointerShape:
		target := *(*address)(at)
		if dst = appendBool(dst, target != nil); target == nil {
			return dst
		}
		return f.item.write(dst, target, union)
	case structShape:
		return f.writeStruct(dst, at, union)
	default:
		return union.Append(dst, f.reflect(at).Interface())
	}
}

func (f *form) writeItems(dst []byte, first address, count int, union *Union) []byte {
	for i := range count {
		dst = f.item.write(dst, f.itemAt(first, i), union)
	}
	return dst
}

// writeStruct leaves one byte for the size, and moves the fields up if it takes more.
func (f *form) writeStruct(dst []byte, at address, union *Union) []byte {
	start := len(dst)
	dst = append(dst, 0)
	for _, field := range f.fields {
		dst = field.write(dst, field.in(at), union)
	}
	var size [binary.MaxVarintLen64]byte
	width := binary.PutUvarint(size[:], uint64(len(dst)-start-1))
	if dst[start] = size[0]; width > 1 {
		dst = slices.Insert(dst, start+1, size[1:width]...)
	}
	return dst
}

func appendCounted[T string | []byte](dst []byte, data T) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(data))), data...)
}

func appendBool(dst []byte, set bool) []byte {
	if set {
		return append(dst, 1)
	}
	return append(dst, 0)
}

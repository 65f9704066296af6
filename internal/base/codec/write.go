package codec

import (
	"encoding/binary"
	"reflect"
	"slices"
)

func (f *form) write(dst []byte, at address, union *Union) []byte {
	switch f.shape {
	case boolShape, unsignedShape, signedShape, byteArrayShape:
		return f.writePlain(dst, at)
	case stringShape:
		return appendCounted(dst, *(*string)(at))
	case byteSliceShape:
		return appendCounted(dst, *(*[]byte)(at))
	case arrayShape:
		return f.item.writeItems(dst, at, f.length, union)
	case sliceShape:
		list := (*slice)(at)
		return f.item.writeItems(binary.AppendUvarint(dst, uint64(list.count)), list.first, list.count, union)
	case pointerShape:
		if target := *(*address)(at); target != nil {
			return f.item.write(append(dst, 1), target, union)
		}
		return append(dst, 0)
	case structShape:
		return f.writeStruct(dst, at, union)
	default:
		return union.Append(dst, reflect.NewAt(f.kind, at).Elem().Interface())
	}
}

func (l layout) writePlain(dst []byte, at address) []byte {
	switch l.shape {
	case byteArrayShape:
		return append(dst, l.bytes(at, 1)...)
	case signedShape:
		return binary.AppendVarint(dst, l.signed(at))
	default:
		return binary.AppendUvarint(dst, l.unsigned(at))
	}
}

// writeItems writes values of this form that lie end to end.
func (f *form) writeItems(dst []byte, first address, count int, union *Union) []byte {
	if f.shape == byteArrayShape {
		return append(dst, f.bytes(first, count)...)
	}
	for i := range count {
		dst = f.write(dst, f.nth(first, i), union)
	}
	return dst
}

// writeStruct leaves one byte for the size, and moves the fields up if it takes more.
func (f *form) writeStruct(dst []byte, at address, union *Union) []byte {
	start := len(dst)
	dst = append(dst, 0)
	for i := range f.fields {
		switch field := &f.fields[i]; {
		case field.isPlain():
			dst = field.writePlain(dst, field.in(at))
		case field.isOptional() && *(*address)(field.in(at)) == nil: // each begins with its pointer
			dst = append(dst, 0)
		default:
			dst = field.form.write(dst, field.in(at), union)
		}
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

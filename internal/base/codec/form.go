package codec

import (
	"fmt"
	"reflect"
	"sync"
)

type shape uint8

const (
	boolShape shape = iota
	unsignedShape
	signedShape
	byteArrayShape
	stringShape
	byteSliceShape
	sliceShape
	pointerShape
	arrayShape
	structShape
	unionShape
)

// isPlain is true of a value that its layout describes in full.
func (l layout) isPlain() bool { return l.shape <= byteArrayShape }

// isOptional is true of a value that takes one byte, 0, when it is empty or nil.
func (l layout) isOptional() bool { return stringShape <= l.shape && l.shape <= pointerShape }

// form is what the codec needs to know of a type, worked out once.
type form struct {
	layout
	// pointerless values may lie in memory that the collector does not scan.
	pointerless bool
	length      int   // of an array
	item        *form // of an array, a slice or a pointer
	fields      []field
	kind        reflect.Type
}

type layout struct {
	shape shape
	size  uint32
}

// field repeats its form's layout, which spares most fields a cache miss.
type field struct {
	layout
	offset uintptr
	form   *form
}

var forms sync.Map // reflect.Type to *form

func formOf(t reflect.Type) *form {
	known, ok := forms.Load(t)
	if !ok {
		known, _ = forms.LoadOrStore(t, describe(t, map[reflect.Type]*form{}))
	}
	return known.(*form)
}

// describe notes each type in begun, so that a type may contain itself.
func describe(t reflect.Type, begun map[reflect.Type]*form) *form {
	if f := begun[t]; f != nil {
		return f
	}
	f := &form{layout: layout{shapeOf(t), uint32(t.Size())}, pointerless: isPointerless(t), kind: t}
	if begun[t] = f; t.Kind() == reflect.Array {
		f.length = t.Len()
	}
	switch f.shape {
	case arrayShape, sliceShape, pointerShape:
		f.item = describe(t.Elem(), begun)
	case structShape:
		for i := range t.NumField() {
			if t.Field(i).IsExported() {
				of := describe(t.Field(i).Type, begun)
				f.fields = append(f.fields, field{of.layout, t.Field(i).Offset, of})
			}
		}
		if t.NumField() > 0 && len(f.fields) == 0 { // such as time.Time, which would arrive empty
			panic(fmt.Sprintf("codec: %s has no exported field", t))
		}
	}
	return f
}

func isPointerless(t reflect.Type) bool {
	switch t.Kind() {
	case reflect.Array:
		return isPointerless(t.Elem())
	case reflect.Struct:
		for field := range t.Fields() {
			if !isPointerless(field.Type) {
				return false
			}
		}
		return true
	default:
		return t.Kind() <= reflect.Complex128
	}
}

func shapeOf(t reflect.Type) shape {
	switch kind, zero := t.Kind(), reflect.Zero(t); {
	case kind == reflect.Bool:
		return boolShape
	case zero.CanUint():
		return unsignedShape
	case zero.CanInt():
		return signedShape
	case kind == reflect.String:
		return stringShape
	case kind == reflect.Array && t.Elem().Kind() == reflect.Uint8:
		return byteArrayShape
	case kind == reflect.Slice && t.Elem().Kind() == reflect.Uint8:
		return byteSliceShape
	case kind == reflect.Array:
		return arrayShape
	case kind == reflect.Slice:
		return sliceShape
	case kind == reflect.Pointer:
		return pointerShape
	case kind == reflect.Struct:
		return structShape
	case kind == reflect.Interface:
		return unionShape
	}
	panic(fmt.Sprintf("codec: %s has no encoding", t))
}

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
	stringShape
	byteArrayShape
	byteSliceShape
	arrayShape
	sliceShape
	pointerShape
	structShape
	unionShape
)

// form is what the codec needs to know of a type, worked out once.
type form struct {
	shape  shape
	item   *form // of an array, a slice or a pointer
	fields []field
}

type field struct {
	index int
	*form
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
	f := &form{shape: shapeOf(t)}
	begun[t] = f
	switch f.shape {
	case arrayShape, sliceShape, pointerShape:
		f.item = describe(t.Elem(), begun)
	case structShape:
		for i := range t.NumField() {
			if t.Field(i).IsExported() {
				f.fields = append(f.fields, field{i, describe(t.Field(i).Type, begun)})
			}
		}
		if t.NumField() > 0 && len(f.fields) == 0 { // such as time.Time, which would arrive empty
			panic(fmt.Sprintf("codec: %s has no exported field", t))
		}
	}
	return f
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

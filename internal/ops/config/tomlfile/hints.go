package tomlfile

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
)

// suggestKey lists the keys that could stand where an unknown one was written.
func suggestKey(into any, key []string) string {
	known := slices.Sorted(maps.Keys(fieldsOf(typeAt(into, key[:len(key)-1]))))
	if len(known) == 0 {
		return "remove it"
	}
	return "the keys here are " + strings.Join(known, ", ")
}

// describeBadValue replaces the decoder's talk of Go types with what to write.
func describeBadValue(into any, key []string, message string) string {
	if len(key) == 0 {
		return message
	}
	if t := typeAt(into, key); t != nil && strings.HasPrefix(message, "cannot decode") {
		message = "should be " + describeType(t)
	}
	return fmt.Sprintf("%s: %s", strings.Join(key, "."), message)
}

func describeType(t reflect.Type) string {
	switch kind := t.Kind(); {
	case kind == reflect.Pointer:
		return describeType(t.Elem())
	case kind == reflect.String, readsText(t):
		return "text in quotes"
	case kind == reflect.Bool:
		return "true or false, without quotes"
	case kind == reflect.Slice, kind == reflect.Array:
		return "a list in square brackets, each entry " + describeType(t.Elem())
	case kind == reflect.Struct, kind == reflect.Map:
		return "a table"
	case kind == reflect.Float64:
		return "a number, without quotes"
	default:
		return "a whole number, without quotes"
	}
}

// typeAt returns the type that a key decodes into, or nil.
func typeAt(into any, key []string) reflect.Type {
	t := reflect.TypeOf(into)
	for _, part := range key {
		t = fieldsOf(t)[part]
	}
	return t
}

func fieldsOf(t reflect.Type) map[string]reflect.Type {
	for t != nil && (t.Kind() == reflect.Pointer || t.Kind() == reflect.Slice) {
		t = t.Elem()
	}
	if t == nil || t.Kind() != reflect.Struct {
		return nil
	}
	fields := map[string]reflect.Type{}
	for _, field := range reflect.VisibleFields(t) {
		if name, _, _ := strings.Cut(field.Tag.Get("toml"), ","); name != "" && name != "-" {
			fields[name] = field.Type
		}
	}
	return fields
}

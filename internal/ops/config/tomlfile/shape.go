package tomlfile

import (
	"encoding"
	"maps"
	"reflect"
	"slices"
	"strconv"
	"strings"
)

func readsText(t reflect.Type) bool {
	return reflect.PointerTo(t).Implements(reflect.TypeFor[encoding.TextUnmarshaler]())
}

// checkShape refuses a list or a table in place of text. The decoder would fill
// a key's or an amount's bytes from it, and so skip the checks of their text. It also
// refuses keys that differ only in case, of which the decoder would keep the last.
func (f *File) checkShape(key string, value any, t reflect.Type) {
	for t != nil && t.Kind() == reflect.Pointer {
		t = t.Elem()
	}
	list, isList := value.([]any)
	table, isTable := value.(map[string]any)
	switch {
	case t == nil || !isList && !isTable:
	case readsText(t):
		f.Problem(key[1:], "should be %s", describeType(t))
	case isList && (t.Kind() == reflect.Slice || t.Kind() == reflect.Array):
		for i, entry := range list {
			f.checkShape(key+"."+strconv.Itoa(i), entry, t.Elem())
		}
	case isTable:
		fields, spelt := fieldsOf(t), map[string]string{}
		for _, name := range slices.Sorted(maps.Keys(table)) {
			field := strings.ToLower(name)
			f.Require(spelt[field] == "", (key + "." + name)[1:], "is also set as %q: keep one of them", spelt[field])
			spelt[field] = name
			f.checkShape(key+"."+name, table[name], fields[field])
		}
	}
}

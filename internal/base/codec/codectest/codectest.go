// Package codectest pins the bytes of what relays send each other.
package codectest

import (
	"flag"
	"fmt"
	"hash/crc32"
	"os"
	"reflect"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var rewrite = flag.Bool("rewrite", false, "write testdata/wire.txt anew")

// Fill sets every field to a value drawn from its name, so that moving a field changes the encoding.
// Flags have too few values for that, so the layout that it returns names them in order.
func Fill(pointer any) (layout string) {
	v := reflect.ValueOf(pointer).Elem()
	return v.Type().Name() + fill(v, "")
}

func fill(v reflect.Value, path string) (flags string) {
	drawn := crc32.ChecksumIEEE([]byte(path))
	switch {
	case !v.CanSet() || v.Kind() == reflect.Interface:
	case v.CanInt():
		v.SetInt(int64(drawn >> 1))
	case v.CanUint():
		v.SetUint(uint64(drawn))
	case v.Kind() == reflect.Bool:
		v.SetBool(true)
		return "," + path[strings.LastIndex(path, ".")+1:]
	case v.Kind() == reflect.String:
		v.SetString(path)
	case v.Kind() == reflect.Struct:
		for i := range v.NumField() {
			flags += fill(v.Field(i), path+"."+v.Type().Field(i).Name)
		}
	case v.Kind() == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		return fill(v.Elem(), path)
	default:
		if v.Kind() == reflect.Slice {
			v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		}
		return fill(v.Index(0), path)
	}
	return flags
}

// Samples is a line of bytes for each kind of message.
type Samples []string

// Add records the encoding of a value that Fill has set.
func (s *Samples) Add(layout string, encoded []byte) {
	*s = append(*s, fmt.Sprintf("%s %x\n", layout, encoded))
}

// Pin fails unless the samples are those in testdata/wire.txt.
func (s Samples) Pin(t *testing.T) {
	const file = "testdata/wire.txt"
	text := strings.Join(s, "")
	if *rewrite {
		require.NoError(t, os.WriteFile(file, []byte(text), 0o600))
	}
	pinned, err := os.ReadFile(file)
	require.NoError(t, err)
	require.Equal(t, string(pinned), text, "if docs/dev/membership.md allows the change, run with -rewrite")
}

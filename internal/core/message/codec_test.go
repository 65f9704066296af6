package message

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Samples returns one message of each kind, with every field set, and each again inside a Via and an Under.
func Samples() (samples []Message) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, kind := range kinds.Kinds() {
		if kind == reflect.TypeFor[Via]() || kind == reflect.TypeFor[Under]() {
			continue
		}
		m := reflect.New(kind)
		fill(m.Elem(), random)
		via := &Via{From: 2, To: 0, Inner: m.Interface()}
		samples = append(samples, m.Interface(), via, &Under{Roster: 7, Inner: via})
	}
	return samples
}

// fill uses small numbers, which are likely to name a real relay, region or slot.
func fill(v reflect.Value, random *rand.Rand) {
	switch {
	case !v.CanSet():
	case v.CanInt():
		v.SetInt(1 + random.Int64N(2))
	case v.CanUint():
		v.SetUint(1 + random.Uint64N(2))
	case v.Kind() == reflect.Bool:
		v.SetBool(true)
	case v.Kind() == reflect.String:
		v.SetString("text")
	case v.Kind() == reflect.Struct:
		for i := range v.NumField() {
			fill(v.Field(i), random)
		}
	case v.Kind() == reflect.Interface:
		v.Set(reflect.ValueOf(&Pull{}))
	case v.Kind() == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(v.Elem(), random)
	default:
		if v.Kind() == reflect.Slice {
			v.Set(reflect.MakeSlice(v.Type(), 2, 2))
		}
		for i := range v.Len() {
			fill(v.Index(i), random)
		}
	}
}

func TestEveryKindSurvivesARoundTrip(t *testing.T) {
	for _, m := range Samples() {
		decoded, err := Decode(Encode(m))
		require.NoError(t, err)
		assert.Equal(t, m, decoded)
	}
}

package message

import (
	"reflect"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/codec"
	"github.com/tollgate-relay/tollgate/internal/base/codec/codectest"
)

func TestTheBytesOfEveryKindStayAsTheyAre(t *testing.T) {
	var samples codectest.Samples
	for _, kind := range kinds.Kinds() {
		m := reflect.New(kind)
		layout := codectest.Fill(m.Interface())
		if inner := m.Elem().FieldByName("Inner"); inner.IsValid() {
			inner.Set(reflect.ValueOf(&Pull{}))
		}
		samples.Add(layout, Encode(m.Interface()))
	}
	slices.Sort(samples)
	samples.Pin(t)
}

// A checkpoint is a State, and those of the releases end their Progress with a list of attempts, which was always empty.
func TestProgressThatEndsWithAttemptsIsRead(t *testing.T) {
	type released struct {
		Words    Words
		Attempts []struct{}
	}
	old := struct {
		Progress released
		Next     int
	}{released{Words: Words{At: 7}}, 9}
	var read struct {
		Progress Progress
		Next     int
	}
	require.NoError(t, codec.Unmarshal(codec.Marshal(&old), &read))
	require.EqualValues(t, 7, read.Progress.Words.At)
	require.Equal(t, 9, read.Next)
}

package message

import (
	"reflect"
	"testing"
)

// BenchmarkRoundTrip encodes and decodes the messages that relays send most.
func BenchmarkRoundTrip(b *testing.B) {
	for _, m := range Samples() {
		switch m.(type) {
		case *Pull, *State, *Valid, *Receipt, *Vote:
			b.Run(reflect.TypeOf(m).Elem().Name(), func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					if _, err := Decode(Encode(m)); err != nil {
						b.Fatal(err)
					}
				}
				b.ReportMetric(float64(len(Encode(m))), "bytes")
			})
		}
	}
}

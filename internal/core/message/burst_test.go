package message

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/freshness"
)

// The reply is like one among 35 voters in a burst.
func BenchmarkReplyInABurst(b *testing.B) {
	echoes := Echoes{Bids: make([]BidName, 10), Echoes: slices.Repeat([]Echo{{Bid: 1, From: -200, Voters: 1<<35 - 1}}, 12)}
	reply := &Under{Inner: &State{
		Freshness: make([]freshness.Report, 5), Presence: make([]Presence, 5), Paths: make([]Path, 5), TipAges: make([]byte, 35),
		Progress: Progress{
			Words: Words{Spans: slices.Repeat([]Span{{Since: -300, Until: 20}}, 35), Auctions: []Echoes{echoes}},
		},
	}}
	b.ReportAllocs()
	for b.Loop() {
		if _, err := Decode(Encode(reply)); err != nil {
			require.NoError(b, err)
		}
	}
}

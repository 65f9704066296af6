package stream

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

func FuzzTerms(f *testing.F) {
	f.Add("blobs firm-before:1000 genesis:1606824023000 slot-length:12000 fulu=64", uint64(16_000_000))
	f.Add("firm-before:-1 genesis:8796093022207 slot-length:8796093022207", uint64(1))
	f.Add("slot-length:12000 from-slot:64:6000 from-slot:32:1 from-slot:96:0 from-slot:18446744073709551615:4294967295", uint64(1<<63))
	f.Fuzz(func(t *testing.T, detail string, slot uint64) {
		terms := ParseTerms(detail)
		again := ParseTerms(terms.String())
		require.Equal(t, []time.Duration{terms.FirmBefore, terms.Genesis, terms.SlotLength}, []time.Duration{again.FirmBefore, again.Genesis, again.SlotLength})
		require.Equal(t, terms.Retimings, again.Retimings)
		if start, known := terms.SlotStart(auction.Slot(slot)); known {
			require.False(t, start.Before(time.Unix(0, 0).Add(terms.Genesis)), "a slot that overflows would make its bids firm")
		}
	})
}

package delivery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
)

func TestAGloasBlockIsRecordedAtTheValueThatItStates(t *testing.T) {
	for stated, want := range map[uint64]byte{5: 5, 9: 9, 3: 9} { // 3 is a cap
		b, wei := newBench(), auction.Wei(stated)
		signed := SignedBlock{Key: key, Root: auction.Hash{9}, Worth: auction.Span{Least: wei, Most: wei}}
		b.step(func() { b.Deliver(1, signed, true, 0) })
		b.votersHold(message.Located{Remembers: true, Served: []auction.Hash{bidOf(5).ID, bidOf(9).ID}}, bidOf(5), bidOf(9))
		b.grant(signed)
		b.step(func() { b.ReceivePayload(host.Direct(0), &message.Fetched{}, bidOf(9)) })
		b.step(func() { b.Published(emitted[Publish](b)[0], auction.Broadcast, "") })
		b.runFor(2 * time.Second)
		require.Equal(t, []Delivered{{Bid: bidOf(want), Inferred: stated == 3}}, emitted[Delivered](b))
	}
}

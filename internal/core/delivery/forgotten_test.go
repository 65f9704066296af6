package delivery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
)

func TestAPublicBlockIsPerhapsDeliveredOnlyIfNobodyKnows(t *testing.T) {
	for name, c := range map[string]struct {
		reply message.Located
		held  []*auction.Bid
	}{
		"forgotten":  {held: []*auction.Bid{bidOf(1)}},
		"remembered": {message.Located{Sure: true}, []*auction.Bid{bidOf(1)}},
		"recorded":   {message.Located{Delivered: bidOf(1).ID}, []*auction.Bid{bidOf(1)}},
		"never bid":  {},
	} {
		b := newBench().asVoter()
		b.step(func() {
			b.Kept(Forgotten(key.Slot)[0])
			b.Recalled(key.Slot, bidOf(1).Rank.BlockHash)
		})
		b.step(func() { b.Receive(host.Direct(b.Self.ID), &message.Located{Locate: *sent[*message.Locate](b)[0]}) })
		b.votersHold(c.reply, c.held...)
		b.runFor(2 * recordPatience)
		require.Equal(t, name == "forgotten", len(emitted[PerhapsDelivered](b)) == 1, name)
		require.Equal(t, name != "forgotten", len(emitted[Keep](b)) == 1, name)
		require.Empty(t, b.unrecorded, name)
	}
}

package delivery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
)

func TestARelayGivesItsHistoryOnlyWithWhatItServed(t *testing.T) {
	b := newBench()
	b.step(func() { b.Served(bidOf(1)); b.Withdrawn(bidOf(2)) })
	askAt := func(newest auction.Slot) *message.Located {
		b.effects = nil
		b.step(func() {
			b.window.Ensure(auction.Key{Slot: newest})
			b.Forget()
			b.LookedUp(Lookup{Locate: message.Locate{Slot: key.Slot}, asker: host.Direct(0)}, nil, nil, auction.Hash{})
		})
		return sent[*message.Located](b)[0]
	}
	late := askAt(key.Slot + 3)
	require.Equal(t, []auction.Hash{bidOf(1).ID}, late.Served, "a recording may outlast the window")
	require.Equal(t, []auction.Hash{bidOf(2).ID}, late.Withdrawn)
	require.True(t, late.History.SinceOpening)
	require.Nil(t, askAt(key.Slot+3+recalledSlots).History)
}

package delivery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
)

func TestAHolderSendsAReadBackAfterBidsAndASignedBlocksPayloadBeforeThem(t *testing.T) {
	for readBack, want := range map[bool]host.Urgency{true: host.Background, false: host.Urgent} {
		b := newBench()
		b.Begin(b.Now, b.Wall, b.NetworkTime)
		b.Receive(host.Direct(3), &message.Fetch{Ref: bidOf(1).Ref(), ReadBack: readBack})
		effects := b.Finish(b.Receive)
		require.Len(t, effects, map[bool]int{true: 2, false: 1}[readBack], "a read-back is told that it is on its way")
		send, _ := effects[0].(host.SendPayload)
		require.Equal(t, want, send.Urgency)
		require.Equal(t, want, host.UrgencyOf(send.Message), "and so does a relay that forwards it")
	}
}

func TestNoPlaceIsGivenByRepliesThatMayLackBids(t *testing.T) {
	for _, partial := range []bool{false, true} {
		b := newBench()
		b.step(func() { b.ReadBack(1, key.Slot, bidOf(1).Rank.BlockHash, bidOf(1).Rank.Builder, 1) })
		b.votersHold(message.Located{Sure: true, Partial: partial}, bidOf(1))
		b.runFor(2 * choosePatience)
		require.Equal(t, partial, len(sent[*message.Fetch](b)) == 0)
	}
}

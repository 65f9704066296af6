package delivery

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/readback"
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
		b.runFor(2 * readback.ChoosePatience)
		require.Equal(t, partial, len(sent[*message.Fetch](b)) == 0)
	}
}

// awaitAnotherHolder has a holder say that it is sending, and send nothing. It returns how long that was waited for.
func awaitAnotherHolder(t *testing.T, readers int, staysUp bool) time.Duration {
	b := newBench()
	hear := func(holder message.Abilities) {
		own := message.Presence{}
		own.Voters[0] = holder
		b.Peers.Heard(1, &message.State{Asked: b.Stamp(), Presence: []message.Presence{own}}, b.Now)
	}
	hear(message.Answers)
	for range readers {
		b.step(func() { b.ReadBack(1, key.Slot, auction.Hash{}, auction.PublicKey{}, 0) })
	}
	b.votersHold(message.Located{}, bidOf(1))
	asked, start := len(sent[*message.Fetch](b)), b.Now
	b.step(func() { b.Receive(host.Direct(0), &message.Sending{Ref: bidOf(1).Ref()}) })
	for len(sent[*message.Fetch](b)) == asked && b.Tasks() > 0 {
		b.runFor(100 * ms)
		hear(map[bool]message.Abilities{true: message.Answers}[staysUp])
	}
	waited := b.Now - start
	b.runFor(time.Second)
	b.step(func() { b.ReceivePayload(host.Direct(3), &message.Fetched{ReadBack: true}, bidOf(1)) })
	b.runFor(ms)
	require.Equal(t, slices.Repeat([]host.Answer{{Request: 1, Bid: bidOf(1)}}, readers), emitted[host.Answer](b), "%d readers", readers)
	return waited
}

func TestAReadBackAsksAnotherHolderIfTheOneThatIsSendingFails(t *testing.T) {
	for _, readers := range []int{1, 5, readback.MaxReadBacks} {
		require.Greater(t, awaitAnotherHolder(t, readers, true), readback.SendPatience, "its copy may be damaged")
		require.Less(t, awaitAnotherHolder(t, readers, false), 500*ms, "it is dead")
	}
}

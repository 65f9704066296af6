package delivery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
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
		"unchecked":  {reply: message.Located{Staged: []auction.Bid{*bidOf(1)}}},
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

func TestASilentVoterIsNotTakenToHaveForgottenASale(t *testing.T) {
	b := newBench().asVoter()
	b.step(func() {
		b.Kept(Forgotten(key.Slot)[0])
		b.Recalled(key.Slot, bidOf(1).Rank.BlockHash)
	})
	question := *sent[*message.Locate](b)[0]
	for _, id := range []roster.RelayID{b.Self.ID, 0, 1, 2, 3, 4, 5} {
		reply := &message.Located{Locate: question, OnDisk: []auction.Bid{*bidOf(1)}, Sure: id/3 == 1}
		b.step(func() { b.Receive(host.Direct(id), reply) })
	}
	b.runFor(2 * recordLimit)
	require.Empty(t, emitted[PerhapsDelivered](b))
	require.Empty(t, emitted[Keep](b))
	require.Len(t, b.unrecorded, 1, "it looks again")
}

func TestASupposedSaleOfABlockWithTwoValuesStatesNeither(t *testing.T) {
	b := newBench().asVoter()
	b.step(func() {
		b.Kept(Forgotten(key.Slot)[0])
		b.Recalled(key.Slot, bidOf(1).Rank.BlockHash)
	})
	b.step(func() { b.Receive(host.Direct(b.Self.ID), &message.Located{Locate: *sent[*message.Locate](b)[0]}) })
	b.votersHold(message.Located{}, bidOf(1), bidOf(2))
	b.runFor(2 * recordPatience)
	rows := emitted[PerhapsDelivered](b)
	require.Len(t, rows, 1)
	require.True(t, rows[0].Contested)
}

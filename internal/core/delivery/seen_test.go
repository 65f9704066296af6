package delivery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
)

func TestAFollowerFetchesABlockSeenOnTheChainOnlyIfNobodyPublishesIt(t *testing.T) {
	signed := SignedBlock{Key: key, Root: auction.Hash{9}}
	for _, published := range []bool{true, false} {
		b := newBench()
		b.step(func() { b.Saw(1, signed) })
		b.step(func() { b.MergeClaim(message.Claimed{Slot: key.Slot, Roots: []auction.Hash{signed.Root}}) })
		b.runFor(standby - ms)
		require.Empty(t, emitted[host.Send](b))
		if published {
			b.step(func() {
				b.MergeClaim(message.Claimed{Slot: key.Slot, Roots: []auction.Hash{signed.Root}, Published: true})
			})
		}
		b.runFor(ms)
		require.Equal(t, published, len(emitted[host.Answer](b)) == 1)
		require.Equal(t, published, len(sent[*message.Locate](b)) == 0)
	}
}

func TestAFollowerDoesNotStandByForABlockThatNobodyHasClaimed(t *testing.T) {
	b := newBench()
	b.step(func() { b.Saw(1, SignedBlock{Key: key, Root: auction.Hash{9}}) })
	b.runFor(unclaimedStandby - ms)
	require.Empty(t, emitted[host.Send](b))
	b.runFor(ms)
	require.NotEmpty(t, sent[*message.Locate](b))
}

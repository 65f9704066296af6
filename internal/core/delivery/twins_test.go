package delivery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/release"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
)

var twin = auction.Key{Slot: key.Slot, Attributes: auction.Hash{2}}

func TestABlockUnlocksTheBidOfAnyAuctionThatItFits(t *testing.T) {
	alone, both := SignedBlock{Key: twin, Root: onChain.Root}, SignedBlock{Key: twin, Twins: []auction.Key{key}, Root: onChain.Root}
	for name, requests := range map[string][]SignedBlock{"known at once": {both}, "known by the second request": {alone, both}} {
		b := newGloasBench(0).asVoter()
		for i, signed := range requests {
			b.step(func() { b.Deliver(host.RequestID(i+1), signed, false, 0) })
		}
		b.everyNodeSays(emitted[Publish](b)[0], auction.Held)
		b.supply()
		b.grant(onChain)
		require.Len(t, b.releases(), 1, name)
		require.Empty(t, emitted[host.Answer](b), name)
	}
}

func TestABlockIsForwardedUnderItsBidsKey(t *testing.T) {
	b := newGloasBench(0)
	b.step(func() { b.Deliver(1, SignedBlock{Key: twin, Twins: []auction.Key{key}}, false, 0) })
	b.step(func() {
		b.Receive(host.Direct(8), &message.Located{Locate: *sent[*message.Locate](b)[0], Staged: []auction.Bid{*bidOf(1)}})
	})
	require.Equal(t, key, sent[*message.SignedBlock](b)[0].Key)
}

func TestAGloasBlockIsNoMismatchForAnAuctionThatIsNotKnownYet(t *testing.T) {
	for seal, want := range map[auction.Hash]*auction.Refusal{{}: release.UnknownTwin, {1}: release.Mismatch} {
		b := newGloasBench(0)
		b.step(func() { b.Deliver(1, SignedBlock{Key: twin, Seal: seal}, false, 0) })
		b.votersHold(message.Located{}, bidOf(1))
		require.Equal(t, []host.Answer{{Request: 1, Refusal: want}}, emitted[host.Answer](b))
		require.Empty(t, sent[*message.Claim](b))
	}
}

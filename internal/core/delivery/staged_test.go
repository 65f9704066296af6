package delivery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/locate"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/record"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/trust"
)

// wrongBody is staged under the trace of bidOf(1).
func wrongBody() *auction.Bid {
	bid := bidOf(1)
	bid.Root[0]++
	return bid
}

func TestAnUnmarkedCopyIsNotReadBack(t *testing.T) {
	b := newBench()
	b.step(func() { b.ReadBack(1, key.Slot, auction.Hash{}, auction.PublicKey{}, 0) })
	b.votersHold(message.Located{Staged: []auction.Bid{*bidOf(1)}})
	require.Equal(t, []host.Answer{{Request: 1, Refusal: locate.UnknownBid}}, emitted[host.Answer](b))
}

func TestAnUnmarkedCopyIsPublishedIfNoOtherIsKnownButNeverRecorded(t *testing.T) {
	b, signed := newBench(), SignedBlock{Key: key, Root: auction.Hash{9}}
	b.step(func() { b.Deliver(1, signed, false, 0) })
	b.votersHold(message.Located{Remembers: true, Staged: []auction.Bid{*bidOf(1)}})
	b.grant(signed)
	b.step(func() { b.ReceivePayload(host.Direct(0), &message.Fetched{}, bidOf(1)) })
	b.step(func() { b.Published(emitted[Publish](b)[0], auction.Broadcast, "") })
	require.Equal(t, []host.Answer{{Request: 1, Bid: bidOf(1)}}, emitted[host.Answer](b))
	b.runFor(record.RecordLimit)
	require.Empty(t, emitted[Delivered](b))
	require.Zero(t, b.Tasks())
}

func TestAWrongBodyGivesWayToTheValidOne(t *testing.T) {
	b, signed := newBench(), SignedBlock{Key: key, Root: auction.Hash{9}}
	b.step(func() { b.Deliver(1, signed, false, 0) })
	first := &message.Located{Locate: *sent[*message.Locate](b)[0], Staged: []auction.Bid{*wrongBody()}}
	b.step(func() { b.Receive(host.Direct(0), first) })
	b.step(func() { b.ReceivePayload(host.Direct(0), &message.Fetched{}, wrongBody()) })
	b.grant(signed)
	b.votersHold(message.Located{Staged: []auction.Bid{*bidOf(1)}, HeardOf: []auction.Bid{*bidOf(1)}})
	b.step(func() { b.ReceivePayload(host.Direct(0), &message.Fetched{}, wrongBody()) })
	require.Empty(t, emitted[Publish](b))
	b.step(func() { b.ReceivePayload(host.Direct(1), &message.Fetched{}, bidOf(1)) })
	require.Equal(t, bidOf(1), emitted[Publish](b)[0].Bid)
}

// The relays that served the better bid on collateral are cut off, and the rest have only its staged copies.
func TestNoValueIsStatedWhileAnotherCopyMayHaveBeenPledged(t *testing.T) {
	for lodging, want := range map[trust.Lodging]Delivered{trust.Within: guessOf(1, auction.Hash{9}), trust.Beyond: sureOf(1, auction.Hash{9})} {
		b := standingIn(KeptSale{})
		b.Lodged = func(*auction.Rank) trust.Lodging { return lodging }
		b.votersHold(message.Located{WholeDisk: true, Staged: []auction.Bid{*bidOf(2)}}, bidOf(1))
		b.runFor(2 * record.RecordPatience)
		require.Equal(t, []Delivered{want}, emitted[Delivered](b))
	}
}

package delivery

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/knownbug"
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
		require.Equal(t, []Delivered{{Bid: bidOf(want), Inferred: stated == 3, Contested: stated == 3}}, emitted[Delivered](b))
	}
}

// recordAfterWipes has a block signed at 2, and every copy of that bid lost. One of 1 is left.
func recordAfterWipes() []Delivered {
	b, signed := newBench(), SignedBlock{Key: key, Root: auction.Hash{9}}
	b.step(func() { b.Deliver(1, signed, false, 0) })
	wiped := &message.Located{Locate: *sent[*message.Locate](b)[0], OnDisk: []auction.Bid{*bidOf(1)}}
	for _, id := range slices.Concat(b.Roster.AllVoters(), b.followers()) {
		b.step(func() { b.Receive(host.Direct(id), wiped) })
	}
	b.grant(signed)
	b.step(func() { b.ReceivePayload(host.Direct(0), &message.Fetched{}, bidOf(1)) })
	b.step(func() { b.Published(emitted[Publish](b)[0], auction.Broadcast, "") })
	b.runFor(2 * recordPatience)
	return emitted[Delivered](b)
}

func TestNoValueIsSureIfEveryRelayMayHaveLostAnother(t *testing.T) {
	require.Equal(t, []Delivered{{Bid: bidOf(1), Inferred: true}}, recordAfterWipes())
}

func TestNoOtherValueIsStatedThoughTheSignedBidIsLost(t *testing.T) {
	var breach error
	if row := recordAfterWipes()[0]; !row.Contested {
		breach = fmt.Errorf("the proposer signed 2, and the row has %v", row.Bid.Rank.Value)
	}
	knownbug.Expect(t, "T11", breach)
}

package delivery

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/trust"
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
		row := sureOf(want, signed.Root)
		row.Sure = stated != 3
		require.Equal(t, []Delivered{row}, emitted[Delivered](b))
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

func TestNoOtherValueIsStatedThoughTheSignedBidIsLost(t *testing.T) {
	require.Equal(t, []Delivered{guessOf(1, auction.Hash{9})}, recordAfterWipes())
}

// standingIn returns a voter that has set about recording a sale of an earlier run.
func standingIn(sale KeptSale) *bench {
	b := newBench().asVoter()
	sale.Key, sale.Root, sale.Imported = key, auction.Hash{9}, true
	b.step(func() { b.Kept(sale); b.Tick() })
	b.step(func() { b.LookedUp(emitted[Lookup](b)[0], nil, nil, auction.Hash{}) })
	return b
}

func TestAValueInDoubtIsStatedOnceVotersWithTheirDisksAreBack(t *testing.T) {
	b := standingIn(KeptSale{})
	wiped := &message.Located{Locate: *sent[*message.Locate](b)[0], OnDisk: []auction.Bid{*bidOf(1)}}
	for id := range roster.RelayID(6) {
		b.step(func() { b.Receive(host.Direct(id), wiped) })
	}
	b.runFor(2 * recordPatience)
	require.Equal(t, []Delivered{guessOf(1, auction.Hash{9})}, emitted[Delivered](b))
	b.effects = nil
	b.runFor(3 * slotDuration)
	require.Empty(t, b.effects)
	b.step(func() { b.hears(message.Answers, message.Answers, message.Answers); b.Tick() })
	b.step(func() { b.LookedUp(emitted[Lookup](b)[0], nil, nil, auction.Hash{}) })
	b.votersHold(message.Located{WholeDisk: true}, bidOf(1))
	require.Equal(t, []Delivered{sureOf(1, auction.Hash{9})}, emitted[Delivered](b))
}

func TestAStagedCopysValueIsGivenOnlyIfSomethingShowsThatItWasOffered(t *testing.T) {
	root, two := auction.Hash{9}, auction.Span{Least: auction.Wei(2), Most: auction.Wei(2)}
	for name, c := range map[string]struct {
		sale   KeptSale
		staged *auction.Bid
		want   Delivered
	}{
		"nothing does":       {KeptSale{}, bidOf(2), Delivered{Bid: bidOf(2), Root: root, TraceOnly: true}},
		"a cap hides it":     {KeptSale{Sale: message.Sale{Worth: two}}, bidOf(3), Delivered{Bid: bidOf(3), Root: root, Value: two.Least, TraceOnly: true}},
		"the block names it": {KeptSale{Sale: message.Sale{Worth: two}}, bidOf(2), Delivered{Bid: bidOf(2), Root: root, Value: two.Least, Sure: true, TraceOnly: true}},
		"it was pledged":     {KeptSale{Valid: []auction.Hash{bidOf(2).ID}}, bidOf(2), Delivered{Bid: bidOf(2).AsPledged(true), Root: root, Value: two.Least, Sure: true}},
	} {
		b := standingIn(c.sale)
		b.Lodged = func(*auction.Rank) trust.Lodging { return trust.Within }
		b.votersHold(message.Located{WholeDisk: true, Staged: []auction.Bid{*c.staged}})
		b.runFor(2 * recordPatience)
		require.Equal(t, []Delivered{c.want}, emitted[Delivered](b), name)
	}
}

func TestADiskVouchesOnlyForSlotsThatOpenedAfterItsRefill(t *testing.T) {
	for refilledAt, want := range map[auction.Slot]bool{0: true, 7: true, 8: false, 11: false} {
		require.Equal(t, want, (&Lookup{Locate: message.Locate{Slot: 10}, RefilledAt: &refilledAt}).wholeDisk(), refilledAt)
	}
	require.False(t, (&Lookup{}).wholeDisk())
}

func TestARunThatBeganInASlotsBiddingDoesNotRememberItThoughClocksArePutBack(t *testing.T) {
	b := newBench()
	b.HeardChain(key.Slot)
	b.step(func() {
		b.LookedUp(Lookup{Locate: message.Locate{Slot: key.Slot}, asker: host.Direct(0)}, nil, nil, auction.Hash{})
	})
	require.True(t, b.RanSinceOpening(key.Slot))
	require.False(t, sent[*message.Located](b)[0].Remembers)
}

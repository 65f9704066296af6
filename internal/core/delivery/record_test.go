package delivery

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/locate"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/record"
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
	for _, id := range slices.Concat(b.Roster.AllVoters(), b.Followers()) {
		b.step(func() { b.Receive(host.Direct(id), wiped) })
	}
	b.grant(signed)
	b.step(func() { b.ReceivePayload(host.Direct(0), &message.Fetched{}, bidOf(1)) })
	b.step(func() { b.Published(emitted[Publish](b)[0], auction.Broadcast, "") })
	b.runFor(2 * record.RecordPatience)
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
	b.runFor(2 * record.RecordPatience)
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
		b.runFor(2 * record.RecordPatience)
		require.Equal(t, []Delivered{c.want}, emitted[Delivered](b), name)
	}
}

func TestARunThatBeganInASlotsBiddingDoesNotRememberItThoughClocksArePutBack(t *testing.T) {
	b := newBench()
	b.HeardChain(key.Slot)
	b.step(func() {
		b.LookedUp(Lookup{Locate: message.Locate{Slot: key.Slot}, Asker: host.Direct(0)}, nil, nil, auction.Hash{})
	})
	require.True(t, b.RanSinceOpening(key.Slot))
	require.False(t, sent[*message.Located](b)[0].Remembers)
}

// answerAgain plays the stand-in's next recording, in which the voters of some regions reply.
func (b *bench) answerAgain(t *testing.T, reply message.Located, regions ...roster.Region) []Delivered {
	b.effects = nil
	b.runFor(slotDuration)
	b.step(func() { b.hears(message.Answers, message.Answers, message.Answers); b.Tick() })
	require.NotEmpty(t, emitted[Lookup](b), "the voter has given up")
	b.step(func() { b.LookedUp(emitted[Lookup](b)[0], nil, nil, auction.Hash{}) })
	b.regionsReply(reply, regions...)
	b.runFor(record.RecordPatience + locate.Retry)
	return emitted[Delivered](b)
}

func (b *bench) regionsReply(reply message.Located, regions ...roster.Region) {
	reply.Locate = *sent[*message.Locate](b)[0]
	for _, region := range regions {
		for _, id := range b.Roster.Voters(region) {
			b.step(func() { b.Receive(host.Direct(id), &reply) })
		}
	}
}

// A voter answers while it recovers, which can outlast a recording, and can then vouch for nothing.
func TestAValueInDoubtIsStatedOnceVotersCanVouch(t *testing.T) {
	b, one := standingIn(KeptSale{}), []auction.Bid{*bidOf(1)}
	b.regionsReply(message.Located{OnDisk: one, Partial: true}, 0, 1, 2)
	b.runFor(record.RecordLimit + locate.Retry)
	require.Equal(t, []Delivered{guessOf(1, auction.Hash{9})}, emitted[Delivered](b))
	require.Equal(t, []Delivered{sureOf(1, auction.Hash{9})}, b.answerAgain(t, message.Located{OnDisk: one, WholeDisk: true}, 0, 1, 2))
}

func TestWhatAVoterSaidStillCountsOnceItsDiskIsLost(t *testing.T) {
	one := []auction.Bid{*bidOf(1)}
	for name, c := range map[string]struct {
		first []auction.Bid
		sure  bool
	}{
		"it had no other value": {one, true},
		"it had another":        {[]auction.Bid{*bidOf(1), *bidOf(2)}, false},
	} {
		t.Run(name, func(t *testing.T) {
			b := standingIn(KeptSale{})
			b.regionsReply(message.Located{OnDisk: c.first, WholeDisk: true}, 0)
			b.regionsReply(message.Located{}, 1)
			b.runFor(record.RecordPatience + locate.Retry)
			require.False(t, emitted[Delivered](b)[0].Sure)
			b.answerAgain(t, message.Located{}, 0)
			b.regionsReply(message.Located{OnDisk: one, WholeDisk: true}, 2)
			require.Equal(t, c.sure, emitted[Delivered](b)[0].Sure)
		})
	}
}

func TestWhatVotersSaidAtDeliveryStandsThoughTheyAreWipedBeforeTheImport(t *testing.T) {
	for whole, want := range map[bool]Delivered{true: sureOf(1, auction.Hash{9}), false: guessOf(1, auction.Hash{9})} {
		b, signed := newBench(), SignedBlock{Key: key, Root: auction.Hash{9}}
		b.step(func() { b.Deliver(1, signed, false, 0) })
		b.votersHold(message.Located{WholeDisk: whole}, bidOf(1))
		b.grant(signed)
		b.step(func() { b.ReceivePayload(host.Direct(0), &message.Fetched{}, bidOf(1)) })
		b.step(func() { b.Published(emitted[Publish](b)[0], auction.Relayed, "") })
		b.runFor(time.Second)
		require.Empty(t, emitted[Delivered](b))
		b.effects = nil
		b.step(func() {
			b.MergeClaim(message.Claimed{Slot: key.Slot, Imported: []auction.Hash{signed.Root}})
			b.Tick()
		})
		b.votersHold(message.Located{}, bidOf(1))
		b.runFor(2 * record.RecordPatience)
		require.Equal(t, []Delivered{want}, emitted[Delivered](b))
	}
}

// A voter that is recovering awaits itself, and is always in its own reach.
func TestARecordingIsNotTriedAgainWithoutAQuorumInReach(t *testing.T) {
	b := standingIn(KeptSale{})
	b.runFor(record.RecordLimit + locate.Retry)
	b.effects = nil
	b.runFor(slotDuration)
	b.step(func() { b.hears(message.Answers, 0, 0); b.Tick() })
	require.Zero(t, b.Tasks())
	b.step(func() { b.hears(message.Answers, message.Answers, 0); b.Tick() })
	require.NotEmpty(t, emitted[Lookup](b))
}

package delivery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/blame"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/notices"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

var aQuorum = []roster.RelayID{0, 1, 3, 4}

// testify has some voters say what their nodes make of the block just now.
func (b *bench) testify(verdict auction.Verdict, voters ...roster.RelayID) {
	m := &message.Testimony{Slot: key.Slot, Root: onChain.Root, Verdict: verdict, Final: b.Now >= b.SlotStart(key.Slot+1)-blame.ClosingTime}
	for _, id := range voters {
		b.step(func() { b.Receive(host.Direct(id), m) })
	}
}

// suspecting returns a voter that never had the block, a second into its slot. A quorum's nodes have dropped it.
func suspecting() *bench {
	b := afterVoting()
	b.runFor(time.Second)
	b.testify(auction.Dropped, aQuorum...)
	b.votersHold(message.Located{}, bidOf(1))
	return b
}

func TestABuilderIsBlamedOnlyIfAQuorumsNodesLackItsPayloadAsTheSlotEnds(t *testing.T) {
	for name, c := range map[string]struct {
		// early and far are what one more voter says, before the slot's end and at it.
		early, far, most auction.Verdict
		lack             []roster.RelayID
		published        bool
		atEnd, later     int
	}{
		"nobody answers":                {},
		"no quorum answers":             {most: auction.Dropped, lack: []roster.RelayID{0, 1, 2, 3}},
		"a quorum still lacks it":       {most: auction.Dropped, lack: aQuorum, atEnd: 1, later: 1},
		"a node imported it late":       {early: auction.Held, most: auction.Dropped, lack: aQuorum},
		"a far node has it":             {far: auction.Held, most: auction.InvalidPayload, lack: aQuorum},
		"a node never has done":         {far: auction.Unproven, most: auction.InvalidPayload, lack: aQuorum, later: 1},
		"a node found another fault":    {early: auction.Rejected, far: auction.Dropped, most: auction.Dropped, lack: aQuorum},
		"but another passed the block":  {early: auction.Rejected, published: true, most: auction.Dropped, lack: aQuorum, atEnd: 1, later: 1},
		"but engines blame the payload": {early: auction.Rejected, most: auction.InvalidPayload, lack: aQuorum, atEnd: 1, later: 1},
	} {
		b := suspecting()
		b.step(func() {
			b.MergeClaim(message.Claimed{Slot: key.Slot, Roots: []auction.Hash{onChain.Root}, Published: c.published})
		})
		b.runFor(slotDuration - 2*time.Second)
		b.testify(c.early, 8)
		b.runFor(time.Second - blame.ClosingTime)
		b.testify(c.most, c.lack...)
		b.runFor(blame.ClosingTime - ms)
		b.testify(c.far, 8)
		require.Empty(t, emitted[InvalidPayload](b), name)
		b.runFor(ms)
		require.Len(t, emitted[InvalidPayload](b), c.atEnd, name)
		b.runFor(slotDuration)
		require.Len(t, emitted[InvalidPayload](b), c.later, name)
		require.Empty(t, emitted[Delivered](b), name)
		require.Equal(t, host.Forever, b.NextWake(), name)
	}
}

func (b *bench) whyNotTake(key auction.Key, builder auction.PublicKey) *auction.Refusal {
	return blame.Grounds{LastSlot: new(SuspicionOn(b.Notices, key.Slot-1))}.WhyNotTake(&auction.Bid{Key: key, Rank: auction.Rank{Builder: builder}})
}

func TestASuspectBuilderMayBidOnlyOnItsOwnBlock(t *testing.T) {
	for _, ending := range []auction.Verdict{auction.Held, auction.Rejected} {
		voter, follower := suspecting(), newBench()
		gossip := func() { follower.step(func() { follower.MergeClaim(voter.Claims()[0]) }) }
		rank, beside := bidOf(1).Rank, auction.Key{Slot: key.Slot + 1, Parent: auction.Hash{7}}
		gossip()
		for _, b := range []*bench{voter, follower} {
			require.Equal(t, blame.Unproved, b.whyNotTake(beside, rank.Builder))
			require.Len(t, emitted[notices.Heard](b), 1)
			require.Nil(t, b.whyNotTake(beside, auction.PublicKey{1}))
			require.Nil(t, b.whyNotTake(auction.Key{Slot: beside.Slot, Parent: rank.BlockHash}, rank.Builder))
			require.Nil(t, b.whyNotTake(auction.Key{Slot: beside.Slot + 1, Parent: beside.Parent}, rank.Builder))
		}
		voter.testify(ending, 8)
		gossip()
		for _, b := range []*bench{voter, follower} {
			require.Nil(t, b.whyNotTake(beside, rank.Builder))
			require.Len(t, emitted[notices.Heard](b), 2)
		}
	}
}

func TestAPublishedBlockIsAnsweredAtOnceAndRecordedOnlyOnceImported(t *testing.T) {
	b := newBench()
	job := b.claimAndFetch(bidOf(1))
	b.step(func() { b.Published(job, auction.Relayed, "") })
	b.runFor(slotDuration + time.Second)
	require.Equal(t, []host.Answer{{Request: 1, Bid: bidOf(1)}}, emitted[host.Answer](b))
	require.Empty(t, emitted[Delivered](b))

	asked := emitted[Examine](b)[0]
	b.effects = nil
	b.step(func() { b.Examined(asked, auction.Broadcast) })
	b.votersHold(message.Located{Remembers: true}, bidOf(1))
	require.Equal(t, []Delivered{sureOf(1, auction.Hash{9})}, emitted[Delivered](b))
	require.Len(t, sent[*message.Testimony](b), 1)
}

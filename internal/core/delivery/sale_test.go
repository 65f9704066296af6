package delivery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/record"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/release"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
)

// afterVoting returns a voter that has granted a claim, and never had the block.
func afterVoting() *bench {
	b := newBench().asVoter()
	b.step(func() {
		b.Receive(host.Direct(1), &message.Claim{Slot: key.Slot, Root: onChain.Root, Sale: onChain.Sale()})
	})
	return b
}

// ownRecordsHave answers the voter's question to itself, and then any to its peers.
func (b *bench) ownRecordsHave(delivered auction.Hash) {
	lookup := emitted[Lookup](b)[0]
	lookup.Settled = delivered != auction.Hash{}
	b.step(func() { b.LookedUp(lookup, nil, nil, delivered) })
	if len(sent[*message.Locate](b)) > 0 {
		b.votersHold(message.Located{Remembers: true}, bidOf(1))
	}
}

func TestAVoterRecordsAClaimedBlockOnceItsNodeShowsItToBePublic(t *testing.T) {
	restarted := newBench().asVoter()
	restarted.step(func() { restarted.MergeClaim(afterVoting().Claims()[0]) })
	for _, b := range []*bench{afterVoting(), restarted} {
		b.runFor(time.Second)
		asked := emitted[Examine](b)[0]
		b.step(func() { b.Examined(Examine{Slot: key.Slot, Root: decoy.Root}, auction.Broadcast) })
		b.step(func() { b.Examined(asked, auction.Held) })
		require.Empty(t, emitted[Lookup](b))

		b.step(func() { b.Examined(asked, auction.Broadcast) })
		b.ownRecordsHave(auction.Hash{})
		require.Equal(t, []Delivered{sureOf(1, onChain.Root)}, emitted[Delivered](b))
		require.False(t, b.Claims()[0].Published, "the block may not have won the claim")
	}
}

func TestAVoterRecordsAPublishedBlockOnlyIfItHasNoRow(t *testing.T) {
	for _, row := range []auction.Hash{{}, bidOf(1).ID} {
		b := afterVoting()
		b.step(func() {
			b.MergeClaim(message.Claimed{Slot: key.Slot, Roots: []auction.Hash{onChain.Root}, Published: true, Imported: []auction.Hash{onChain.Root}})
		})
		b.runFor(record.SalePatience)
		b.ownRecordsHave(row)
		require.Equal(t, row == auction.Hash{}, len(emitted[Delivered](b)) == 1)
		require.Empty(t, emitted[Examine](b))
		require.Zero(t, b.Tasks())
	}
}

func TestAVoterVotesAgainOnceItsSaleIsOnDisk(t *testing.T) {
	b := afterVoting()
	kept := func() (all []bool) {
		for _, vote := range sent[*message.ClaimVote](b) {
			all = append(all, vote.Kept)
		}
		return all
	}
	b.step(func() { b.SaleSynced(emitted[Keep](b)[0], false) })
	b.step(func() {
		b.Receive(host.Direct(1), &message.Claim{Slot: key.Slot, Root: onChain.Root, Sale: onChain.Sale()})
	})
	require.Equal(t, []bool{false, false}, kept())
	b.step(func() { b.SaleSynced(emitted[Keep](b)[1], true) })
	require.Equal(t, []bool{false, false, true}, kept())
}

func TestAPayloadWaitsForAQuorumsDisksAsLongAsItCanAfford(t *testing.T) {
	for name, c := range map[string]struct {
		comesAt, waits time.Duration
		synced         bool
	}{"sound disks": {0, 10 * ms, true}, "stalled disks": {0, release.KeepPatience, false}, "a late block": {3400 * ms, 600*ms - release.PublishPatience, false}} {
		b, signed := newBench(), SignedBlock{Key: key, Root: auction.Hash{9}}
		b.runFor(c.comesAt)
		b.step(func() { b.Deliver(1, signed, false, 0) })
		b.votersHold(message.Located{Remembers: true}, bidOf(1))
		b.step(func() { b.ReceivePayload(host.Direct(0), &message.Fetched{}, bidOf(1)) })
		vote := message.ClaimVote{Asked: b.Stamp(), Claimed: message.Claimed{Slot: key.Slot, Roots: []auction.Hash{signed.Root}}}
		b.fromVoters(&vote)
		b.runFor(c.waits - ms)
		require.Empty(t, emitted[Publish](b), name)
		vote.Kept = c.synced
		b.fromVoters(&vote)
		b.runFor(ms)
		require.NotEmpty(t, emitted[Publish](b), name)
	}
}

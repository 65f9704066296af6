package delivery

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/env"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/release"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/level"
	"github.com/tollgate-relay/tollgate/internal/core/message"
)

var onChain = SignedBlock{Key: key, Root: auction.Hash{9}}

// newGloasBench has mainnet's deadlines, and is so far into the slot.
func newGloasBench(into time.Duration) *bench {
	b := newBench()
	b.AttestationsDue = func(auction.Slot) time.Duration { return 3 * time.Second }
	b.PayloadDue = func(auction.Slot) time.Duration { return 6 * time.Second }
	b.step(func() { b.Window.Ensure(key) })
	b.runFor(into)
	b.effects = nil
	return b
}

func (b *bench) sees(supported bool) {
	b.step(func() { b.Sighted(Sighting{Slot: key.Slot, Root: onChain.Root, Block: &onChain, Supported: supported}) })
}

// prepare gives a block its payload, and has voters say that they have no block for the slot.
func (b *bench) prepare() {
	b.votersHold(message.Located{}, bidOf(1))
	b.fromVoters(&message.ClaimVote{Asked: b.Stamp(), Claimed: message.Claimed{Slot: key.Slot}})
	b.step(func() { b.ReceivePayload(host.Direct(0), &message.Fetched{}, bidOf(1)) })
}

// releases returns the jobs that had a payload.
func (b *bench) releases() []Publish {
	return slices.DeleteFunc(emitted[Publish](b), func(job Publish) bool { return job.Alone() })
}

func TestNodesAreAskedUntilTheEnvelopeIsOutOrDue(t *testing.T) {
	b := newGloasBench(0)
	b.runFor(slotDuration)
	require.Len(t, emitted[Look](b), int(6*time.Second/release.LookEvery)-1)

	b = newGloasBench(time.Second)
	b.step(func() { b.MergeClaim(message.Claimed{Slot: key.Slot, Roots: []auction.Hash{{1}}, Published: true}) })
	b.runFor(slotDuration)
	require.Empty(t, emitted[Look](b))
}

func TestABlockThatIsNearlyLateIsBroadcastAloneAndRevealedOnlyOnVotes(t *testing.T) {
	for _, supported := range []bool{true, false} {
		b := newGloasBench(2980 * ms)
		b.step(func() { b.Deliver(1, onChain, false, 0) })
		require.Len(t, emitted[Publish](b), 1)
		alone := emitted[Publish](b)[0]
		require.Nil(t, alone.Bid)
		b.step(func() { b.Published(alone, auction.Held, "") })
		b.prepare()
		b.runFor(time.Second)
		require.True(t, emitted[Look](b)[0].Support)
		require.Empty(t, b.releases())

		if b.sees(supported); supported {
			b.grant(onChain)
			require.Equal(t, b.SlotStart(key.Slot)+6*time.Second, b.releases()[0].By)
		} else {
			b.runFor(env.DeliveryLimit)
			require.Empty(t, b.releases())
			require.Equal(t, release.SignedLate, emitted[host.Answer](b)[0].Refusal)
		}
	}
}

func TestAFuluBlockNeedsTimeToSpread(t *testing.T) {
	for at, late := range map[time.Duration]bool{3500 * ms: false, 3501 * ms: true} {
		b := newBench()
		b.runFor(at)
		b.step(func() { b.Deliver(1, onChain, false, 0) })
		b.prepare()
		require.Equal(t, late, len(emitted[host.Answer](b)) == 1)
	}
}

func TestATimelyBlockThatWasHeldUpIsReleasedOnlyIfItIsPublic(t *testing.T) {
	b := newBench()
	b.step(func() { b.Window.Ensure(key) })
	b.runFor(3400 * ms)
	b.step(func() { b.Deliver(1, onChain, false, 0) })
	b.runFor(2 * time.Second)
	b.prepare()
	b.grant(onChain)
	require.Empty(t, emitted[Publish](b))
	require.NotEmpty(t, emitted[Look](b))
	b.step(func() { b.Sighted(Sighting{Slot: key.Slot, Root: onChain.Root, Supported: true}) })
	require.Len(t, emitted[Publish](b), 1)
}

func TestAFollowerFetchesABlockSeenOnTheChainOnlyIfNobodyPublishesIt(t *testing.T) {
	for _, published := range []bool{true, false} {
		b := newGloasBench(0)
		b.sees(false)
		b.step(func() { b.MergeClaim(message.Claimed{Slot: key.Slot, Roots: []auction.Hash{onChain.Root}}) })
		b.runFor(release.Standby - ms)
		require.Empty(t, emitted[host.Send](b))
		if published {
			b.step(func() {
				b.MergeClaim(message.Claimed{Slot: key.Slot, Roots: []auction.Hash{onChain.Root}, Published: true})
			})
		}
		b.runFor(ms)
		require.Equal(t, published, len(emitted[Followed](b)) == 1)
		require.Equal(t, published, len(sent[*message.Locate](b)) == 0)
	}
}

func TestAFollowerDoesNotStandByForABlockThatNobodyHasClaimed(t *testing.T) {
	b := newGloasBench(0)
	b.sees(false)
	b.runFor(release.UnclaimedStandby - ms)
	require.Empty(t, emitted[host.Send](b))
	b.runFor(ms)
	require.NotEmpty(t, sent[*message.Locate](b))
}

type replacedNode struct{ soundNode }

func (replacedNode) HandedOver(auction.Slot) bool { return true }

func TestAReplacedRosterLeavesItsSuccessorsBlocksAlone(t *testing.T) {
	b := newGloasBench(0).asVoter()
	b.Node = replacedNode{}
	b.sees(true)
	require.Zero(t, b.Tasks())
	b.runFor(slotDuration)
	require.Empty(t, b.effects)
}

type rebootedNode struct{ soundNode }

func (rebootedNode) Vouches(auction.Slot) bool { return false }

func TestAVoterThatHasForgottenTheAuctionStillLooksForTheSlotsBlock(t *testing.T) {
	for _, b := range []*bench{newBench(), newGloasBench(0)} {
		b.Node = rebootedNode{}
		b.asVoter().step(b.Tick)
		b.runFor(release.LookEvery)
		require.Equal(t, key.Slot, emitted[Look](b)[0].Slot)
	}
}

func TestAFollowerLooksForTheRivalThatItsNodeSpeaksOf(t *testing.T) {
	b := newBench()
	b.Level = level.Facts
	b.step(func() { b.Window.Ensure(key) })
	job := b.claimAndFetch(bidOf(1))
	require.Empty(t, emitted[Look](b))
	job.Accused = true
	b.step(func() { b.Published(job, auction.Rejected, "") })
	require.NotEmpty(t, emitted[Look](b))
}

package delivery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/blame"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/env"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/locate"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/readback"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/release"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/window"
)

const (
	ms           = time.Millisecond
	slotDuration = 12 * time.Second
)

var key = auction.Key{Slot: 2, Attributes: auction.Hash{1}}

// bidOf returns a bid for the one block that these tests have.
func bidOf(wei byte) *auction.Bid {
	return &auction.Bid{ID: auction.Hash{wei}, Key: key, Rank: auction.Rank{Value: auction.Wei(uint64(wei))}}
}

func sureOf(wei byte, root auction.Hash) Delivered {
	return Delivered{Bid: bidOf(wei), Root: root, Value: auction.Wei(uint64(wei)), Sure: true}
}

func guessOf(wei byte, root auction.Hash) Delivered {
	row := sureOf(wei, root)
	row.Sure = false
	return row
}

// soundNode may always vote.
type soundNode struct{}

func (soundNode) Vote(auction.Slot) bool { return true }

func (soundNode) MayHasten(auction.Slot) bool { return true }

func (soundNode) Vouches(auction.Slot) bool { return true }

func (soundNode) Witnessed(auction.Slot) bool { return true }

func (soundNode) Inherited(auction.Slot) bool { return false }

func (soundNode) HandedOver(auction.Slot) bool { return false }

func (soundNode) Fenced(auction.Slot) bool { return false }

func (soundNode) TellFollowers(message.Message) {}

func (soundNode) FeedVouches() bool { return true }

func (soundNode) FeedConnected() bool { return true }

// bench is one follower as its slot starts. The test plays every other relay.
type bench struct {
	*Deliverer
	effects []host.Effect
}

func newBench() *bench {
	members := []roster.Member{{ID: 9}}
	for id := range roster.RelayID(9) {
		members = append(members, roster.Member{ID: id, Region: roster.Region(id / 3), Voter: true})
	}
	r, err := roster.New(members)
	if err != nil {
		panic(err)
	}
	h := host.New(r, r.Followers(0)[0], slotDuration, 1, 0)
	b := &bench{Deliverer: New(h, window.New(h, func() {}), soundNode{})}
	b.Now = b.SlotStart(key.Slot)
	return b
}

func (b *bench) step(event func()) {
	b.Begin(b.Now, b.Now, b.Now)
	event()
	b.effects = append(b.effects, b.Finish(b.Receive)...)
}

func (b *bench) runFor(span time.Duration) {
	end := b.Now + span
	for b.NextWake() <= end {
		b.Now = max(b.Now, b.NextWake())
		b.step(func() { b.Woke(); b.Tick() })
	}
	b.Now = end
}

func (b *bench) fromVoters(m message.Message) {
	for _, id := range b.Roster.AllVoters() {
		b.step(func() { b.Receive(host.Direct(id), m) })
	}
}

func (b *bench) votersHold(reply message.Located, bids ...*auction.Bid) {
	reply.Locate = *sent[*message.Locate](b)[0]
	for _, bid := range bids {
		reply.OnDisk = append(reply.OnDisk, *bid)
	}
	b.fromVoters(&reply)
}

func (b *bench) grant(signed SignedBlock) {
	b.fromVoters(&message.ClaimVote{Asked: b.Stamp(), Claimed: message.Claimed{Slot: key.Slot, Roots: []auction.Hash{signed.Root}}, Kept: true})
}

// claimAndFetch brings a signed block to the point of being published.
func (b *bench) claimAndFetch(bid *auction.Bid) Publish {
	signed := SignedBlock{Key: key, Root: auction.Hash{9}}
	b.step(func() { b.Deliver(1, signed, true, 0) })
	b.votersHold(message.Located{Remembers: true}, bid)
	b.grant(signed)
	b.step(func() { b.ReceivePayload(host.Direct(0), &message.Fetched{}, bid) })
	return emitted[Publish](b)[0]
}

func emitted[E any](b *bench) (found []E) {
	for _, effect := range b.effects {
		if e, ok := effect.(E); ok {
			found = append(found, e)
		}
	}
	return found
}

func sent[M message.Message](b *bench) (found []M) {
	for _, send := range emitted[host.Send](b) {
		if m, ok := send.Message.(M); ok {
			found = append(found, m)
		}
	}
	return found
}

func TestABlockOfOtherAttributesClaimsNothing(t *testing.T) {
	b := newBench()
	b.step(func() { b.Deliver(1, SignedBlock{Key: key.Bare()}, true, 0) })
	b.votersHold(message.Located{}, bidOf(1))
	require.Equal(t, []host.Answer{{Request: 1, Refusal: release.Mismatch}}, emitted[host.Answer](b))
	require.Empty(t, sent[*message.Claim](b))
	require.Empty(t, sent[*message.Fetch](b))
}

func TestVerdicts(t *testing.T) {
	for verdict, want := range map[auction.Verdict]struct {
		code   auction.Code
		blames int
	}{
		auction.Unreachable:    {auction.Unavailable, 0},
		auction.Unproven:       {auction.Unavailable, 0},
		auction.Dropped:        {auction.Unavailable, 1},
		auction.Rejected:       {auction.BlockRejected, 0},
		auction.InvalidPayload: {auction.BlockRejected, 1},
	} {
		b := newBench().asVoter()
		job := b.claimAndFetch(bidOf(1))
		b.step(func() { b.Published(job, verdict, "") })
		b.fromVoters(&message.Published{Slot: key.Slot, Root: job.Root, Verdict: verdict})
		b.runFor(release.SubmitPause)
		b.step(func() { b.Published(job, verdict, "") })
		b.fromVoters(&message.Published{Slot: key.Slot, Root: job.Root, Verdict: verdict})
		b.runFor(slotDuration - release.SubmitPause - blame.ClosingTime)
		b.testify(verdict, b.Roster.AllVoters()...)
		b.supply()
		b.runFor(slotDuration)
		require.Equal(t, want.code, emitted[host.Answer](b)[0].Refusal.Code)
		require.Len(t, emitted[InvalidPayload](b), want.blames)
		require.Empty(t, emitted[Delivered](b))
	}
}

func TestNodesThatNeverVouchAreNotFlooded(t *testing.T) {
	b := newBench()
	job := b.claimAndFetch(bidOf(1))
	for answered := 0; b.Now < b.SlotStart(key.Slot)+env.DeliveryLimit-10*ms; b.runFor(10 * ms) {
		for ; answered < len(emitted[Publish](b)); answered++ {
			b.step(func() { b.Published(job, auction.Unproven, "") })
		}
		b.step(func() { b.Submit(host.Direct(1), job) })
	}
	require.InDelta(t, 7, len(emitted[Publish](b)), 1)
}

func TestNewsOfAPublicationOutranksAQuorumsRejection(t *testing.T) {
	b := newBench()
	job := b.claimAndFetch(bidOf(1))
	b.runFor(release.SubmitPause)
	b.fromVoters(&message.Published{Slot: key.Slot, Root: job.Root, Verdict: auction.Rejected})
	b.runFor(release.RejectAfter - release.SubmitPause - ms)
	b.step(func() {
		b.MergeClaim(message.Claimed{Slot: key.Slot, Roots: []auction.Hash{job.Root}, Published: true, Imported: []auction.Hash{job.Root}})
	})
	b.runFor(ms)
	require.Equal(t, []host.Answer{{Request: 1, Bid: bidOf(1)}}, emitted[host.Answer](b))
	require.Equal(t, []Delivered{sureOf(1, job.Root)}, emitted[Delivered](b))
}

// The nodes may have been importing the block, and the relay been cut off from the news since.
func TestEarlyRejectionsAloneRejectNothing(t *testing.T) {
	b := newBench()
	job := b.claimAndFetch(bidOf(1))
	b.fromVoters(&message.Published{Slot: key.Slot, Root: job.Root, Verdict: auction.Rejected})
	b.runFor(env.DeliveryLimit)
	require.Equal(t, []host.Answer{{Request: 1, Refusal: release.Undelivered}}, emitted[host.Answer](b))
}

func TestASilentHolderOfTwoBidsIsNotAskedTwiceBeforeAnotherIs(t *testing.T) {
	b := newBench()
	b.step(func() { b.Deliver(1, SignedBlock{Key: key}, true, 0) })
	b.votersHold(message.Located{}, bidOf(1), bidOf(2))
	b.runFor(2 * locate.FetchSlack)
	require.Equal(t, []roster.RelayID{0, 1, 2}, b.fetchedFrom())
}

// A holder sends round what is for a region whose voters it cannot hear, though the asker's link may be sound.
func TestAFetchGoesTheWayThatTheQuestionWent(t *testing.T) {
	b := newBench()
	b.step(func() { b.Deliver(1, SignedBlock{Key: key}, true, 0) })
	reply := &message.Located{Locate: *sent[*message.Locate](b)[0], OnDisk: []auction.Bid{*bidOf(1)}, Direct: true}
	b.step(func() { b.Receive(host.Route{Peer: 3, Hop: 6}, reply) })
	require.Len(t, sent[*message.Fetch](b), 1)
	require.Empty(t, sent[*message.Via](b))
}

func TestClaimsMergeInAnyOrder(t *testing.T) {
	one, other := message.Claimed{Roots: []auction.Hash{{1}}}, message.Claimed{Roots: []auction.Hash{{2}}}
	published := message.Claimed{Roots: one.Roots, Published: true}
	merged := published
	merged.Contested = true
	for _, order := range [][]message.Claimed{{one, other, published}, {other, published, one}, {published, one, other}} {
		b := newBench()
		for _, claim := range order {
			b.MergeClaim(claim)
		}
		require.Equal(t, []message.Claimed{merged}, b.Claims())
	}
}

func TestAReadBackIsTheDeliveredBidOrElseTheBest(t *testing.T) {
	for delivered, want := range map[auction.Hash]*auction.Bid{{}: bidOf(3), bidOf(2).ID: bidOf(2)} {
		b := newBench()
		b.step(func() { b.ReadBack(1, key.Slot, auction.Hash{}, auction.PublicKey{}, 0) })
		b.votersHold(message.Located{Delivered: delivered}, bidOf(1), bidOf(3), bidOf(2))
		require.Equal(t, []*message.Fetch{{Ref: want.Ref(), ReadBack: true}}, sent[*message.Fetch](b))
	}
}

func TestASlowReadBackAsksFewHolders(t *testing.T) {
	b := newBench()
	b.step(func() { b.ReadBack(1, key.Slot, auction.Hash{}, auction.PublicKey{}, 0) })
	b.votersHold(message.Located{}, bidOf(1))
	b.runFor(readback.ReadBackLimit)
	require.GreaterOrEqual(t, len(sent[*message.Fetch](b)), 3, "a holder may be dead")
	require.LessOrEqual(t, len(sent[*message.Fetch](b)), 6, "each sends the whole payload")
	require.Zero(t, b.Tasks())
}

func TestOnlyAHolderInAnotherRegionIsForwardedTheBlock(t *testing.T) {
	for holder, forwards := range map[roster.RelayID]int{0: 0, 3: 1} {
		b := newBench()
		b.step(func() { b.Deliver(1, SignedBlock{Key: key}, true, 0) })
		b.step(func() {
			b.Receive(host.Direct(holder), &message.Located{Locate: *sent[*message.Locate](b)[0], OnDisk: []auction.Bid{*bidOf(1)}})
		})
		b.runFor(time.Second)
		require.Len(t, sent[*message.SignedBlock](b), forwards)
	}
}

func TestAForwardedBlockIsClaimedAndGoesNoFurther(t *testing.T) {
	b := newBench()
	b.step(func() { b.Receive(host.Direct(0), &message.SignedBlock{Key: key}) })
	b.step(func() {
		b.Receive(host.Direct(3), &message.Located{Locate: *sent[*message.Locate](b)[0], OnDisk: []auction.Bid{*bidOf(1)}})
	})
	require.NotEmpty(t, sent[*message.Claim](b))
	b.runFor(env.DeliveryLimit)
	require.Empty(t, sent[*message.SignedBlock](b))
	require.Empty(t, emitted[host.Answer](b))
	require.Zero(t, b.Tasks())
}

// A peer whose window lags repeats such a claim in every reply.
func TestAClaimFromBeforeTheWindowWakesNothing(t *testing.T) {
	b := newBench()
	b.Window.Ensure(auction.Key{Slot: 9})
	b.Woke()
	b.MergeClaim(message.Claimed{Slot: 1, Roots: []auction.Hash{{1}}, Published: true})
	require.Empty(t, b.Claims())
	require.Equal(t, host.Forever, b.NextWake())
}

package admission

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
)

func TestABidThatComesToNothingCostsItsSenderItsCreditWhateverTheReason(t *testing.T) {
	for _, code := range []auction.Code{auction.BadPayload, auction.WrongFeeRecipient, auction.Unavailable, "one that nobody has thought of"} {
		r := newRelay()
		r.finish(r.offer(listed(1), 1), &auction.Refusal{Code: code})
		r.wait(ms)
		doubted := r.offer(listed(1), 2)
		require.Equal(t, Validate{Request: doubted}, r.jobs[1], "%s: it is checked before it may leave", code)
		r.finish(doubted, nil)
		r.wait(stall)
		r.offer(listed(1), 3)
		r.wait(stall)
		require.NotNil(t, r.jobs[2].Holders, "%s: a valid bid earns it back", code)
	}
}

func TestOnlyAMembersBytesLeaveUnchecked(t *testing.T) {
	r := newRelay()
	for _, from := range []Offer{unlisted("a", 9), unlisted("a", 9), inListedName("b", 1), inListedName("c", 1), inListedName("b", 2)} {
		request := r.offer(from, uint64(1+len(r.offered)))
		r.wait(time.Second)
		require.Equal(t, []Validate{{Request: request}}, r.jobs)
		r.asked()
		r.finish(request, nil)
		r.wait(longestFlight)
	}
	assert.Len(t, r.started, 5)
	r.offer(inListedName("b", 1), 10)
	assert.NotNil(t, r.jobs[0].Holders, "this address has bid validly under this key")
}

func TestAStrangersBidGoesNowhereUntilItIsValid(t *testing.T) {
	r := newRelay()
	request := r.offer(unlisted("a", 1), 1)
	require.Equal(t, []host.RequestID{request}, r.asked())
	r.stage(request)
	assert.Empty(t, r.staged)
	r.finish(request, nil)
	r.wait(stall)
	assert.Len(t, r.started, 1)
}

func TestASilentSimulatorProvesNobody(t *testing.T) {
	r := newRelay()
	r.finish(r.offer(inListedName("a", 1), 1), auction.Refuse(auction.Unavailable, "no answer"))
	r.wait(2 * doubt)
	next := r.offer(inListedName("a", 1), 2)
	assert.Equal(t, Validate{Request: next}, r.jobs[1])
}

func TestAStrangersBidIsUploadedOnlyIfItLeadsItsRegion(t *testing.T) {
	waits := func(rival uint64) time.Duration {
		r := newRelay()
		r.want(1, rival)
		r.offer(unlisted("a", 1), 5)
		for r.asked() == nil && r.Now < start+time.Second {
			r.want(1, rival)
			r.wait(ms)
		}
		return r.Now - start
	}
	assert.LessOrEqual(t, waits(1), stall+ms)
	assert.InDelta(t, maxUnproven*stall, waits(9), float64(stall), "a rival's claim that never fails holds it back only so long")
}

func TestNeitherKeysNorAddressesBuyMoreGrants(t *testing.T) {
	r := newRelay()
	for n := range 100 {
		r.offer(unlisted(fmt.Sprint(n), byte(n)), 1000)
	}
	require.Len(t, r.asked(), 1)
	honest := r.offer(listed(1), 1)
	r.wait(wantSpacing)
	assert.Equal(t, []host.RequestID{honest}, r.asked())
}

func TestTurnsGoToTheSenderThatHasUsedLeastAtItsClasssPace(t *testing.T) {
	r := newRelay()
	stalls := r.offer(unlisted("greedy", 1), 1000)
	for key := range byte(100) {
		r.offer(unlisted("greedy", key), 2000)
	}
	r.wait(slowAfter - ms)
	require.Equal(t, []host.RequestID{stalls}, r.asked(), "one address uploads one bid at a time, until that is slow")

	r.pools[stranger].work.charge(r.Now, 10*ms)
	r.finish(stalls, corrupt)
	honest := r.offer(unlisted("honest", 1), 1)
	r.wait(10 * ms)
	require.Equal(t, []host.RequestID{honest}, r.asked())
	r.wait(turnCost * coreShare)
	require.Len(t, r.asked(), 1)
}

func TestNewAddressesInAFewNetworksCannotFillTheLineAheadOfANewcomer(t *testing.T) {
	r := newRelay()
	for n := range 2000 {
		from := unlisted(fmt.Sprint(n), 1)
		from.Network = uint64(1 + n%199)
		r.offer(from, 1000)
	}
	r.wait(uploadPatience)
	r.asked()
	honest := r.offer(unlisted("honest", 1), 1)
	r.wait(2 * turnCost * coreShare)
	assert.Contains(t, r.asked(), honest)
	r.wait(waitLimit)
	assert.Empty(t, r.pools[stranger].crowds)
}

func TestForgeriesFromABuildersOwnAddressCannotBuryItsBid(t *testing.T) {
	r := newRelay()
	r.offer(inListedName("proxy", 1), 1000)
	honest := r.offer(inListedName("proxy", 1), 1)
	for range 3 {
		r.offer(inListedName("proxy", 1), 1000)
		r.wait(uploadPatience)
		if request := r.asked()[0]; request != honest {
			r.finish(request, corrupt)
			continue
		}
		return
	}
	t.Fatal("the honest bid was not asked for")
}

func TestFullQueuesLeaveRoomForANewcomerAndForABuildersBest(t *testing.T) {
	r := newRelay()
	for n := range 2 * poolOffers {
		r.offer(unlisted(fmt.Sprint(n%16), 1), uint64(10+n))
	}
	assert.Less(t, r.Waiting(onSale), poolOffers)
	assert.Equal(t, auction.Overloaded, r.refusals[16])
	for _, from := range []Offer{unlisted("0", 1), unlisted("newcomer", 1), listed(1)} {
		assert.NotContains(t, r.refusals, r.offer(from, 1e9))
	}
	r.wait(waitLimit)
	assert.Zero(t, r.Waiting(onSale))
}

func TestStrangersStoreNoMoreThanTheirShare(t *testing.T) {
	const span, size = 10 * time.Minute, 1_500_000
	stored := func(addresses int) (bytes int) {
		r := newRelay()
		for n := range int(span / (200 * ms)) {
			r.offer(unlisted(fmt.Sprint(n%addresses), 1), uint64(1+n))
			for _, request := range r.asked() {
				r.step(func() { r.Validated(request, r.uploadOf(request, size), nil, 0) })
			}
			r.wait(200 * ms)
		}
		return len(r.started) * (size + launchBytes)
	}
	share := StrangersBytesPerSecond * span.Seconds()
	assert.InEpsilon(t, share/2, stored(1), 0.03)
	assert.InEpsilon(t, share, stored(1000), 0.03)

	r := newRelay()
	r.hear(4, &message.Valid{StrangersBytes: 30 << 20})
	waits, goes := r.offer(unlisted("a", 1), 2), r.offer(listed(1), 1)
	r.wait(waitLimit)
	assert.Equal(t, auction.Overloaded, r.refusals[waits], "other relays' bids count too")
	assert.Equal(t, []host.RequestID{goes}, r.asked())
}

func TestAStrangerPaysForALongListOfOldPieces(t *testing.T) {
	r := newRelay()
	request := r.offer(unlisted("a", 1), 1)
	upload := r.uploadOf(request, 0)
	upload.Pieces = 1 << 16
	r.step(func() { r.Validated(request, upload, nil, 0) })
	assert.GreaterOrEqual(t, r.strangersDisk.owed(r.Now), diskTime(5*upload.Pieces))
}

func TestAStrangersBestBidWaitsForItsShareOfTheDisks(t *testing.T) {
	r := newRelay()
	r.hear(4, &message.Valid{StrangersBytes: 13 * StrangersBytesPerSecond})
	r.offer(unlisted("a", 1), 1)
	best := r.offer(unlisted("b", 2), 2)
	r.wait(time.Second - ms)
	require.Empty(t, r.asked())
	r.wait(wantRefresh)
	require.Equal(t, []host.RequestID{best}, r.asked())
	r.finish(best, nil)
	r.wait(wantRefresh)
	assert.Equal(t, []auction.Rank{rank(2, 2)}, r.started)
}

func TestOnlyMembersAreRememberedOnceIdle(t *testing.T) {
	r := newRelay()
	r.finish(r.offer(unlisted("a", 1), 1), corrupt)
	r.wait(wantSpacing)
	r.finish(r.offer(listed(1), 1), corrupt)
	assert.Len(t, r.accounts, 1)
	r.wait(memory)
	r.step(r.Forget)
	assert.Empty(t, r.accounts)
}

package admission

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/knownbug"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
)

// waitBehindHangingBids has one address send 50 top bids a second that each hang the simulator for 2 s, under so many keys.
// It returns how long an honest builder's bid from that address waits for its upload, up to its limit.
func waitBehindHangingBids(t *testing.T, keys int) time.Duration {
	const hang, gap, honestAt = 2 * time.Second, 20 * ms, 4100 * ms
	r, hung, honest := newRelay(), map[host.RequestID]time.Duration{}, ^host.RequestID(0)
	for n := 0; r.Now < start+honestAt+waitLimit; n++ {
		if r.Now == start+honestAt {
			honest = r.offer(unlisted("proxy", 0), 5000)
		}
		from := unlisted("proxy", 1)
		from.Rank.Builder[1], from.Rank.Builder[2] = byte(n%keys), byte(n%keys>>8)
		r.offer(from, uint64(1e6+n))
		r.offer(from, 1) // so that the honest bid is not the lowest either
		r.wait(gap)
		asked := r.asked()
		if slices.Contains(asked, honest) {
			break
		}
		for _, request := range asked {
			hung[request] = r.Now + hang
		}
		require.LessOrEqual(t, len(hung), 2, "keys buy no more uploads")
		for request, until := range hung {
			if r.Now >= until {
				delete(hung, request)
				r.finish(request, auction.Refuse(auction.Unavailable, "no verdict"))
			}
		}
	}
	return r.Now - start - honestAt
}

func TestABuilderWhoseBidsHangHoldsUpNoOtherAtItsAddress(t *testing.T) {
	assert.Less(t, waitBehindHangingBids(t, 1), 100*ms)
}

func TestBidsThatHangUnderEverNewKeysHoldUpNoOtherAtTheirAddress(t *testing.T) {
	var breach error
	if waited := waitBehindHangingBids(t, 1<<16); waited > 1200*ms {
		breach = fmt.Errorf("the honest bid had not been asked for after %v", waited)
	}
	knownbug.Expect(t, "S8", breach)
}

func TestASlowBidHoldsUpNoOtherKeyAtItsAddressBeforeItHasFailed(t *testing.T) {
	r := newRelay()
	slow := r.offer(unlisted("proxy", 1), 100)
	next, honest := r.offer(unlisted("proxy", 1), 200), r.offer(unlisted("proxy", 2), 50)
	r.wait(slowAfter - ms)
	require.Equal(t, []host.RequestID{slow}, r.asked())
	r.wait(2 * wantRefresh)
	require.Equal(t, []host.RequestID{honest}, r.asked())

	r.offer(unlisted("proxy", 3), 60)
	r.wait(2 * slowAfter)
	require.Empty(t, r.asked(), "keys buy no more uploads")

	r.finish(slow, nil)
	assert.False(t, r.isSuspect(stranger, &r.offered[slow]), "it was only slow")
	r.finish(honest, nil)
	r.wait(2 * uploadPatience)
	assert.Contains(t, r.asked(), next)
}

func TestAnAddressHasOneShareOfTheDisksForBothItsAccounts(t *testing.T) {
	r := newRelay()
	r.finish(r.offer(unlisted("a", 1), 1), corrupt)
	first := r.accountOf(new(unlisted("a", 2)))
	second := r.accountOf(new(unlisted("a", 1)))
	require.NotSame(t, first, second)
	first.disk.charge(r.Now, 2*strangersAhead)
	assert.True(t, r.diskIsSpent(second))
}

package ledger

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

func (n aging) wipeInTurn(voters ...roster.RelayID) {
	for _, id := range voters {
		n.wipe(id, 1060)
		n.relays[id].learnMissed(n.t.Context(), new(deletions))
	}
}

func TestWipedVotersLearnWhatAShorterRetentionDeleted(t *testing.T) {
	n := newAging(t, 500)
	n.reach(1051)
	n.wipeInTurn(0, 1)
	n.requireRefused(auction.Expired, inSlot(950))
	require.Empty(t, n.find(Received, inSlot(951)))
}

func TestOneVotersRetentionIsNotPassedOn(t *testing.T) {
	n := aging{newNetwork(t), t, 0}
	require.NoError(t, n.relays[2].config.Store.DeleteBefore(951))
	n.wipeInTurn(0, 1)
	require.Empty(t, n.find(Received, inSlot(950)))
}

func TestVotersThatAreWipedTogetherDoNotVouchForEachOther(t *testing.T) {
	n := newAging(t, 500)
	n.reach(1051)
	n.wipe(1, 1060)
	n.wipeInTurn(0)
	n.relays[1].learnMissed(t.Context(), new(deletions))
	n.requireRefused(auction.Expired, inSlot(950))
}

// A folder of v0.6.0 first asks what it missed when it is upgraded.
func TestWhatHasExpiredSinceARefillWasNotMissed(t *testing.T) {
	n := newAging(t, 500)
	for _, r := range n.relays {
		require.NoError(t, r.config.Store.SetWholeFrom(990))
	}
	n.reach(1001)
	n.reach(1080)
	for _, r := range n.relays {
		r.learnMissed(t.Context(), new(deletions))
	}
	n.reach(1081)
	require.Equal(t, []int64{30, 20, 10}, n.find(Received, inSlot(950)))
}

func TestOneVotersRetentionIsNotPassedOnToDisksThatHadThePast(t *testing.T) {
	n := newNetwork(t)
	n.bid(950, 0, 10, 0, 1)
	require.NoError(t, n.relays[2].config.Store.DeleteBefore(951))
	for _, filledAt := range []auction.Slot{0, 1060} {
		for _, r := range n.relays {
			require.NoError(t, r.config.Store.SetWholeFrom(filledAt))
		}
		for _, r := range n.relays {
			r.learnMissed(t.Context(), new(deletions))
		}
	}
	require.Equal(t, []int64{10}, n.find(Received, inSlot(950)))
}

// expireWithoutRelay2 has the other voters delete a bid, and look as their Run would.
func expireWithoutRelay2(t *testing.T) aging {
	n := aging{newNetwork(t), t, 0}
	n.bid(950, 0, 10, 0, 1)
	n.links.SetDown(true, 2)
	for _, r := range n.relays[:2] {
		require.NoError(t, r.config.Store.DeleteBefore(951))
		r.learnLapsed(t.Context())
	}
	n.links.SetDown(false, 2)
	return n
}

func TestAVoterThatWasAwayVouchesForNoSlotThatExpiredMeanwhile(t *testing.T) {
	n := expireWithoutRelay2(t)
	n.wipeInTurn(0)
	n.requireRefused(auction.Expired, inSlot(950))
}

func TestARelayThatWasAwayFindsOutWhatHasLapsed(t *testing.T) {
	n := expireWithoutRelay2(t)
	for slot, want := range map[auction.Slot]bool{950: true, 951: false} {
		lapsed, err := n.relays[2].HasLapsed(t.Context(), slot)
		require.NoError(t, err)
		require.Equal(t, want, lapsed)
	}
	n.links.SetDown(true, 0)
	_, err := n.relays[2].HasLapsed(t.Context(), 951)
	requireRefusal(t, err, auction.Unavailable)
}

func TestOneVotersRetentionHasNotLapsedWhileTheOthersAreChecked(t *testing.T) {
	n := newNetwork(t)
	n.bid(950, 0, 10, 0, 1)
	require.NoError(t, n.relays[2].config.Store.DeleteBefore(951))
	for _, checking := range []bool{true, false} {
		n.refilling[0].Store(checking)
		n.refilling[1].Store(checking)
		n.relays[2].learnLapsed(t.Context())
	}
	for _, r := range n.relays {
		r.learnMissed(t.Context(), new(deletions))
		require.NoError(t, r.config.Store.SetWholeFrom(1060))
		r.learnMissed(t.Context(), new(deletions))
	}
	require.Equal(t, []int64{10}, n.find(Received, inSlot(950)))
}

func TestARefilledVoterVouchesForNoOldSlotUntilItHasHeardWhatLapsed(t *testing.T) {
	n := expireWithoutRelay2(t)
	n.wipe(0, 1060)
	n.links.SetDown(true, 1)
	once, stop := context.WithCancel(t.Context())
	stop()
	n.relays[0].watchMissed(once)
	n.requireRefused(auction.Unavailable, inSlot(950))
	n.links.SetDown(false, 1)
	n.relays[0].learnMissed(t.Context(), new(deletions))
	n.requireRefused(auction.Expired, inSlot(950))
	require.Empty(t, n.find(Received, inSlot(951)))
}

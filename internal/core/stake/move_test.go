package stake_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/stake"
)

func TestAMissJustBeforeAMoveStopsTheNewBuildersStake(t *testing.T) {
	b := &branch{tip: 34, delivered: map[auction.Slot]bool{34: false}, changed: 35}
	require.ErrorContains(t, b.audit(t, stake.Book{}).Admit(stake.Book{}, name(33), 1, maxBid), "payload for slot 34")
	b.tip = 35
	a := b.audit(t, stake.Book{})
	require.ErrorContains(t, a.WhyStopped(stake.Book{}), "slot 34 was missed")
	require.Zero(t, a.Owed, "the debt is the old builder's")
}

func TestABuilderThatIsYoungerThanTheBookLosesNoTakings(t *testing.T) {
	b := &branch{tip: 44, since: 32, delivered: map[auction.Slot]bool{26: true, 33: true}, changed: 42}
	require.EqualValues(t, 120, b.audit(t, stake.Book{Audited: 24, Takings: 100}).Takings)
}

func TestTheRunwayFollowsARiseButNotOneSale(t *testing.T) {
	runway := func(sold ...auction.Slot) (auction.Slot, bool) {
		b := &branch{tip: 200, delivered: map[auction.Slot]bool{}}
		for _, slot := range sold {
			b.delivered[slot] = true
		}
		a := b.audit(t, stake.Book{Audited: 188})
		a.Balance, a.Owed = stake.Reserve+1000, 0
		return a.Runway(maxBid)
	}
	for _, sold := range [][]auction.Slot{nil, {200}} {
		_, ends := runway(sold...)
		require.False(t, ends, "it spends under a gwei a slot")
	}
	slots, _ := runway(193, 194, 195, 196, 197, 198, 199, 200)
	require.EqualValues(t, (1000-maxBid)/10, slots)
	slots, _ = runway(185, 186, 187, 188)
	require.EqualValues(t, 1000-maxBid, slots, "older sales count towards the mean")

	slots, ends := stake.Account{Balance: stake.Reserve + maxBid - 1}.Runway(maxBid)
	require.True(t, ends)
	require.Zero(t, slots)
}

package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

func (n aging) wipeAndMend(id roster.RelayID) {
	n.wipeInTurn(id)
	n.reach(1061)
	require.Positive(n, n.relays[id].Pending())
	require.NoError(n, n.relays[id].mend(n.Context()))
	require.Zero(n, n.relays[id].Pending())
}

func TestTracesOutliveWipesInTurn(t *testing.T) {
	n := newAging(t, 500)
	n.reach(1051)
	for id := range roster.RelayID(3) {
		n.wipeAndMend(id)
	}
	n.links.SetDown(true, 0)
	require.Equal(t, []int64{30, 20, 10}, n.find(Received, inSlot(950)))
}

func TestListsOfSeveralPagesAreMendedWhole(t *testing.T) {
	n, rows := newAging(t, 500), make([]Row, 1700)
	for i := range rows {
		rows[i] = Row{ID: auction.Hash(auction.Wei(uint64(i))), Key: auction.Key{Slot: auction.Slot(940 + i/700)}}
	}
	require.NoError(t, n.relays[1].table.change(Received, addRow, rows[:900]))
	require.NoError(t, n.relays[2].table.change(Received, addRow, rows[900:]))
	n.reach(1051)
	n.wipeAndMend(0)
	held, err := n.relays[0].table.find(Query{Kind: Received, Newest: 949, Limit: maxScan})
	require.NoError(t, err)
	require.Len(t, held, len(rows))
}

func TestPartOfAListEarnsNoTenure(t *testing.T) {
	n := newAging(t, 500)
	n.reach(1051)
	n.wipeInTurn(0)
	n.wipeAndMend(1)
	require.NoError(t, n.relays[0].mend(t.Context()))
	n.requireRefused(auction.Expired, inSlot(950))
}

func TestMendingIsPendingWhileAnotherVoterCannotVouchYet(t *testing.T) {
	n := newAging(t, 500)
	n.refilling[1].Store(true)
	n.wipe(1, closedSlot)
	n.wipe(0, closedSlot)
	n.reach(closedSlot + 1)
	require.Error(t, n.relays[0].mend(t.Context()))
	require.Positive(t, n.relays[0].Pending())
}

func TestMendingDoesNotCountOnASilentDisk(t *testing.T) {
	var voters []roster.Member
	for id := range 5 {
		voters = append(voters, roster.Member{ID: roster.RelayID(id), Region: roster.Region(id), Voter: true})
	}
	members, err := roster.New(voters)
	require.NoError(t, err)
	kept := holding{Expiry: expiry{Below: 100, Tenures: []tenure{{0, 100, voters}}}}
	c := &coverage{newest: members, heard: map[roster.RelayID]holding{0: kept, 1: kept, 2: kept, 3: kept}}
	require.True(t, c.isFrail(50))
	c.note(4, kept)
	require.False(t, c.isFrail(50))
}

func TestAListThatNeedsASilentVoterIsPendingUntilThatIsGone(t *testing.T) {
	n := newAging(t, 500)
	n.reach(1051)
	n.wipeInTurn(0)
	n.reach(1061)
	n.links.SetDown(true, 2)
	require.Error(t, n.relays[0].mend(t.Context()))
	n.relays[0].config.Group.Waive([]roster.RelayID{2})
	require.NoError(t, n.relays[0].mend(t.Context()))
}

func TestTracesAreStillMendedOnceBidsAreKeptForEver(t *testing.T) {
	n := newAging(t, 500)
	n.reach(1051)
	for id := range roster.RelayID(3) {
		n.wipeInTurn(id)
		r := n.relays[id]
		r.config.TraceSlots, r.config.KeepFrom = 0, func(auction.Slot) auction.Slot { return 0 }
		r.tend(t.Context(), closedSlot)
		require.Positive(t, r.Pending())
		require.NoError(t, r.mend(t.Context()))
	}
	require.Equal(t, []int64{30, 20, 10}, n.find(Received, inSlot(950)))
}

func TestADiskInDoubtHoldsRetentionUntilItsListsAreSafe(t *testing.T) {
	n := newAging(t, 500)
	n.reach(1051)
	r := n.relays[0]
	require.False(t, r.HoldsRetention())
	for _, refilling := range []bool{true, false} {
		n.refilling[0].Store(refilling)
		require.True(t, r.HoldsRetention())
	}
	require.NoError(t, r.mend(t.Context()))
	require.False(t, r.HoldsRetention())
}

func TestAListIsFrailIfOneChangeOfRosterCouldEndIt(t *testing.T) {
	var voters []roster.Member
	for id := range roster.RelayID(5) {
		voters = append(voters, roster.Member{ID: id, Region: roster.Region(id), Voter: true})
	}
	members, err := roster.New(voters)
	require.NoError(t, err)
	c := &coverage{newest: members, heard: map[roster.RelayID]holding{}}
	for _, m := range voters {
		c.note(m.ID, holding{Expiry: expiry{Below: 951, Tenures: []tenure{{900, 951, voters}}}})
	}
	require.False(t, c.isFrail(950))
	require.True(t, c.without([]roster.RelayID{4}).isFrail(950))
}

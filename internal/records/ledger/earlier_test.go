package ledger

import (
	"encoding/json"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/bubble"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/records/replicated"
)

// leave gives a voter the rows and claims of an earlier release, and opens its ledger as this one first would.
func (n *network) leave(id roster.RelayID, rows []Row, claims map[string]any) {
	r := n.relays[id]
	require.NoError(n, r.table.change(Received, addRow, rows))
	require.NoError(n, r.table.db.Write(func(db *pebble.DB) error {
		for key, value := range claims {
			encoded, err := json.Marshal(value)
			require.NoError(n, err)
			require.NoError(n, db.Set([]byte(key), encoded, pebble.NoSync))
		}
		return db.Set(sweptKey, bigEndian(0), pebble.Sync)
	}))
	left, err := r.findEarlier()
	require.NoError(n, err)
	require.NoError(n, r.saveEarlier(left))
	r.earlier.Store(left)
}

// newEarlier has three expired bids of slot 950, each with a row at two voters.
func newEarlier(t *testing.T, claims func(id roster.RelayID, voters []roster.Member) map[string]any) aging {
	n, rows := aging{newNetwork(t), t, 500}, oneBlock(950, 10, 20, 30, 10)
	for id := range roster.RelayID(3) {
		n.leave(id, rows[id:id+2], claims(id, votersOf(n.links.Roster)))
		n.relays[id].config.TraceSlots = n.tracePeriod
		require.NoError(t, n.relays[id].config.Store.DeleteBefore(951))
	}
	return n
}

func retired(id roster.RelayID, voters []roster.Member) map[string]any {
	return map[string]any{"TENURES": storedTenures{List: []tenure{{900, 1001, voters}}, Retired: 951, RowsFrom: new(auction.Slot), Owner: &id}}
}

func firsthand(id roster.RelayID, voters []roster.Member) map[string]any {
	return map[string]any{"TENURES": storedTenures{Firsthand: []tenure{{900, 1000, marked(voters, false)}}, RowsFrom: new(auction.Slot), Owner: &id}}
}

func ofV060(wholeFrom, end auction.Slot) func(roster.RelayID, []roster.Member) map[string]any {
	return func(_ roster.RelayID, voters []roster.Member) map[string]any {
		return map[string]any{"TENURES": storedTenures{List: []tenure{{900, end, voters}}, Retired: 900, Growing: true, WholeFrom: wholeFrom}}
	}
}

func TestAnEarlierReleasesListsAreWholeOnlyIfItsTenuresSaySo(t *testing.T) {
	for name, c := range map[string]struct {
		claims func(roster.RelayID, []roster.Member) map[string]any
		whole  bool
	}{
		"last holders":                       {retired, true},
		"first holders":                      {firsthand, true},
		"v0.6.0":                             {ofV060(0, 1001), true},
		"v0.6.0 after a loss that it missed": {ofV060(800, 1001), false},
		"v0.6.0 before the bids had rows":    {ofV060(0, 951), false},
		"after a rollback": {func(id roster.RelayID, voters []roster.Member) map[string]any {
			return map[string]any{"TENURES": ofV060(800, 1001)(id, voters)["TENURES"], "TENURES-SPARE": firsthand(id, voters)["TENURES"]}
		}, true},
		"a first holder and a last one": {func(id roster.RelayID, voters []roster.Member) map[string]any {
			return []map[string]any{firsthand(0, voters), retired(1, voters), nil}[id]
		}, false},
		"one disk restored twice": {func(_ roster.RelayID, voters []roster.Member) map[string]any { return retired(0, voters) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			n := newEarlier(t, c.claims)
			check := func() {
				if c.whole {
					n.requireWhole()
				} else {
					n.requireRefused(auction.Expired, inSlot(950))
				}
				require.Equal(t, []int64{30, 20, 10}, n.find(Received, unfiltered))
			}
			check()
			n.reach(1052)
			for id := range roster.RelayID(3) {
				left, err := n.relays[id].table.find(All(Received))
				require.NoError(t, err)
				require.Empty(t, left)
				n.wipe(id, 1052)
			}
			check()
		})
	}
}

func TestOldRowsThatNeedASilentVoterWaitForIt(t *testing.T) {
	n := newEarlier(t, retired)
	n.wipe(0, closedSlot)
	n.links.SetDown(true, 1)
	n.reach(1052)
	n.requireRefused(auction.Unavailable, inSlot(950))
	n.requireRefused(auction.Unavailable, unfiltered)
	require.Positive(t, n.relays[2].Pending())
	n.links.SetDown(false, 1)
	n.reach(1054)
	n.requireWhole()
}

// On a real clock a busy machine can make a voter too slow to be waited for, which the next test is about.
func TestOldRowsOfManyPagesAreRecordedWhole(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, rows := aging{newNetwork(t), t, 500}, make([]Row, maxScan+2*closeRows+500)
		for i := range rows {
			rows[i] = Row{ID: auction.Hash(auction.Wei(uint64(i))), Key: auction.Key{Slot: auction.Slot(940 + min(i/700, 6))}}
		}
		for id, own := range [][]Row{rows[:9000], rows[9000:], nil} {
			n.leave(roster.RelayID(id), own, retired(roster.RelayID(id), votersOf(n.links.Roster)))
		}
		require.NoError(t, n.relays[2].closeAll(t.Context(), span{0, closedSlot}))
		held, err := n.relays[2].book.find(Query{Kind: Received, Newest: lastSlot, Limit: 2 * maxScan})
		require.NoError(t, err)
		require.Len(t, held, len(rows))
		_, whole, err := n.relays[2].book.contents()
		require.NoError(t, err)
		require.Equal(t, spans{{0, closedSlot}}, whole)

		n.wipe(1, closedSlot)
		require.Equal(t, n.relays[2].book.Digest(), n.relays[1].book.Digest())
	})
}

func TestAVoterThatWasNotHeardAtTheClosingAddsItsOldRows(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := aging{newNetwork(t), t, 500}
		rows := []Row{{ID: auction.Hash{1}, Key: auction.Key{Slot: 940}}, {ID: auction.Hash{2}, Key: auction.Key{Slot: 940}}}
		for id, own := range [][]Row{rows[:1], rows[1:], nil} {
			n.leave(roster.RelayID(id), own, retired(roster.RelayID(id), votersOf(n.links.Roster)))
		}
		held := func() []Row {
			found, err := n.relays[2].book.find(Query{Kind: Received, Newest: lastSlot, Limit: maxScan})
			require.NoError(t, err)
			return found
		}
		n.links.Ports[1].Down.Store(true)
		require.NoError(t, n.relays[2].closeAll(t.Context(), span{0, closedSlot}))
		require.Len(t, held(), 1)

		n.links.Ports[1].Down.Store(false)
		require.NoError(t, n.relays[1].book.Pull(t.Context(), 2))
		_, err := n.relays[1].tend(t.Context())
		require.NoError(t, err)
		require.NoError(t, n.relays[2].book.Pull(t.Context(), 1))
		require.Len(t, held(), 2)
	})
}

func TestADiskVouchesUnderItsRelaysNewKey(t *testing.T) {
	seated := func(ids ...roster.RelayID) (voters []roster.Member) {
		for region, id := range ids {
			voters = append(voters, roster.Member{ID: id, Region: roster.Region(region), Voter: true})
		}
		return voters
	}
	today, err := roster.New(seated(0, 3, 4))
	require.NoError(t, err)
	blank := holding{Unsure: spans{{0, 100}}}
	kept := func(owner roster.RelayID) holding {
		return holding{Unsure: blank.Unsure, Tenures: []tenure{tenure{0, 100, seated(0, 1, 2)}.inheritedFrom(owner)}}
	}
	judge := func(heard map[roster.RelayID]holding) error {
		return (&coverage{view: replicated.View{Roster: today}, heard: heard}).verdict(50)
	}
	require.NoError(t, judge(map[roster.RelayID]holding{0: blank, 3: kept(1), 4: kept(2)}))
	require.ErrorIs(t, judge(map[roster.RelayID]holding{0: blank, 3: kept(1), 4: kept(1)}), errExpired)
	require.ErrorIs(t, judge(map[roster.RelayID]holding{0: blank, 3: kept(1)}), errIncomplete)
}

func TestAnUpgradedVotersNewBookHasForgottenNothing(t *testing.T) {
	n := newNetwork(t)
	old := n.relays[0]
	require.NoError(t, old.table.db.Write(func(db *pebble.DB) error { return db.Delete(earlierKey, pebble.Sync) }))
	for _, counts := range []bool{true, false} { // the second time, it has lost the book
		require.NoError(t, n.relays[0].Close())
		require.NoError(t, os.RemoveAll(old.config.Dir+bookSuffix))
		n.start(0, old.config.Dir)
		require.Equal(t, counts, n.relays[0].book.Counts() == nil)
	}
}

// A slot may be closed while the voters that could vouch for it have no seat.
func TestOldRowsAreWholeOnceTheirVoterIsBack(t *testing.T) {
	n := newEarlier(t, retired)
	n.wipe(0, closedSlot)
	away := n.relays[1].earlier.Swap(new(earlier)) // as the follower that stands in has none
	n.reach(1052)
	n.requireRefused(auction.Expired, inSlot(950))

	n.relays[1].earlier.Store(away)
	n.requireWhole()
	n.reach(1054)
	left, err := n.relays[1].table.find(All(Received))
	require.NoError(t, err)
	require.Empty(t, left)
	n.requireWhole()
}

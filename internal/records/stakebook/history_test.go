package stakebook

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/stake"
	"github.com/tollgate-relay/tollgate/internal/records/replicated"
	"github.com/tollgate-relay/tollgate/internal/records/replicated/replicatedtest"
)

func TestANoteIsStoredWithTheBookInARecordThatEveryLevelKeeps(t *testing.T) {
	peers := replicatedtest.New(t, []roster.Member{{ID: 0, Voter: true}, {ID: 1, Region: 1, Voter: true}, {ID: 2, Region: 2, Voter: true}})
	config := replicated.Config{Dir: t.TempDir(), Roster: peers.Roster, Peers: peers.Ports[0]}
	table, err := Open(config, "coop", nil)
	require.NoError(t, err)
	news := stake.History{Tenures: []stake.Tenure{{From: 3, MaxBid: 9}}, Listings: []stake.Listing{{Index: 4}}, Strays: []auction.Slot{9}}
	table.Note(news)
	require.Error(t, table.Record(t.Context(), stake.Book{Audited: 32}), "no peer is up")
	peers.Settle(t)
	require.NoError(t, table.Close())

	table, err = Open(config, "coop", nil)
	require.NoError(t, err)
	defer table.Close()
	require.Equal(t, news, table.History())
	require.Equal(t, 2, table.Count())
	require.NoError(t, table.Each(func(record []byte) {
		_, isBook := decode(record)
		require.True(t, isBook || isPolicy(record) && stateOf(record).IsChosen())
	}))
}

func FuzzARecordFromAPeer(f *testing.F) {
	f.Add([]byte{0xa1, 0x06, 0x81, 0x09})
	f.Fuzz(func(t *testing.T, note []byte) {
		var table Table
		table.heed(note)
		table.heedNote(note)
		require.True(t, table.History().Has(table.History()))
	})
}

package stakebook_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/bubble"
	"github.com/tollgate-relay/tollgate/internal/core/stake"
	"github.com/tollgate-relay/tollgate/internal/records/replicated"
	"github.com/tollgate-relay/tollgate/internal/records/replicated/replicatedtest"
	"github.com/tollgate-relay/tollgate/internal/records/stakebook"
)

func TestAMissHoldsWithNoQuorumAndAfterARestart(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		peers := replicatedtest.New(t, replicatedtest.Members)
		config := replicated.Config{Dir: t.TempDir(), Roster: peers.Roster, Peers: peers.Ports[0]}
		table, err := stakebook.Open(config, "coop", nil)
		require.NoError(t, err)
		require.Error(t, table.Record(t.Context(), stake.Book{Missed: 9}), "no peer is up")
		require.Error(t, table.Record(t.Context(), stake.Book{Audited: 32, Takings: 5}))
		want := stake.Book{Audited: 32, Takings: 5, Missed: 9}
		require.Equal(t, want, table.Book())
		peers.Settle(t)
		require.NoError(t, table.Close())

		table, err = stakebook.Open(config, "coop", nil)
		require.NoError(t, err)
		require.Equal(t, want, table.Book())
		require.NoError(t, table.Close())
	})
}

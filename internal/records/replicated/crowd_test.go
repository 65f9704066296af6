package replicated

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/bubble"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/records/replicated/replicatedtest"
)

type agedGossip struct {
	Gossip
	age atomic.Int64
}

func (g *agedGossip) Age() time.Duration { return time.Duration(g.age.Load()) }

// lastOf returns the last of so many followers, whose gossip is stale.
func lastOf(t *testing.T, followers int) (*replicatedtest.Network, *Table, *agedGossip) {
	members, gossip := slices.Clone(replicatedtest.Members), &agedGossip{}
	for range followers - 1 {
		members = append(members, roster.Member{ID: roster.RelayID(len(members))})
	}
	n := replicatedtest.New(t, members)
	tables := []*Table{open(t, n, members[len(members)-1].ID, func(c *Config) { c.Group = &Group{Gossip: gossip} })}
	for _, voter := range n.Roster.AllVoters() {
		tables = append(tables, open(t, n, voter, func(*Config) {}))
	}
	for _, table := range tables {
		table.Refill(t.Context())
	}
	n.Settle(t)
	gossip.age.Store(int64(time.Second))
	return n, tables[0], gossip
}

func TestACrowdLeavesSlowVotersAloneAndComesBackInTurn(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, last, gossip := lastOf(t, 100)
		calls, key := &n.Ports[last.config.Self].Calls, record(1, 1)[:4]
		before := calls.Load()
		_, err := last.Lookup(t.Context(), list(key))
		require.Error(t, err)
		require.Error(t, put(t, last, record(1, 1)))

		gossip.age.Store(0)
		time.Sleep(100 * turnGap)
		require.Error(t, put(t, last, record(1, 1)), "the others go first")
		require.Equal(t, before, calls.Load())

		time.Sleep(10 * turnGap)
		require.NoError(t, put(t, last, record(1, 1)))
		n.Settle(t)
	})
}

func TestAFewFollowersAskTheVotersWhateverGossipSays(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, last, _ := lastOf(t, mostUnrationed)
		require.NoError(t, put(t, last, record(1, 1)))
		n.Settle(t)
	})
}

func TestRepeatedStallsKeepNoFollowerOut(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, last, gossip := lastOf(t, 100)
		var err error
		for range 3 {
			gossip.age.Store(int64(time.Second))
			require.Error(t, put(t, last, record(1, 1)))
			time.Sleep(time.Second)
			require.Error(t, put(t, last, record(1, 1)))
			gossip.age.Store(0)
			require.Error(t, put(t, last, record(1, 1)), "a stall is no part of the wait")
			time.Sleep(40 * turnGap)
			err = put(t, last, record(1, 1))
		}
		require.NoError(t, err)
		n.Settle(t)
	})
}

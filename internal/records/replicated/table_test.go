package replicated

import (
	"bytes"
	"context"
	"encoding/binary"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tollgate-relay/tollgate/internal/base/bubble"
	"github.com/tollgate-relay/tollgate/internal/base/codec"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/lab/shaper"
	"github.com/tollgate-relay/tollgate/internal/peer/rpc"
	"github.com/tollgate-relay/tollgate/internal/peer/transport/transporttest"
	"github.com/tollgate-relay/tollgate/internal/records/replicated/replicatedtest"
	"github.com/tollgate-relay/tollgate/internal/records/standing"
)

const follower = replicatedtest.Follower

// record makes a record of the tests' table, in which each key keeps its greatest value.
func record(key uint32, value byte) []byte {
	return append(binary.BigEndian.AppendUint32(nil, key), value)
}

func list(records ...[]byte) [][]byte { return records }

func open(t testing.TB, n *replicatedtest.Network, self roster.RelayID, adjust func(*Config)) *Table {
	config := Config{
		Name: "table", Dir: t.TempDir(), Self: self, Roster: n.Roster, Peers: n.Ports[self], Remember: 100,
		Key: func(record []byte) ([]byte, bool) { return record[:min(len(record), 4)], len(record) == 5 },
		Merge: func(a, b []byte) []byte {
			if bytes.Compare(a, b) < 0 {
				return b
			}
			return a
		},
	}
	adjust(&config)
	table, err := Open(config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, table.Close()) })
	return table
}

type cluster struct {
	*replicatedtest.Network
	relays []*Table
}

func newCluster(t testing.TB) *cluster {
	c := &cluster{Network: replicatedtest.New(t, replicatedtest.Members)}
	for _, m := range replicatedtest.Members {
		c.relays = append(c.relays, open(t, c.Network, m.ID, func(*Config) {}))
	}
	for _, r := range c.relays {
		r.Refill(t.Context())
	}
	return c
}

func put(t *testing.T, table *Table, records ...[]byte) error {
	_, err := table.Put(t.Context(), records)
	return err
}

func holds(table *Table, want []byte) bool {
	got, _ := table.Get(want[:4])
	return bytes.Equal(got, want)
}

func requireEventuallyHeld(t *testing.T, want []byte, tables ...*Table) {
	for _, table := range tables {
		require.Eventually(t, func() bool { return holds(table, want) }, time.Minute, 5*time.Millisecond, "relay %d", table.config.Self)
	}
}

func TestPushReachesEveryRelayAndAResendCostsNoCalls(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t)
		require.NoError(t, put(t, c.relays[5], record(1, 1)))
		requireEventuallyHeld(t, record(1, 1), c.relays...)

		c.Settle(t)
		before := c.Ports[5].Calls.Load()
		require.NoError(t, put(t, c.relays[5], record(1, 1)))
		require.Equal(t, before, c.Ports[5].Calls.Load())
	})
}

func TestPutSaysWhatAQuorumHoldsInstead(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t)
		require.NoError(t, put(t, c.relays[5], record(1, 1)))
		c.Settle(t)
		c.SetDown(true, 5)
		require.NoError(t, put(t, c.relays[0], record(1, 3)))
		for range 2 {
			instead, err := c.relays[5].Put(t.Context(), list(record(1, 2), record(2, 1)))
			require.NoError(t, err)
			require.Equal(t, list(record(1, 3)), instead)
		}
		require.True(t, holds(c.relays[5], record(1, 3)))
		require.False(t, c.relays[5].IsDurable(record(1, 1)), "it has been replaced")
	})
}

func TestNoSuccessWithoutAMajorityEvenOnARetry(t *testing.T) {
	c := newCluster(t)
	// One voter of three does not make region 0 count.
	c.SetDown(true, 1, 2, 4)
	require.Error(t, put(t, c.relays[5], record(1, 1)))
	require.Error(t, put(t, c.relays[5], record(1, 1)))

	c.SetDown(false, 2)
	require.NoError(t, put(t, c.relays[5], record(1, 1)))
	require.True(t, holds(c.relays[0], record(1, 1)) && holds(c.relays[2], record(1, 1)))
}

func TestFrozenVoterIsPassedOver(t *testing.T) {
	c := newCluster(t)
	c.SetDown(true, 4)
	c.relays[5].answering[0].Store(0)
	c.Ports[0].Frozen.Store(true)
	require.NoError(t, put(t, c.relays[5], record(1, 1)))
}

func TestFullDiskIsNoCopy(t *testing.T) {
	c := newCluster(t)
	c.relays[4].config.Writable = func() bool { return false }
	c.SetDown(true, 5)
	require.Error(t, put(t, c.relays[0], record(1, 1)))
}

func TestStampedeOfOneRecordIsReplicatedOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t)
		c.Settle(t)
		var requests errgroup.Group
		for range 200 {
			requests.Go(func() error { return put(t, c.relays[follower], record(1, 1)) })
		}
		require.NoError(t, requests.Wait())
		c.Settle(t)
		require.LessOrEqual(t, c.Ports[follower].Calls.Load(), int64(len(c.Roster.AllVoters())))
	})
}

func TestPullRefillsAWipedRelayAndThenCostsOneCall(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t)
		var records, refilled [][]byte
		for key := range uint32(500) {
			records = append(records, record(key*31, 1))
		}
		require.NoError(t, c.relays[0].Absorb(records))
		require.NoError(t, c.relays[follower].Pull(t.Context(), 0))
		require.NoError(t, c.relays[follower].Each(func(record []byte) { refilled = append(refilled, record) }))
		require.ElementsMatch(t, records, refilled)

		before := c.Ports[follower].Calls.Load()
		require.NoError(t, c.relays[follower].Pull(t.Context(), 0))
		require.Equal(t, before+1, c.Ports[follower].Calls.Load())
	})
}

func TestAFollowerPullsFromOtherRegionsOnlyWhileItsOwnFailsIt(t *testing.T) {
	c := newCluster(t)
	f := c.relays[follower]
	require.Equal(t, []roster.RelayID{0, 1, 2}, f.nearbyVoters())
	require.Equal(t, []roster.RelayID{4, 5}, c.relays[0].distantVoters())
	afterPulling := func(voter roster.RelayID) []roster.RelayID {
		f.reachedAt.Store(new(time.Now().Add(-distantPeriod)))
		_ = f.Pull(t.Context(), voter)
		return f.distantVoters()
	}
	c.relays[0].reachedAt.Store(new(time.Now()))
	require.Empty(t, afterPulling(0))

	c.SetDown(true, 0)
	require.Equal(t, []roster.RelayID{4, 5}, afterPulling(0), "its voter is down")
	c.relays[1].config.Writable = func() bool { return false }
	require.Equal(t, []roster.RelayID{4, 5}, afterPulling(1), "its voter stores nothing")
	c.relays[2].reachedAt.Store(new(time.Now().Add(-time.Minute)))
	require.Equal(t, []roster.RelayID{4, 5}, afterPulling(2), "its voter is cut off")
}

func TestAFollowerHandsOnWhatAVoterLacks(t *testing.T) {
	c := newCluster(t)
	require.NoError(t, c.relays[0].Absorb(list(record(1, 1), record(2, 9))))
	require.NoError(t, c.relays[follower].Absorb(list(record(1, 2), record(2, 1), record(3, 1))))
	require.NoError(t, c.relays[follower].Pull(t.Context(), 0))
	for _, want := range list(record(1, 2), record(2, 9), record(3, 1)) {
		require.True(t, holds(c.relays[0], want))
	}
}

func TestConfirmFindsWhatOnlyOtherRegionsHold(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t)
		for _, voter := range c.relays[4:] {
			require.NoError(t, voter.Absorb(list(record(1, 1), record(2, 1))))
		}
		c.relays[follower].reachedAt.Store(new(time.Now().Add(time.Hour)))
		require.NoError(t, c.relays[follower].Confirm(t.Context(), list(record(1, 0)[:4], record(9, 0)[:4]), 0))
		require.True(t, holds(c.relays[follower], record(1, 1)))
		require.Eventually(t, func() bool { return c.relays[follower].Count() == 1 }, time.Minute, time.Millisecond)
		require.LessOrEqual(t, c.Ports[follower].Calls.Load(), int64(2), "a follower goes through its region")

		for _, voter := range c.Ports[:follower] {
			voter.Frozen.Store(true)
		}
		require.NoError(t, c.relays[follower].Confirm(t.Context(), list(record(2, 0)[:4]), 0))
		require.True(t, holds(c.relays[follower], record(2, 1)))
	})
}

func TestAFollowerDoesNotWaitForVotersThatHaveBeenSilent(t *testing.T) {
	c := newCluster(t)
	c.relays[follower].reachedAt.Store(new(time.Now().Add(-distantPeriod)))
	for _, voter := range c.relays[:follower] {
		voter.procedure(methodQuorum).Handle(voter.config.Peers, func(context.Context, roster.RelayID, message) (message, error) {
			t.Error("its own region was asked first")
			return message{}, nil
		})
	}
	_, err := c.lookUp(t, follower, record(1, 1))
	require.NoError(t, err)
}

func TestAFollowerWaitsOnlyOnceAndBrieflyForVotersThatHaveJustDied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		defer time.Sleep(callTimeout)
		for _, voter := range c.Ports[:follower] {
			voter.Frozen.Store(true)
		}
		for _, want := range []time.Duration{patience, 0} {
			start := time.Now()
			_, err := c.lookUp(t, follower, record(1, 1))
			require.NoError(t, err)
			require.Equal(t, want, time.Since(start))
		}
	})
}

func TestOverLossyLinks(t *testing.T) {
	links := transporttest.New(t, shaper.Link{Delay: 5 * time.Millisecond, Loss: 0.03}, 0, 0, 0, 0, 1, 2)
	n := replicatedtest.New(t, replicatedtest.Members)
	var relays []*Table
	for _, m := range replicatedtest.Members {
		relays = append(relays, open(t, n, m.ID, func(c *Config) { c.Peers = rpc.New(links.Relays[m.ID]) }))
		links.Start(m.ID)
	}
	pushed, pulled := record(1, 1), record(2, 1)
	require.NoError(t, put(t, relays[follower], pushed))
	requireEventuallyHeld(t, pushed, relays...)

	for _, r := range relays[:5] {
		require.NoError(t, r.Absorb(list(pulled)))
	}
	transporttest.Background(t, func(ctx context.Context) error { relays[5].Run(ctx); return nil })
	requireEventuallyHeld(t, pulled, relays[5])
}

func FuzzPeerRequests(f *testing.F) {
	table := newCluster(f).relays[follower]
	for size := range 11 {
		f.Add(make([]byte, size))
	}
	f.Fuzz(func(t *testing.T, item []byte) {
		for _, handle := range []handler{table.hold, table.lookUp} {
			if reply, err := handle(t.Context(), list(item)); err == nil {
				_, err = table.byKey(reply)
				require.NoError(t, err)
			}
		}
		for _, handle := range []handler{table.readBuckets, table.serveBuckets} {
			if reply, err := handle(t.Context(), list(item)); err == nil {
				_, err = table.byKey(reply[:len(reply)-1])
				require.NoError(t, err)
			}
		}
		reply, _ := table.compareDigests(t.Context(), list(item, codec.Marshal(&standing.Question{})))
		require.Len(t, reply, 2)
		require.Contains(t, []int{0, buckets * digestSize}, len(reply[1]))
		if reply, err := table.compareDigests(t.Context(), list(item, item)); err == nil {
			require.Len(t, reply, 2)
			require.Contains(t, []int{0, buckets * digestSize}, len(reply[1]))
		}
	})
}

func TestLookUpsThatComeTogetherShareARegionsReads(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const askers = 40
		c := newCluster(t)
		require.NoError(t, put(t, c.relays[5], record(0, 1), record(1, 1)))
		c.Settle(t)
		c.Cross = func(context.Context, roster.RelayID, roster.RelayID) error {
			time.Sleep(10 * time.Millisecond)
			return nil
		}
		calls := func() int64 { return c.Ports[0].Calls.Load() + c.Ports[1].Calls.Load() + c.Ports[2].Calls.Load() }
		before := calls()
		var found [askers][][]byte
		var lookUps errgroup.Group
		for i := range uint32(askers) {
			lookUps.Go(func() (err error) {
				found[i], err = c.relays[5].callRegion(t.Context(), c.relays[5].View(), 0, methodGather, list(record(i%2, 0)[:4]))
				return err
			})
		}
		require.NoError(t, lookUps.Wait())
		c.Settle(t)
		require.LessOrEqual(t, calls()-before, int64(2*2), "two batches, each to two neighbours")
		for i := range uint32(askers) {
			require.Equal(t, list(record(i%2, 1)), found[i])
		}
	})
}

package registry

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/bubble"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

func TestABatchThatGoesToEveryRelayIsCheckedByFew(t *testing.T) {
	c, list := newCluster(t), signMany(0, 2*leastShare)
	var checked, accepted atomic.Int64
	for _, r := range c.relays {
		r.config.Validators = func(_ context.Context, keys []auction.PublicKey) ([]bool, error) {
			checked.Add(int64(len(keys)))
			return slices.Repeat([]bool{true}, len(keys)), nil
		}
	}
	var requests sync.WaitGroup
	for _, r := range c.relays {
		requests.Go(func() {
			assert.NoError(t, r.Register(t.Context(), Batch{Entries: list, Accepted: func(auction.PublicKey, bool) { accepted.Add(1) }}))
			assert.Equal(t, len(list), r.Count())
			assert.Empty(t, r.unsaved(Batch{Entries: list, Accepted: ignore}), "a resend would cost calls")
		})
	}
	requests.Wait()
	require.EqualValues(t, len(c.relays)*len(list), accepted.Load())
	require.Less(t, int(checked.Load()), 3*len(list), "a second voter is asked if the first is slow")
}

func TestASharesBadEntriesAreNamedAndNeverAdopted(t *testing.T) {
	c, list, first := newCluster(t), signMany(0, 2*leastShare), registration(7, 1, 'z')
	c.SetDown(true, follower)
	require.NoError(t, c.register(t, 0, first))
	list[3].GasLimit++
	r, batch := c.relays[follower], Batch{Entries: list, Accepted: ignore}
	entries := r.unsaved(batch)
	require.NoError(t, r.handOver(t.Context(), batch, r.votersFor(&list[0]), entries, new(tally)))
	for i, e := range entries {
		require.Equal(t, i != 3 && i != 7, e.isSaved, i)
		require.Equal(t, e.isSaved, holds(r, list[i]), i)
	}
	require.Regexp(t, `saved 30 of 32 .*entry 3 .*invalid signature; entry 7 .*with a later one$`, c.register(t, follower, list...))
	require.True(t, holds(r, first))
}

func TestABatchNeedsAQuorumAndNotItsVoters(t *testing.T) {
	c, list := newCluster(t), signMany(0, leastShare)
	c.SetDown(true, 4, 5)
	requireRefusal(t, auction.Unavailable, c.register(t, follower, list...))
	c.SetDown(false, 4, 5)
	for _, r := range c.relays {
		_, _ = r.taken.Take("", r.taken.Total, nil)
	}
	require.NoError(t, c.register(t, follower, list...))
	requireEventuallyHeld(t, list[0], c.relays...)
}

func TestRelaysThatAreAllBehindDoNotRepeatEachOthersWork(t *testing.T) {
	list := signMany(0, 2*leastShare)
	c := newCluster(t)
	request := share{Spare: true}
	for _, e := range list {
		request.Entries = e.Append(request.Entries)
	}
	r, backlog := c.relays[0], int64(2*shareSize*c.relays[0].verifiers.Width)
	_, _ = r.taken.Take("", r.taken.Total, nil) // so a share that is begun fails at once
	r.checking.Add(backlog)
	soon, cancel := context.WithTimeout(t.Context(), 2*sparePoll)
	defer cancel()
	_, err := r.takeShare(soon, follower, request)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	_, err = r.takeShare(t.Context(), follower, share{Entries: request.Entries})
	requireRefusal(t, auction.Overloaded, err)

	reply, err := c.relays[1].takeShare(t.Context(), follower, request)
	require.NoError(t, err)
	require.Equal(t, slices.Repeat([]bool{true}, len(list)), reply.Each)
}

func TestForgeriesCostNoPeerAnything(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCluster(t)
		calls := c.Ports[follower].Calls.Load()
		for _, junk := range []eth.Registration{{}, registration(0, 1, 'a').Signed(network, stranger)} {
			require.Error(t, c.register(t, follower, slices.Repeat([]eth.Registration{junk}, leastShare)...))
		}
		require.Equal(t, calls, c.Ports[follower].Calls.Load())
	})
}

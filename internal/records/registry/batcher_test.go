package registry

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
)

func TestRecordsThatComeDuringABatchShareTheNext(t *testing.T) {
	started, outcomes := make(chan []record), make(chan error)
	b := batcher{work: func(records []record) error { started <- records; return <-outcomes }}
	first := b.add([]record{{1}})
	require.Equal(t, []record{{1}}, <-started)

	second := b.add([]record{{1}, {2}})
	require.Same(t, second, b.add([]record{{2}, {3}}))
	failure := errors.New("no majority")
	outcomes <- failure
	require.Equal(t, []record{{1}, {2}, {3}}, <-started)
	outcomes <- nil
	<-second.done
	require.ErrorIs(t, first.err, failure)
	require.NoError(t, second.err)
}

func TestFullBatchDoesNotWait(t *testing.T) {
	b := batcher{work: func(records []record) error {
		if len(records) < fullBatch {
			<-t.Context().Done()
		}
		return nil
	}}
	b.add([]record{{1}})
	full := make([]record, fullBatch)
	for i := range full {
		full[i] = record{byte(i), byte(i >> 8)}
	}
	require.NoError(t, b.do(t.Context(), full))
}

func TestStampedeOfOneRegistrationIsReplicatedOnce(t *testing.T) {
	c, list := newCluster(t), []eth.Registration{registration(0, 1, 'a')}
	var requests errgroup.Group
	for range 200 {
		requests.Go(func() error { return c.relays[follower].Register(t.Context(), list) })
	}
	require.NoError(t, requests.Wait())
	c.settle(t)
	voters := len(c.relays[follower].members.Load().AllVoters())
	require.LessOrEqual(t, c.ports[follower].calls.Load(), int64(voters))
}

package registry

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/lab/shaper"
	"github.com/tollgate-relay/tollgate/internal/peer/rpc"
	"github.com/tollgate-relay/tollgate/internal/peer/transport"
	"github.com/tollgate-relay/tollgate/internal/peer/transport/transporttest"
)

var network = ethtest.Network(eth.Fulu, time.Unix(1_700_000_000, 0), 12*time.Second)

// members has three voters and a follower in region 0, and one voter in each other.
var members = []roster.Member{
	{ID: 0, Voter: true}, {ID: 1, Voter: true}, {ID: 2, Voter: true}, {ID: follower},
	{ID: 4, Region: 1, Voter: true}, {ID: 5, Region: 2, Voter: true},
}

const follower = 3

// stranger is the one key that is not a validator's.
var stranger = ethtest.Builder(0)

func registration(validator int, second int, feeRecipient byte) eth.Registration {
	return eth.Registration{
		FeeRecipient: eth.Address{feeRecipient}, GasLimit: ethtest.GasLimit, Timestamp: uint64(network.GenesisTime.Unix()) + uint64(second),
	}.Signed(network, ethtest.Validator(validator))
}

func open(t testing.TB, self roster.RelayID, peers rpc.Peers, dir string) *Registry {
	all, err := roster.New(members)
	require.NoError(t, err)
	r, err := New(Config{
		Dir: dir, Self: self, Roster: all, Network: network, Peers: peers,
		Validators: func(_ context.Context, keys []auction.PublicKey) (known []bool, _ error) {
			for _, key := range keys {
				known = append(known, key != stranger.Public())
			}
			return known, nil
		},
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, r.Close()) })
	return r
}

// cluster joins relays by function calls.
type cluster struct {
	relays []*Registry
	ports  []*port
}

type port struct {
	*cluster
	handlers sync.Map
	// A relay that is down fails its calls, and one that is frozen sits on them.
	down, frozen atomic.Bool
	calls        atomic.Int64
}

func (p *port) Handle(method rpc.Method, handler rpc.Handler) { p.handlers.Store(method, handler) }

func (*port) SetUrgency(rpc.Method, transport.Urgency) {}

func (p *port) Call(ctx context.Context, to roster.RelayID, method rpc.Method, request []byte) ([]byte, error) {
	p.calls.Add(1)
	peer := p.ports[to]
	if peer.frozen.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	if peer.down.Load() {
		return nil, errors.New("down")
	}
	handler, _ := peer.handlers.Load(method)
	return handler.(rpc.Handler)(ctx, 0, request)
}

func newCluster(t testing.TB) *cluster {
	c := new(cluster)
	for _, m := range members {
		c.ports = append(c.ports, &port{cluster: c})
		c.relays = append(c.relays, open(t, m.ID, c.ports[m.ID], t.TempDir()))
	}
	return c
}

func (c *cluster) setDown(down bool, ids ...int) {
	for _, id := range ids {
		c.ports[id].down.Store(down)
	}
}

// settle waits for the pushes that outlive their request.
func (c *cluster) settle(t testing.TB) {
	require.Eventually(t, func() bool {
		return !slices.ContainsFunc(c.relays, func(r *Registry) bool {
			idle := r.calls.TryAcquire(maxCalls)
			if idle {
				r.calls.Release(maxCalls)
			}
			return !idle
		})
	}, time.Minute, 5*time.Millisecond)
}

func holds(r *Registry, want eth.Registration) bool {
	got, _ := r.Get(want.Validator)
	return got == want
}

func requireEventuallyHeld(t *testing.T, want eth.Registration, relays ...*Registry) {
	for _, r := range relays {
		require.Eventually(t, func() bool { return holds(r, want) }, time.Minute, 5*time.Millisecond, "relay %d", r.config.Self)
	}
}

func requireRefusal(t *testing.T, code auction.Code, err error) {
	refusal, ok := errors.AsType[*auction.Refusal](err)
	require.True(t, ok, "got %v", err)
	require.Equal(t, code, refusal.Code)
}

func TestPushReachesEveryRelayAndAResendCostsNoCalls(t *testing.T) {
	c, list := newCluster(t), []eth.Registration{registration(0, 1, 'a')}
	require.NoError(t, c.relays[5].Register(t.Context(), list))
	requireEventuallyHeld(t, list[0], c.relays...)

	before := c.ports[5].calls.Load()
	require.NoError(t, c.relays[5].Register(t.Context(), list))
	require.Equal(t, before, c.ports[5].calls.Load())
}

func TestNoSuccessWithoutAMajorityEvenOnARetry(t *testing.T) {
	c, list := newCluster(t), []eth.Registration{registration(0, 1, 'a')}
	// One voter of three does not make region 0 count.
	c.setDown(true, 1, 2, 4)
	requireRefusal(t, auction.Unavailable, c.relays[5].Register(t.Context(), list))
	requireRefusal(t, auction.Unavailable, c.relays[5].Register(t.Context(), list))

	c.setDown(false, 2)
	require.NoError(t, c.relays[5].Register(t.Context(), list))
	require.True(t, holds(c.relays[0], list[0]) && holds(c.relays[2], list[0]))
}

func TestFrozenVoterIsPassedOver(t *testing.T) {
	c := newCluster(t)
	c.setDown(true, 4)
	c.relays[5].answering[0].Store(0)
	c.ports[0].frozen.Store(true)
	require.NoError(t, c.relays[5].Register(t.Context(), []eth.Registration{registration(0, 1, 'a')}))
}

func TestFullDiskIsNoCopy(t *testing.T) {
	c := newCluster(t)
	c.relays[4].table.writable = func() bool { return false }
	c.setDown(true, 5)
	requireRefusal(t, auction.Unavailable, c.relays[0].Register(t.Context(), []eth.Registration{registration(0, 1, 'a')}))
}

func TestBadEntriesAreNamedAndTheRestKept(t *testing.T) {
	forged := registration(1, 1, 'a')
	forged.FeeRecipient[0] = 'b'
	list := []eth.Registration{
		registration(0, 1, 'a'),
		forged,
		registration(2, 1<<40, 'a'),
		registration(3, -1, 'a'),
		registration(4, 1, 'a').Signed(network, stranger),
		registration(5, 1, 'a'),
	}
	r := newCluster(t).relays[follower]
	err := r.Register(t.Context(), list)
	requireRefusal(t, auction.BadSignature, err)
	require.Regexp(t, `saved 2 of 6 .*entry 1 .*invalid signature; entry 2 .*future; entry 3 .*too early; entry 4 .*not a known validator$`, err.Error())
	require.Equal(t, 2, r.Count())
	require.True(t, holds(r, list[0]) && holds(r, list[5]))
}

func TestKnownValidatorsNeedNoBeaconNode(t *testing.T) {
	r := newCluster(t).relays[0]
	require.NoError(t, r.Register(t.Context(), []eth.Registration{registration(0, 1, 'a')}))
	r.config.Validators = func(context.Context, []auction.PublicKey) ([]bool, error) { return nil, errors.New("down") }
	changed := registration(0, 2, 'b')
	requireRefusal(t, auction.Unavailable, r.Register(t.Context(), []eth.Registration{registration(1, 1, 'a'), changed}))
	require.True(t, holds(r, changed))
	require.Equal(t, 1, r.Count())
}

func TestChangedAndChangedBackEndsOnTheNewest(t *testing.T) {
	c := newCluster(t)
	first, changed, changedBack := registration(0, 1, 'a'), registration(0, 2, 'b'), registration(0, 3, 'a')
	require.NoError(t, c.relays[5].Register(t.Context(), []eth.Registration{first}))
	// Relay 5 misses the change, so to it the change back looks like a repeat.
	c.setDown(true, 5)
	require.NoError(t, c.relays[0].Register(t.Context(), []eth.Registration{changed}))
	require.NoError(t, c.relays[5].Register(t.Context(), []eth.Registration{changedBack}))
	c.setDown(false, 5)
	require.NoError(t, c.relays[4].Register(t.Context(), []eth.Registration{changed}))
	requireEventuallyHeld(t, changedBack, c.relays...)
}

func fill(t testing.TB, r *Registry, count int) {
	random := rand.NewChaCha8([32]byte{})
	for ; count > 0; count -= stageSize {
		records := make([]record, min(count, stageSize))
		for i := range records {
			_, _ = random.Read(records[i][:]) // never fails
		}
		_, err := r.table.merge(records)
		require.NoError(t, err)
	}
}

func TestReconcilingRefillsAWipedRelayAndThenCostsOneCall(t *testing.T) {
	c := newCluster(t)
	fill(t, c.relays[0], 500)
	require.NoError(t, c.relays[follower].reconcile(t.Context(), 0))
	require.Equal(t, c.relays[0].table.snapshot(), c.relays[follower].table.snapshot())

	before := c.ports[follower].calls.Load()
	require.NoError(t, c.relays[follower].reconcile(t.Context(), 0))
	require.Equal(t, before+1, c.ports[follower].calls.Load())
}

func TestFollowersPullOnlyFromTheirOwnRegion(t *testing.T) {
	c := newCluster(t)
	require.Equal(t, []roster.RelayID{0, 1, 2}, c.relays[follower].nearbyVoters())
	require.Empty(t, c.relays[follower].distantVoters())
	require.Equal(t, []roster.RelayID{4, 5}, c.relays[0].distantVoters())
}

func TestPrefetchFindsWhatOnlyOtherRegionsHold(t *testing.T) {
	c, want := newCluster(t), registration(0, 1, 'a')
	c.setDown(true, 0, 1, 2, follower)
	require.NoError(t, c.relays[4].Register(t.Context(), []eth.Registration{want, registration(1, 1, 'a')}))
	c.settle(t)
	c.setDown(false, 0, 1, 2, follower)

	require.NoError(t, c.relays[follower].Prefetch(t.Context(), []auction.PublicKey{want.Validator, stranger.Public()}))
	require.True(t, holds(c.relays[follower], want))
	require.Equal(t, 1, c.relays[follower].Count())
}

func TestFollowerPrefetchesThroughItsRegionOrElseByItself(t *testing.T) {
	c, first, second := newCluster(t), registration(0, 1, 'a'), registration(1, 1, 'a')
	for _, voter := range c.relays[4:] {
		require.NoError(t, voter.hold([]record{recordOf(&first), recordOf(&second)}))
	}
	require.NoError(t, c.relays[follower].Prefetch(t.Context(), []auction.PublicKey{first.Validator}))
	require.True(t, holds(c.relays[follower], first))
	require.LessOrEqual(t, c.ports[follower].calls.Load(), int64(2))

	for _, voter := range c.ports[:follower] {
		voter.frozen.Store(true)
	}
	require.NoError(t, c.relays[follower].Prefetch(t.Context(), []auction.PublicKey{second.Validator}))
	require.True(t, holds(c.relays[follower], second))
}

func TestOverLossyLinks(t *testing.T) {
	links := transporttest.New(t, shaper.Link{Delay: 5 * time.Millisecond, Loss: 0.03}, 0, 0, 0, 0, 1, 2)
	var relays []*Registry
	for _, m := range members {
		relays = append(relays, open(t, m.ID, rpc.New(links.Relays[m.ID]), t.TempDir()))
		links.Start(m.ID)
	}
	pushed, pulled := registration(0, 1, 'a'), registration(1, 1, 'a')
	require.NoError(t, relays[follower].Register(t.Context(), []eth.Registration{pushed}))
	requireEventuallyHeld(t, pushed, relays...)

	for _, r := range relays[:5] {
		require.NoError(t, r.absorb(pulled.SSZ()))
	}
	transporttest.Background(t, relays[5].Run)
	requireEventuallyHeld(t, pulled, relays[5])
}

func FuzzPeerRequests(f *testing.F) {
	r := newCluster(f).relays[follower]
	for _, size := range []int{0, bucketSize, digestSize, lookupSize, recordSize} {
		f.Add(make([]byte, size))
	}
	f.Fuzz(func(t *testing.T, request []byte) {
		for _, handle := range []rpc.Handler{r.handleHold, r.handleBuckets, r.handleLookup} {
			if reply, err := handle(t.Context(), 0, request); err == nil {
				_, err = decodeRecords(reply)
				require.NoError(t, err)
			}
		}
		reply, _ := r.handleDigests(t.Context(), 0, request)
		require.Contains(t, []int{0, buckets * digestSize}, len(reply))
	})
}

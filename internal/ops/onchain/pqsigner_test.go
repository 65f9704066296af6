package onchain_test

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/beacon"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/chain/xmss"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/leases"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/roster/rostertest"
	"github.com/tollgate-relay/tollgate/internal/ops/onchain"
	"github.com/tollgate-relay/tollgate/internal/peer/rpc"
)

// smallKey lasts 16 slots.
var smallKey = sync.OnceValue(func() *xmss.Tree {
	tree, _ := xmss.NewTree(xmss.Seed{7}, xmss.MinHeight, nil)
	tree.Grow(context.Background())
	return tree
})

// coop is three voters, 180 ms apart.
type coop struct {
	t        *testing.T
	network  *eth.Network
	members  *roster.Roster
	handlers sync.Map
	signers  [3]*onchain.PQSigner
	stops    [3]func()
	memories [3]memory
}

type memory struct{ sync.Map }

func (m *memory) Add(k leases.Kept)    { m.Store(k, nil) }
func (m *memory) Remove(k leases.Kept) { m.Delete(k) }

func (m *memory) List() (all []leases.Kept) {
	for k := range m.Range {
		all = append(all, k.(leases.Kept)) //nolint:forcetypeassert // only those are stored
	}
	return all
}

func (m *memory) Swap(old, next leases.Kept) bool {
	_, found := m.LoadAndDelete(old)
	if found {
		m.Add(next)
	}
	return found
}

type coopPeers struct {
	rpc.Peers
	*coop
	self roster.RelayID
}

func (p coopPeers) Handle(_ rpc.Method, handler rpc.Handler) { p.handlers.Store(p.self, handler) }

func (p coopPeers) Call(ctx context.Context, to roster.RelayID, _ rpc.Method, request []byte) ([]byte, error) {
	defer wait.For(ctx, 90*time.Millisecond)
	wait.For(ctx, 90*time.Millisecond)
	found, _ := p.handlers.Load(to)
	if handler, up := found.(rpc.Handler); up {
		return handler(ctx, p.self, request)
	}
	return nil, errors.New("down")
}

func withCoop(t *testing.T, test func(*coop)) {
	t.Helper()
	smallKey()
	synctest.Test(t, func(t *testing.T) {
		c := &coop{t: t, network: ethtest.Network(eth.Izar, time.Now(), 12*time.Second), members: rostertest.Voters(1, 1, 1)}
		for i := range c.signers {
			c.start(i)
		}
		test(c)
	})
}

func (c *coop) start(i int) {
	began, self := time.Now(), c.members.AllVoters()[i]
	l := onchain.NewLeases(onchain.LeasesConfig{
		Self: self, Network: c.network, Peers: coopPeers{coop: c, self: self}, Now: time.Now, Monotonic: func() time.Duration { return time.Since(began) },
		TermOf: func(auction.Slot) leases.Term {
			return leases.Term{Reign: leases.Reign{Roster: 1}, Members: c.members, Open: true}
		},
		Position: func(context.Context) (beacon.Position, error) {
			return beacon.Position{Current: c.network.SlotAt(time.Now())}, nil
		},
	})
	ctx, cancel := context.WithCancel(c.t.Context())
	c.signers[i], c.stops[i] = onchain.NewPQSigner(smallKey(), l, &c.memories[i]), func() { cancel(); c.handlers.Delete(self) }
	go l.Run(ctx)
	id := identity(eth.Izar, nil)
	id.Network = c.network
	id.SignWith(testBuilder, c.signers[i])
	go id.PrepareLeaves(ctx, l)
}

func (c *coop) until(slot auction.Slot) { time.Sleep(time.Until(c.network.SlotStart(slot))) }

func (c *coop) sign(i int, slot auction.Slot, message byte, envelope bool) (leaf uint32, took time.Duration) {
	c.t.Helper()
	began, root := time.Now(), auction.Hash{message}
	signature, err := c.signers[i].Sign(eth.Signing{Slot: slot, Root: root, Envelope: envelope})
	require.NoError(c.t, err)
	require.NoError(c.t, xmss.Verify(c.signers[i].PublicKey(), root, signature))
	return signature.LeafIndex(), time.Since(began)
}

func TestAMessageKeepsItsSignatureAndNoOtherGetsItsLeaf(t *testing.T) {
	withCoop(t, func(c *coop) {
		c.until(3)
		leaves := map[uint32]bool{}
		for i := range c.signers {
			for message := range byte(3) {
				leaf, took := c.sign(i, 3, message, false)
				require.Zero(t, took, "the leaf was in hand")
				again, _ := c.sign(i, 3, message, false)
				require.Equal(t, leaf, again)
				leaves[leaf] = true
			}
			require.EqualValues(t, 3, c.signers[i].Leaves().Spent)
		}
		require.Len(t, leaves, 9)
		require.EqualValues(t, 13*leases.PerSlot, c.signers[0].Leaves().Left)
	})
}

func TestAnEnvelopeOutlivesTheRelayThatSignedItsBid(t *testing.T) {
	withCoop(t, func(c *coop) {
		c.until(3)
		bid, _ := c.sign(0, 3, 1, false)
		c.stops[0]()
		first, took := c.sign(1, 3, 2, true)
		require.Zero(t, took)

		c.memories[0].Clear()
		c.start(0)
		second, took := c.sign(0, 3, 2, true)
		require.Less(t, took, 500*time.Millisecond, "a relay that has just started leases a leaf")
		require.NotContains(t, []uint32{bid, first}, second)
	})
}

func TestOnlyOneEnvelopeIsSignedForASlotThatEveryVoterHasForgotten(t *testing.T) {
	withCoop(t, func(c *coop) {
		c.until(3)
		for i := range c.signers {
			c.stops[i]()
			c.start(i)
		}
		c.sign(0, 3, 1, true)
		_, err := c.signers[0].Sign(eth.Signing{Slot: 3, Root: auction.Hash{2}, Envelope: true})
		require.ErrorContains(t, err, "no quorum has leased")
		c.until(4)
		require.False(t, c.signers[0].HasLeaf())
		c.until(5)
		require.True(t, c.signers[0].HasLeaf())
		c.sign(0, 5, 1, false)

		c.stops[1]()
		c.stops[2]()
		c.until(8)
		require.False(t, c.signers[0].Leaves().Unleased)
		c.until(9)
		require.True(t, c.signers[0].Leaves().Unleased)
	})
}

func TestIzarNeedsAKeyThatTheChainHasAndThatHasLeaves(t *testing.T) {
	withCoop(t, func(c *coop) {
		id := identity(eth.Izar, new(uint64(3)))
		require.ErrorContains(t, id.WhyNotServe(15), "does not hold it")
		id.SignWith(testBuilder, c.signers[0])
		require.ErrorContains(t, id.WhyNotServe(15), "no beacon node has shown")
		go id.Watch(c.t.Context(), func(context.Context, auction.PublicKey) (beacon.Builder, error) {
			return beacon.Builder{Status: beacon.Active}, nil
		}, slog.New(slog.DiscardHandler))
		synctest.Wait()
		require.NoError(t, id.WhyNotServe(15))
		require.ErrorContains(t, id.WhyNotServe(16), "ran out")
		_, err := c.signers[0].Sign(eth.Signing{Slot: 16})
		require.ErrorContains(t, err, "no leaves for slot 16")
	})
}

func TestALeafOfAKeyThatTheChainLacksBacksNoBid(t *testing.T) {
	withCoop(t, func(c *coop) {
		for _, status := range []string{beacon.Unknown, beacon.Active} { // in this order, since the signer remembers that it was listed
			id := identity(eth.Izar, new(uint64(3)))
			id.SignWith(testBuilder, c.signers[0])
			go id.Watch(c.t.Context(), func(context.Context, auction.PublicKey) (beacon.Builder, error) {
				return beacon.Builder{Status: status}, nil
			}, slog.New(slog.DiscardHandler))
			c.until(3)
			synctest.Wait()
			require.True(t, c.signers[0].HasLeaf())
			require.Equal(t, status == beacon.Active, id.HasLeaf(3), status)
		}
	})
}

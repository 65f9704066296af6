// Package replicatedtest joins relays by function calls, for tests of what they replicate.
package replicatedtest

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/bubble"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/peer/rpc"
	"github.com/tollgate-relay/tollgate/internal/peer/transport"
)

// Follower is the one relay of Members that does not vote.
const Follower = 3

// Members has three voters and a follower in region 0, and one voter in each other.
var Members = []roster.Member{
	{ID: 0, Voter: true}, {ID: 1, Voter: true}, {ID: 2, Voter: true}, {ID: Follower},
	{ID: 4, Region: 1, Voter: true}, {ID: 5, Region: 2, Voter: true},
}

// Network has a port for each member, whose ids count from zero.
type Network struct {
	Roster *roster.Roster
	Ports  []*Port
	// Cross, if set, is called as each request and each reply crosses a link, which it may delay or fail.
	Cross func(ctx context.Context, from, to roster.RelayID) error

	underWay atomic.Int64
}

// Port is one relay's rpc.Peers.
type Port struct {
	// A relay that is Down fails the calls to it, and one that is Frozen sits on them.
	Down, Frozen atomic.Bool
	// Calls counts those that this relay has made.
	Calls atomic.Int64

	id       roster.RelayID
	network  *Network
	handlers sync.Map
}

// New returns a network on which everyone is up.
func New(t testing.TB, members []roster.Member) *Network {
	all, err := roster.New(members)
	require.NoError(t, err)
	n := &Network{Roster: all}
	for _, m := range members {
		n.Ports = append(n.Ports, &Port{id: m.ID, network: n})
	}
	return n
}

// SetDown takes relays down, or brings them back.
func (n *Network) SetDown(down bool, ids ...int) {
	for _, id := range ids {
		n.Ports[id].Down.Store(down)
	}
}

// Settle waits for the calls that outlive their request. Only in a bubble can it see those that have yet to begin.
func (n *Network) Settle(t testing.TB) {
	if bubble.Inside() {
		time.Sleep(time.Millisecond) // which also dates the next write after any refill, so that it is made only once
	}
	require.Eventually(t, func() bool { return n.underWay.Load() == 0 }, time.Minute, 20*time.Millisecond)
}

func (n *Network) cross(ctx context.Context, from, to roster.RelayID) error {
	if n.Cross == nil {
		return nil
	}
	return n.Cross(ctx, from, to)
}

// Handle implements rpc.Peers.
func (p *Port) Handle(method rpc.Method, handler rpc.Handler) { p.handlers.Store(method, handler) }

// SetUrgency implements rpc.Peers.
func (*Port) SetUrgency(rpc.Method, transport.Urgency) {}

// Call implements rpc.Peers.
func (p *Port) Call(ctx context.Context, to roster.RelayID, method rpc.Method, request []byte) ([]byte, error) {
	p.Calls.Add(1)
	p.network.underWay.Add(1)
	defer p.network.underWay.Add(-1)
	peer := p.network.Ports[to]
	if peer.Frozen.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	stored, _ := peer.handlers.Load(method)
	if handler, ok := stored.(rpc.Handler); ok && !peer.Down.Load() {
		if err := p.network.cross(ctx, p.id, to); err != nil {
			return nil, err
		}
		reply, err := handler(ctx, p.id, request)
		return reply, cmp.Or(p.network.cross(ctx, to, p.id), err)
	}
	return nil, errors.New("down")
}

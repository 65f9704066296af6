// Package transporttest runs transports behind a shaper, on loopback, for tests and benchmarks.
package transporttest

import (
	"context"
	"errors"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/lab/shaper"
	"github.com/tollgate-relay/tollgate/internal/peer/transport"
)

// Network is relays 0 to n-1 and the links between them.
type Network struct {
	Shaper *shaper.Shaper
	Relays []*transport.Transport
	// Configs is what Reopen makes each relay from.
	Configs []transport.Config
	tb      testing.TB
}

// New puts a relay in each of the regions listed. Links inside a region are perfect, and the others
// are like far. Set the relays' handlers, then Start them.
func New(tb testing.TB, far shaper.Link, regions ...roster.Region) *Network {
	n := &Network{tb: tb}
	links := shaper.Config{Link: func(from, to roster.Region) shaper.Link {
		if from == to {
			return shaper.Link{}
		}
		return far
	}}
	for i, region := range regions {
		config := transport.Config{Self: roster.RelayID(i), Region: region, PrivateKey: transport.GenerateKey(), Listen: "127.0.0.1:0"}
		n.Relays = append(n.Relays, n.listen(config))
		config.Listen = n.Relays[i].Addr().String()
		n.Configs = append(n.Configs, config)
		links.Relays = append(links.Relays, shaper.Relay{ID: config.Self, Region: region, Address: config.Listen})
	}
	var err error
	n.Shaper, err = shaper.Listen(links)
	require.NoError(tb, err)
	Background(tb, n.Shaper.Run)

	var peers []transport.Peer
	for _, c := range n.Configs {
		peers = append(peers, transport.Peer{ID: c.Self, Region: c.Region, Address: n.Shaper.Address(c.Self), Key: transport.PublicKey(c.PrivateKey)})
	}
	for i, relay := range n.Relays {
		n.Configs[i].Peers = peers
		relay.SetPeers(peers)
	}
	return n
}

// Start runs a relay until stop is called or the test ends.
func (n *Network) Start(id roster.RelayID) (stop func()) { return Background(n.tb, n.Relays[id].Run) }

// Reopen replaces a relay that is not running with a new one on the same port, as a restart does.
func (n *Network) Reopen(id roster.RelayID) {
	require.NoError(n.tb, n.Relays[id].Close())
	n.Relays[id] = n.listen(n.Configs[id])
}

func (n *Network) listen(config transport.Config) *transport.Transport {
	relay, err := transport.Listen(config)
	// A port that this process has just closed can stay bound for a moment.
	for began := time.Now(); errors.Is(err, syscall.EADDRINUSE) && time.Since(began) < time.Second; {
		time.Sleep(time.Millisecond)
		relay, err = transport.Listen(config)
	}
	require.NoError(n.tb, err)
	n.tb.Cleanup(func() { assert.NoError(n.tb, relay.Close()) })
	return relay
}

// Background calls run until stop is called or the test ends. Stop waits for it to return.
func Background(tb testing.TB, run func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(tb.Context())
	done := make(chan error, 1)
	go func() { done <- run(ctx) }()
	stop = sync.OnceFunc(func() {
		cancel()
		assert.NoError(tb, <-done)
	})
	tb.Cleanup(stop)
	return stop
}

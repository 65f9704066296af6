package transport

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

func TestFewWarmPeersAreSpreadOverTheWholeWarmUp(t *testing.T) {
	const relays, voters = 1000, 35
	config := Config{Self: relays, Listen: "127.0.0.1:0"}
	for id := range roster.RelayID(relays) {
		config.Peers = append(config.Peers, Peer{ID: id, Warm: id < voters})
	}
	follower, err := Listen(config)
	require.NoError(t, err)
	defer func() { require.NoError(t, follower.Close()) }()

	order := follower.warmUpOrder()
	require.Len(t, order, relays)
	taken := func(order []*peer) int {
		return len(slices.DeleteFunc(slices.Clone(order), func(p *peer) bool { return p == nil }))
	}
	require.Equal(t, voters, taken(order))
	require.Less(t, taken(order[:relays/10]), voters*2/3)
}

package transport_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/lab/shaper"
	"github.com/tollgate-relay/tollgate/internal/peer/transport"
	"github.com/tollgate-relay/tollgate/internal/peer/transport/transporttest"
)

func TestARelayThatHasLeftIsHeardOnlyForRepair(t *testing.T) {
	n := transporttest.New(t, shaper.Link{}, 0, 0)
	peers := slices.Clone(n.Configs[1].Peers)
	peers[0].RepairOnly = true
	n.Relays[1].SetPeers(peers)
	heard := make(chan transport.Channel, 4)
	channels := []transport.Channel{transport.Protocol, transport.Payloads, transport.Calls, transport.Repair}
	for _, ch := range channels {
		n.Relays[1].Handle(ch, func(roster.RelayID, []byte) { heard <- ch })
	}
	n.Start(0)
	n.Start(1)
	for _, ch := range channels {
		n.Relays[0].Send(1, ch, []byte("hello"))
	}
	require.Equal(t, transport.Repair, next(t, heard))
	require.Empty(t, heard)
}

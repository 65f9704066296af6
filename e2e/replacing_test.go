package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/chain"
)

func TestABuilderLowersItsBidThroughAnotherGateway(t *testing.T) {
	n := startRegistered(t, "chain.slot_length=12s")
	near, far := n.gatewayTo(t, 1, usEast), n.gatewayTo(t, 1, tokyo)
	shown := near.watchTop(t)
	parent := n.nextAuction().Final()
	high, low := n.submission(parent, 300), n.submission(parent, 200)
	send := func(m *builderMachine, sequence int, bid ethtest.Submission) answer {
		return n.inAnAuction(t, func(*chain.Parent) answer { return asRbuilder(t, m.url(), sequence, "", bid) })
	}

	send(near, 1, high).requireRefusal(t, auction.Stored)
	floor := n.bid(t, usWest, parent, 100)
	time.Sleep(settleTime)
	served := n.header(t, euWest, parent)
	require.Equal(t, high.Trace.BlockHash, served.BlockHash())

	send(far, 2, low).requireRefusal(t, auction.Stored)
	time.Sleep(settleTime)
	require.Equal(t, low.Trace.BlockHash, n.header(t, euWest, parent).BlockHash())
	require.Eventually(t, func() bool { return shown(low) }, patience, 10*time.Millisecond)
	send(near, 1, high).requireRefusal(t, auction.StaleSequence)

	send(near, 3, n.submission(parent, 1)).requireRefusal(t, auction.Outbid)
	time.Sleep(settleTime)
	require.Equal(t, floor, n.header(t, tokyo, parent).BlockHash())
	n.propose(t, usWest, parent, served)
}

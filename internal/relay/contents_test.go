package relay

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/repair"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/roster/rostertest"
	"github.com/tollgate-relay/tollgate/internal/payload/repairer"
	"github.com/tollgate-relay/tollgate/internal/payload/store"
	"github.com/tollgate-relay/tollgate/internal/payload/store/storetest"
	"github.com/tollgate-relay/tollgate/internal/payload/transfer"
	"github.com/tollgate-relay/tollgate/internal/peer/transport"
	"github.com/tollgate-relay/tollgate/internal/records/registry"
)

func TestContentsAreReusedOnlyForTheSameBlockAndBid(t *testing.T) {
	var p prepared
	made := byte(0)
	get := func(block string, slot auction.Slot, err error) byte {
		return p.once([]byte(block), auction.Ref{Slot: slot}, func() contents {
			made++
			return contents{ssz: []byte{made}, err: err}
		}).ssz[0]
	}
	require.Equal(t, []byte{1, 2, 2}, []byte{get("a", 1, io.EOF), get("a", 1, nil), get("a", 1, nil)}, "a failure is not kept")
	require.Equal(t, []byte{3, 2}, []byte{get("b", 1, nil), get("a", 1, nil)})
	require.Equal(t, []byte{4, 5}, []byte{get("a", 2, nil), get("a", 1, nil)}, "only two are kept")
}

// noPeers takes handlers, and is never sent anything.
type noPeers struct{ *transport.Transport }

func (noPeers) Handle(transport.Channel, func(roster.RelayID, []byte)) {}

func TestRepairWaitsWhileABlockIsDelivered(t *testing.T) {
	disk := storetest.Open(t, store.Options{})
	synctest.Test(t, func(t *testing.T) {
		r := &Relay{
			network: &eth.Network{SlotDuration: 12 * time.Second}, registry: new(registry.Registry), payloads: transfer.New(noPeers{}, disk, 0, nil, 1<<20),
			repairer: repairer.New(repairer.Config{Term: repair.Term{Roster: rostertest.Voters(1, 1, 1)}, Network: noPeers{}, Store: disk, Closed: func() auction.Slot { return 0 }}),
		}
		start := time.Now()
		r.contentsOf(nil, new(auction.Bid))
		synctest.Wait()
		r.repairer.AwaitTurn(t.Context())
		require.Equal(t, time.Second, time.Since(start))
	})
}

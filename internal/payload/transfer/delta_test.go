package transfer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/placement"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/payload/store/storetest"
	"github.com/tollgate-relay/tollgate/internal/peer/transport"
)

// busyBuilder's bids go from one relay to two holders, which have had a dozen of them.
type busyBuilder struct {
	storetest.Pool
	from, to *relay
}

func newBusyBuilder(w *world) *busyBuilder {
	b := &busyBuilder{storetest.Pool{List: ethtest.AccessListOf, Builder: storetest.NewBuilder(1), Transactions: 300}, w.start(entryRelay), w.start(holder + 1)}
	w.start(holder)
	for range 12 {
		b.bid(func(payload.Payload) {})
	}
	b.to.arrivals()
	return b
}

func (b *busyBuilder) bid(spoil func(payload.Payload)) (plain storetest.Block, sent int) {
	plain, coded := b.Delta(7)
	spoil(coded.Payload)
	b.from.Add(coded.Bid, coded.Payload)
	b.from.Send(placement.Placement{{holder, holder + 1}}, coded.Ref(), nil, transport.Normal, nil)
	return plain, b.from.world.run(2 * time.Second)
}

func (r *relay) requireArrived(t *testing.T, b storetest.Block) {
	t.Helper()
	require.Len(t, r.arrivals(), 1)
	_, p, err := r.Payload(b.Ref())
	require.NoError(t, err)
	require.Equal(t, b.Payload, p)
}

func TestHoldersGetADeltaAndOneThatHasLostItsSourcesAsksForThem(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		b := newBusyBuilder(w)
		plain, sent := b.bid(func(payload.Payload) {})
		require.Less(t, sent/2, plain.Payload.Size()*2/5)
		b.to.requireArrived(t, plain)

		b.to.forget()
		plain, _ = b.bid(func(payload.Payload) {})
		b.to.requireArrived(t, plain)
	})
}

func TestALoneRelayWithNoSourcesGetsThePlainPayloadWithNoRoundTrip(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		b, asker := newBusyBuilder(w), w.start(neighbour)
		plain, _ := b.bid(func(payload.Payload) {})
		b.to.Send(placement.At(neighbour), plain.Ref(), nil, transport.Urgent, nil)
		require.InDelta(t, plain.Payload.Size(), w.run(oneWay), 4000)
		asker.requireArrived(t, plain)
	})
}

func TestADeltaThatMakesAnotherPayloadIsNeitherGivenOutNorStored(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		b := newBusyBuilder(w)
		plain, _ := b.bid(func(coded payload.Payload) {
			d, _ := coded.Delta()
			d.Sources[0] = payload.NewPiece(make([]byte, len(d.Sources[0].Data)))
		})
		_, _, err := b.to.Payload(plain.Ref())
		require.Error(t, err)
		bid, carried, err := b.to.Carried(plain.Ref())
		require.NoError(t, err)
		require.Error(t, b.to.disk.Put(bid, carried, time.Now()))

		require.NoError(t, b.to.disk.Put(bid, plain.Payload, time.Now()))
		b.to.requireArrived(t, plain)
	})
}

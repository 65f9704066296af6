package transfer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/payload/courier"
	"github.com/tollgate-relay/tollgate/internal/payload/store/storetest"
)

func TestEndlessFannedBlobsDoNotOverfillACache(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		const limit = 2 << 20
		relays := w.startAll(neighbour, holder)
		from, to := w.start(neighbour, limit), w.start(holder, limit)
		builder := storetest.NewBuilder(1)
		for _, blob := range builder.Pieces(300, 10_000) {
			from.fan(neighbour, blob)
			w.run(2 * hop)
			require.LessOrEqual(t, max(from.Stats().CacheBytes, to.Stats().CacheBytes), limit+20_000)
		}
		relays[entryRelay].send(holder, successive(1)[0], "bid")
		w.run(hop)
		assert.Equal(t, []string{"bid"}, to.arrivals())
	})
}

func TestAReceiverThatHasAPayloadOnlyOnDiskServesItAndTakesTheNext(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		from, to, blocks := w.start(neighbour), w.start(holder), successive(2)
		stored := blocks[0]
		from.send(holder, stored, "first")
		w.run(time.Minute)
		require.NoError(t, to.disk.Put(stored.Bid, stored.Payload, time.Now()))
		to.forget()
		require.Zero(t, to.Stats().CacheBytes)

		_, p, err := to.Payload(stored.Ref())
		require.NoError(t, err)
		assert.Equal(t, stored.Payload, p)

		from.send(holder, blocks[1], "next")
		assert.Less(t, w.run(3*oneWay+courier.Grace), blocks[1].Payload.Size()*11/10)
		assert.Equal(t, []string{"first", "next"}, to.arrivals(), "in one round trip more at most")
	})
}

func TestAPayloadThatHasJustComeOutlivesSeveralSlotsEndingAtOnce(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		r, b := w.start(neighbour), successive(1)[0]
		r.Add(b.Bid, b.Payload)
		for range 3 {
			r.EndSlot()
			w.run(time.Second)
		}
		bid, _ := r.Cached(b.Ref())
		require.NotNil(t, bid)
		r.EndSlot()
		w.run(0)
		assert.Zero(t, r.Stats().CacheBytes)
	})
}

func TestAnOriginAnswersARefetchFromItsDisk(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		from, to, b := w.start(neighbour), w.start(holder), successive(1)[0]
		require.NoError(t, from.disk.Put(b.Bid, b.Payload, time.Now()))
		w.next(lose)
		from.send(holder, b, "bid")
		from.forget()
		cached, _ := from.Cached(b.Ref())
		require.Nil(t, cached)
		w.run(3*oneWay + 2*courier.Grace)
		assert.Equal(t, []string{"bid"}, to.arrivals())
		assert.EqualValues(t, 1, to.Stats().Refetches)
	})
}

func TestASmallPayloadTakesOneMessageToEachHolder(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		relays, builder := w.startAll(), storetest.NewBuilder(1)
		messages := 0
		w.fate = func([]byte) (time.Duration, bool) { messages++; return hop, false }
		b := builder.Block(7, builder.Pieces(50, 1000))
		relays[entryRelay].replicate(b)
		w.run(3 * hop)
		assertEachHolderGotIt(t, relays)
		assert.Equal(t, len(threeRegions.Relays()), messages)
		assert.InEpsilon(t, b.Payload.Size(), relays[entryRelay].sent, 0.1)
	})
}

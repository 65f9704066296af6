package transfer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/payload/store/storetest"
)

// The scheduler paces grants by new bytes, which is what keeps endless new blobs from flooding every voter.
func TestBlobsThatWereFannedOutAreNewToTheFirstBidThatHasThem(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		relays, builder := w.startAll(), storetest.NewBuilder(1)
		entry, blobs := relays[entryRelay], builder.Pieces(6, blobSize)
		for _, blob := range blobs {
			entry.Keep(7, blob)
			relays[neighbour].Fan(7, blob, entryRelay, threeRegions)
			entry.Fanned(7, threeRegions, blob.Name)
		}
		assert.InEpsilon(t, 11*blobs.Size(), w.run(2*hop), 0.01)
		first, second := builder.Block(7, blobs), builder.Block(7, blobs)
		assert.Equal(t, first.Payload.Size(), entry.Add(first.Bid, first.Payload))
		assert.Equal(t, second.Payload.Size()-blobs.Size(), entry.Add(second.Bid, second.Payload))
	})
}

func TestEndlessFannedBlobsDoNotOverfillACache(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		const limit = 1 << 20
		relays := w.startAll(neighbour, holder)
		from, to := w.start(neighbour, WithCacheBytes(limit)), w.start(holder, WithCacheBytes(limit))
		builder := storetest.NewBuilder(1)
		for _, blob := range builder.Pieces(300, 10_000) {
			from.Fan(7, blob, entryRelay, threeRegions)
			w.run(2 * hop)
			require.LessOrEqual(t, max(from.Stats().CacheBytes, to.Stats().CacheBytes), limit)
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
		to.Forget(8)
		require.Zero(t, to.Stats().CacheBytes)

		_, p, err := to.Payload(stored.Ref())
		require.NoError(t, err)
		assert.Equal(t, stored.Payload, p)

		from.send(holder, blocks[1], "next")
		assert.Less(t, w.run(3*oneWay+grace), blocks[1].Payload.Size()*11/10)
		assert.Equal(t, []string{"first", "next"}, to.arrivals(), "in one round trip more at most")
	})
}

func TestAnOriginAnswersARefetchFromItsDisk(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		from, to, b := w.start(neighbour, WithCacheBytes(1<<20)), w.start(holder), successive(1)[0]
		require.NoError(t, from.disk.Put(b.Bid, b.Payload, time.Now()))
		w.next(lose)
		from.send(holder, b, "bid")
		builder := storetest.NewBuilder(2)
		other := builder.Block(8, builder.Pieces(7, blobSize))
		from.Add(other.Bid, other.Payload)
		cached, _ := from.Cached(b.Ref())
		require.Nil(t, cached)
		w.run(3*oneWay + 2*grace)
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

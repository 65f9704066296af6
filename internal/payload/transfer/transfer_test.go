package transfer

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/placement"
	"github.com/tollgate-relay/tollgate/internal/payload/courier"
	"github.com/tollgate-relay/tollgate/internal/payload/store"
	"github.com/tollgate-relay/tollgate/internal/payload/store/storetest"
	"github.com/tollgate-relay/tollgate/internal/peer/transport"
)

func TestAFarPeerGetsOnlyNewPiecesWithNoRoundTrip(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		from, to, blocks := w.start(neighbour), w.start(holder), successive(3)
		from.send(holder, blocks[0], "first")
		w.run(oneWay)
		from.send(holder, blocks[1], "second")
		assert.Less(t, w.run(oneWay), 25*500+503*len(courier.Key{})+3500)
		from.send(holder, blocks[1], "again")
		assert.Less(t, w.run(oneWay), 503*len(courier.Key{})+2500)
		assert.Equal(t, []string{"first", "second", "again"}, to.arrivals())

		to.send(neighbour, blocks[2], "back")
		assert.Less(t, w.run(oneWay), 25*500+503*len(courier.Key{})+3500, "what came from a peer is not sent back")
		assert.Equal(t, []string{"back"}, from.arrivals())
	})
}

func TestAPeerAsksForTheBlobsThatItWasWronglyBelievedToHave(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		from, to, builder := w.start(entryRelay), w.start(neighbour), storetest.NewBuilder(1)
		w.fate = func([]byte) (time.Duration, bool) { return time.Millisecond, false }
		blobs := builder.Pieces(9, blobSize)
		earlier := builder.Block(7, blobs[1:])
		to.Add(earlier.Bid, earlier.Payload)
		for _, blob := range blobs {
			from.believe(neighbour, blob.Name)
		}
		from.send(neighbour, builder.Block(7, blobs), "bid")
		assert.InDelta(t, blobSize, w.run(courier.Grace+3*time.Millisecond), 4000)
		assert.Equal(t, []string{"bid"}, to.arrivals())
	})
}

func TestManifestsThatOvertakeWaitForTheirPieces(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		from, to, blocks := w.start(neighbour), w.start(holder), successive(2)
		w.next(func([]byte) (time.Duration, bool) { return oneWay + courier.Grace/2, false })
		from.send(holder, blocks[0], "first")
		from.send(holder, blocks[0], "again")
		from.send(holder, blocks[1], "second")
		w.run(time.Second)
		assert.ElementsMatch(t, []string{"first", "again", "second"}, to.arrivals())
		assert.Zero(t, to.Stats().Refetches)
	})
}

func TestALostPayloadCostsOneRoundTripAndOneCopyOfItsPieces(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		from, to, blocks := w.start(neighbour), w.start(holder), successive(6)
		w.setFate(lose)
		from.send(holder, blocks[0], "lost")
		w.setFate(nil)
		w.run(0)
		sent := 0
		for _, b := range blocks[1:] {
			from.send(holder, b, "later")
			sent += w.run(10 * time.Millisecond)
		}
		sent += w.run(2*oneWay + courier.Grace)
		assert.Len(t, to.arrivals(), 5)
		assert.Less(t, sent, blocks[0].Payload.Size()+5*503*len(courier.Key{})+100_000)
	})
}

func TestARestartedPeerRecovers(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		from, blocks := w.start(neighbour), successive(3)
		w.start(holder)
		from.send(holder, blocks[0], "before")
		w.run(oneWay)

		to := w.start(holder)
		from.send(holder, blocks[1], "by asking")
		w.next(lose)
		w.run(time.Second)
		assert.Equal(t, []string{"by asking"}, to.arrivals())
		assert.EqualValues(t, 2, to.Stats().Refetches)

		to = w.start(holder)
		from.PeerRestarted(holder)
		from.send(holder, blocks[2], "at once")
		w.run(oneWay)
		assert.Equal(t, []string{"at once"}, to.arrivals())
	})
}

func TestAPayloadThatIsOnlyOnDiskIsSent(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		from, to, b := w.start(neighbour), w.start(holder), successive(1)[0]
		require.NoError(t, from.disk.Put(b.Bid, b.Payload, time.Now()))
		from.Send(placement.Placement{{neighbour, holder}}, b.Ref(), []byte("from disk"), transport.Normal, nil)
		w.run(time.Minute)
		assert.Equal(t, []string{"from disk"}, from.arrivals())
		assert.Equal(t, []string{"from disk"}, to.arrivals())
		to.forget()
		assert.Zero(t, to.Stats().CacheBytes)
	})
}

func TestAPieceThatWasAlteredOnTheWayIsFetchedAgain(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		from, to := w.start(neighbour), w.start(holder)
		w.next(func(msg []byte) (time.Duration, bool) {
			msg[len(msg)-1] ^= 1
			return oneWay, false
		})
		from.send(holder, successive(1)[0], "altered")
		w.run(time.Minute)
		assert.Equal(t, []string{"altered"}, to.arrivals())
		assert.EqualValues(t, 1, to.Stats().Refetches)
	})
}

func TestAWrongPayloadIsNeverAnnounced(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		from, to, b := w.start(neighbour), w.start(holder), successive(1)[0]
		// This name finds the piece in a cache, but is not its hash.
		b.Payload[0].Name[len(courier.Key{})] ^= 1
		b.Bid.Root = b.Payload.Root()
		from.send(holder, b, "misnamed")
		w.run(time.Minute)
		assert.Empty(t, to.arrivals())
		assert.EqualValues(t, 1, to.Stats().Dropped)
		_, _, err := to.Payload(b.Ref())
		assert.ErrorIs(t, err, store.ErrNotFound)
	})
}

func TestAReceiverGivesUpOnADeadSender(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		from, to := w.start(entryRelay), w.start(neighbour)
		orphan := successive(1)[0]
		from.believe(neighbour, orphan.Payload[0].Name)
		from.send(neighbour, orphan, "orphan")
		w.setFate(lose)
		w.run(time.Minute)
		to.forget()
		assert.Equal(t, Stats{Counts: courier.Counts{Refetches: 8, Dropped: 1}}, to.Stats())
	})
}

func TestTheTableKeepsTheNewestWithinItsLimit(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		const limit = 2 << 20
		r, builder := w.start(neighbour, limit), storetest.NewBuilder(1)
		shared := builder.Pieces(4, blobSize)
		var blocks []storetest.Block
		for range 20 {
			b := builder.Block(7, shared, builder.Pieces(1, blobSize))
			r.Add(b.Bid, b.Payload)
			assert.LessOrEqual(t, r.Stats().CacheBytes, limit)
			blocks = append(blocks, b)
		}
		for age, b := range slices.Backward(blocks) {
			if bid, _ := r.Cached(b.Ref()); age < 9 || age >= 11 {
				assert.Equal(t, age >= 11, bid != nil, "bid %d", age)
			}
		}
	})
}

func TestEveryManifestThatIsNotLostArrivesDespiteChaos(t *testing.T) {
	blocks := successive(20)
	for seed := range uint64(5) {
		inWorld(t, func(t *testing.T, w *world) {
			random, lost := rand.New(rand.NewPCG(seed, 0)), 0
			w.fate = func(msg []byte) (time.Duration, bool) {
				m, _ := decode(msg)
				isLost := m.Chunk != nil && len(m.Chunk.Reaches) > 1 && random.IntN(5) == 0 // all but refetched pieces
				if isLost && m.Chunk.Manifest != nil {
					lost++
				}
				return time.Duration(random.Int64N(int64(2 * oneWay))), isLost
			}
			to, senders := w.start(neighbour), []*relay{w.start(entryRelay), w.start(holder)}
			for i, b := range slices.Concat(blocks, blocks) {
				senders[i%3%2].send(neighbour, b, "note")
				w.run(5 * time.Millisecond)
			}
			w.run(time.Minute)
			assert.Len(t, to.arrivals(), 2*len(blocks)-lost)
			to.forget()
			assert.Zero(t, to.Stats().CacheBytes)
		})
	}
}

func TestAHolderWaitsForEachOwnersCopyOfABlob(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		from, to, builder := w.start(neighbour), w.start(holder), storetest.NewBuilder(1)
		blobs := builder.Pieces(1, blobSize)
		blobs[0].Owner = 1
		from.send(holder, builder.Block(7, blobs), "first")
		w.run(oneWay)

		blobs[0].Owner = 2
		w.next(func([]byte) (time.Duration, bool) { return oneWay + courier.Grace/2, false })
		from.send(holder, builder.Block(7, blobs), "a rival's")
		assert.Greater(t, w.run(oneWay), blobSize)
		assert.Equal(t, []string{"first"}, to.arrivals(), "only its manifest has come")
		w.run(courier.Grace / 2)
		assert.Equal(t, []string{"a rival's"}, to.arrivals())
		assert.Zero(t, to.Stats().Refetches)
	})
}

package transfer

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/placement"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/payload/courier"
	"github.com/tollgate-relay/tollgate/internal/payload/store"
	"github.com/tollgate-relay/tollgate/internal/payload/store/storetest"
	"github.com/tollgate-relay/tollgate/internal/peer/transport"
)

const hop = 5 * time.Millisecond

var threeRegions = placement.Placement{{11, 12, 13, 14}, {20, 21, 22, 23}, {30, 31, 32, 33}}

// startAll starts the entry relay and those of threeRegions, but for any that are dead.
func (w *world) startAll(dead ...roster.RelayID) map[roster.RelayID]*relay {
	w.fate = func([]byte) (time.Duration, bool) { return hop, false }
	relays := map[roster.RelayID]*relay{}
	for _, id := range append(threeRegions.Relays(), entryRelay) {
		if !slices.Contains(dead, id) {
			relays[id] = w.start(id)
		}
	}
	return relays
}

func (r *relay) replicate(b storetest.Block) {
	r.Add(b.Bid, b.Payload)
	r.Send(threeRegions, b.Ref(), []byte("bid"), transport.Normal, nil)
}

func assertEachHolderGotIt(t *testing.T, relays map[roster.RelayID]*relay) {
	t.Helper()
	for _, id := range threeRegions.Relays() {
		assert.Equal(t, []string{"bid"}, relays[id].arrivals(), "relay %d", id)
	}
}

func TestNoInterfaceSendsMuchMoreThanOneCopy(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		relays, builder := w.startAll(), storetest.NewBuilder(1)
		b := builder.Block(7, builder.Pieces(400, 4000))
		relays[entryRelay].replicate(b)
		assert.InEpsilon(t, 12*b.Payload.Size(), w.run(3*hop), 0.01)
		assertEachHolderGotIt(t, relays)
		assert.InEpsilon(t, b.Payload.Size(), relays[entryRelay].sent, 0.01)
		for id, r := range relays {
			assert.Less(t, r.sent, b.Payload.Size()*3/2, "relay %d", id)
		}
	})
}

func TestPiecesTravelWhileTheRestIsUploaded(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		relays, builder := w.startAll(), storetest.NewBuilder(1)
		b := builder.Block(7, builder.Pieces(250, 1000))
		var left int
		relays[entryRelay].Use(func(c *courier.Courier) { left = c.Forward(7, threeRegions, b.Payload) })
		assert.InEpsilon(t, 9*b.Payload.Size(), w.run(3*hop), 0.01, "other regions first")
		assert.InEpsilon(t, 3*b.Payload.Size(), w.run(2*hop), 0.01, "then the neighbours")
		assert.Equal(t, b.Payload.Size(), left)
		_, _, err := relays[holder].Payload(b.Ref())
		require.ErrorIs(t, err, store.ErrNotFound, "pieces are not yet a bid")

		assert.Equal(t, b.Payload.Size(), relays[entryRelay].Add(b.Bid, b.Payload), "they are new to the first bid that has them")
		relays[entryRelay].replicate(b)
		assert.Less(t, w.run(3*hop), 12*7000)
		assertEachHolderGotIt(t, relays)
	})
}

func TestABlobThatGoesThroughANeighbourIsThenOnlyNamed(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		relays, builder := w.startAll(), storetest.NewBuilder(1)
		blobs, outsider := builder.Pieces(1, blobSize), w.start(15)
		assert.Equal(t, blobSize, relays[entryRelay].fan(15, blobs[0]))
		assert.Zero(t, relays[entryRelay].fan(15, blobs[0]))
		assert.InDelta(t, 13*blobSize, w.run(3*hop), 2000)
		assert.InDelta(t, 6*blobSize, outsider.sent, 1000)

		relays[entryRelay].replicate(builder.Block(7, blobs))
		assert.Less(t, w.run(3*hop), 12*5000)
		assertEachHolderGotIt(t, relays)
	})
}

// The region's window is corrected by this count. What is new to the relay says nothing of it.
func TestASendReportsTheBytesThatNewHoldersLacked(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		relays, blocks := w.startAll(), successive(2)
		entry, left := relays[entryRelay], make(chan int, 1)
		entry.send(neighbour, blocks[0], "first")
		assert.Less(t, entry.Add(blocks[1].Bid, blocks[1].Payload), 15_000)
		entry.Send(threeRegions, blocks[1].Ref(), nil, transport.Normal, func(bytes int) { left <- bytes })
		assert.Equal(t, blocks[1].Payload.Size(), <-left)
	})
}

func TestNeighboursThatAllHaveABlobSendAVoterOneCopy(t *testing.T) {
	for name, dead := range map[string]int{"all answer": 0, "the first to be asked is dead": 1} {
		inWorld(t, func(t *testing.T, w *world) {
			relays, blob := w.startAll(), storetest.NewBuilder(1).Pieces(1, blobSize)[0]
			var waiting sync.WaitGroup
			for i, asker := range []roster.RelayID{12, 13, 14} {
				if i >= dead {
					relays[asker].Use(func(c *courier.Courier) { c.Publish(7, blob) })
				}
				waiting.Go(func() {
					got, err := relays[neighbour].Await(t.Context(), 7, blob.Name, asker, false)
					assert.NoError(t, err, name)
					assert.Equal(t, blob, got, name)
				})
				w.run(time.Millisecond)
			}
			waiting.Wait()
			assert.EqualValues(t, 1+dead, relays[neighbour].Stats().Refetches, name)
		})
	}
}

func TestAForwarderLeavesOutWhatItHasAlreadyPassedOn(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		relays, builder := w.startAll(), storetest.NewBuilder(1)
		blobs := builder.Pieces(3, blobSize)
		relays[entryRelay].replicate(builder.Block(7, blobs))
		w.run(3 * hop)
		assertEachHolderGotIt(t, relays)

		w.start(15).replicate(builder.Block(7, blobs))
		assert.Less(t, w.run(3*hop), 3*blobSize+12*5000)
		assertEachHolderGotIt(t, relays)
	})
}

func TestTheStripeOfADeadRelayIsFetchedFromTheOrigin(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		relays, builder := w.startAll(12), storetest.NewBuilder(1)
		relays[entryRelay].replicate(builder.Block(7, builder.Pieces(2, blobSize)))
		w.run(2*courier.Grace + 5*hop)
		assert.Equal(t, []string{"bid"}, relays[holder].arrivals())
		assert.EqualValues(t, 1, relays[holder].Stats().Refetches)
	})
}

func TestPiecesAreNewUntilABidThatHasThemIsSent(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		from, to, blocks := w.start(entryRelay), w.start(holder), successive(3)
		from.Add(blocks[0].Bid, blocks[0].Payload) // it fails its simulation, or is outbid
		assert.Equal(t, blocks[1].Payload.Size(), from.Add(blocks[1].Bid, blocks[1].Payload))
		from.send(holder, blocks[1], "stored")
		w.run(time.Second)
		assert.Less(t, from.Add(blocks[2].Bid, blocks[2].Payload), 15_000)
		assert.Less(t, to.Add(blocks[2].Bid, blocks[2].Payload), 15_000)
	})
}

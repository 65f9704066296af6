package transfer

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/roster"

	"github.com/tollgate-relay/tollgate/internal/core/placement"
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
	r.Send(threeRegions, b.Ref(), []byte("bid"), transport.Normal)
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
		stream := relays[entryRelay].Ahead(7, threeRegions)
		stream.Write(b.Payload...)
		early := w.run(3 * hop)
		assert.InEpsilon(t, 12*(b.Payload.Size()-stream.Pending()), early, 0.01)
		assert.Less(t, stream.Pending(), chunkBytes)
		stream.Flush()
		w.run(3 * hop)
		_, _, err := relays[holder].Payload(b.Ref())
		require.ErrorIs(t, err, store.ErrNotFound, "pieces are not yet a bid")

		assert.Equal(t, b.Payload.Size(), relays[entryRelay].Add(b.Bid, b.Payload), "they are new to the first bid that has them")
		relays[entryRelay].replicate(b)
		assert.Less(t, w.run(3*hop), 12*7000)
		assertEachHolderGotIt(t, relays)
	})
}

func TestABlobThatANeighbourFansOutIsThenOnlyNamed(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		relays, builder := w.startAll(), storetest.NewBuilder(1)
		blobs, outsider := builder.Pieces(1, blobSize), w.start(15)
		outsider.Fan(7, blobs[0], entryRelay, threeRegions)
		outsider.Fan(7, blobs[0], entryRelay, threeRegions)
		assert.InDelta(t, 12*blobSize, w.run(2*hop), 2000)

		relays[entryRelay].Fanned(7, threeRegions, blobs[0].Name)
		relays[entryRelay].replicate(builder.Block(7, blobs))
		assert.Less(t, w.run(3*hop), 12*5000)
		assertEachHolderGotIt(t, relays)
	})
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
		w.run(2*grace + 5*hop)
		assert.Equal(t, []string{"bid"}, relays[holder].arrivals())
		assert.EqualValues(t, 1, relays[holder].Stats().Refetches)
	})
}

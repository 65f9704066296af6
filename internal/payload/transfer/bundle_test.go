package transfer

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/payload/store"
	"github.com/tollgate-relay/tollgate/internal/payload/store/storetest"
	"github.com/tollgate-relay/tollgate/internal/peer/transport"
)

const hop = 5 * time.Millisecond

var twoRegions = Route{{11, 12, 13, 14}, {20, 21, 22, 23}}

// startAll starts the entry relay and those of twoRegions, but for any that are dead.
func (w *world) startAll(dead ...roster.RelayID) map[roster.RelayID]*relay {
	w.fate = func([]byte) (time.Duration, bool) { return hop, false }
	relays := map[roster.RelayID]*relay{}
	for _, id := range append(slices.Concat(twoRegions...), entryRelay) {
		if !slices.Contains(dead, id) {
			relays[id] = w.start(id)
		}
	}
	return relays
}

func (r *relay) launch(b storetest.Block) {
	r.Scatter(7, b.Payload, twoRegions, false)
	r.Add(b.Bid, b.Payload)
	r.Ship(holder, b.Ref(), []byte("bid"), transport.Normal)
}

func TestASharedBlobReachesEachVoterOnceAndIsThenOnlyNamed(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		relays, builder := w.startAll(), storetest.NewBuilder(1)
		blobs := builder.Pieces(1, blobSize)
		relays[gate].Share(7, blobs[0], twoRegions)
		relays[gate].Share(7, blobs[0], twoRegions)
		assert.InDelta(t, 7*blobSize, w.run(2*hop), 2000)

		b := builder.Block(7, blobs)
		relays[13].Add(b.Bid, b.Payload)
		relays[13].Ship(23, b.Ref(), []byte("bid"), transport.Normal)
		assert.Less(t, w.run(hop), 5000)
		assert.Equal(t, []string{"bid"}, relays[23].arrivals())
	})
}

func TestEndlessNewBlobsAreNotAllShared(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		relays := w.startAll()
		for _, blob := range storetest.NewBuilder(1).Pieces(3*maxCommon, 10_000) {
			relays[gate].Share(7, blob, twoRegions)
		}
		assert.InEpsilon(t, 7*maxCommon*10_000, w.run(time.Second), 0.02)
	})
}

func TestStripesShareTheWorkOfALargePayload(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		relays, builder := w.startAll(), storetest.NewBuilder(1)
		b := builder.Block(7, builder.Pieces(400, 4000))
		relays[entryRelay].launch(b)
		w.run(3 * hop)
		assert.Equal(t, []string{"bid"}, relays[holder].arrivals())

		relays[holder].Ship(23, b.Ref(), []byte("hold"), transport.Normal)
		assert.Less(t, w.run(hop), 20_000)
		assert.Equal(t, []string{"hold"}, relays[23].arrivals())
		for id, r := range relays {
			assert.Less(t, r.sent, b.Payload.Size()*21/20, "relay %d", id)
		}
	})
}

// The gate paces launches by this figure.
func TestPiecesThatCameAheadAreNewToTheFirstBidThatHasThem(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		relays, builder := w.startAll(), storetest.NewBuilder(1)
		pieces := builder.Pieces(400, 4000)
		for range 2 {
			relays[entryRelay].launch(builder.Block(7, pieces))
			w.run(3 * hop)
			assert.Equal(t, []string{"bid"}, relays[holder].arrivals())
			assert.InDelta(t, pieces.Size(), relays[holder].newBytes.Load(), 5000)
		}
	})
}

func TestASmallPayloadIsNotStriped(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		relays, builder := w.startAll(), storetest.NewBuilder(1)
		b := builder.Block(7, builder.Pieces(250, 1000))
		relays[entryRelay].launch(b)
		assert.InEpsilon(t, b.Payload.Size(), w.run(hop), 0.05)
		assert.Equal(t, []string{"bid"}, relays[holder].arrivals())
	})
}

func TestPiecesTravelWhileTheirBidIsChecked(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		relays, builder := w.startAll(), storetest.NewBuilder(1)
		b := builder.Block(7, builder.Pieces(250, 1000))
		relays[entryRelay].Scatter(7, b.Payload, twoRegions, true)
		assert.InEpsilon(t, 8*b.Payload.Size(), w.run(2*hop), 0.02)
		_, _, err := relays[holder].Payload(b.Ref())
		require.ErrorIs(t, err, store.ErrNotFound, "pieces are not yet a bid")

		relays[entryRelay].launch(b)
		assert.Less(t, w.run(hop), 12_000)
		assert.Equal(t, []string{"bid"}, relays[holder].arrivals())
	})
}

func TestTheStripeOfADeadRelayIsAskedFor(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		relays, builder := w.startAll(13), storetest.NewBuilder(1)
		relays[entryRelay].launch(builder.Block(7, builder.Pieces(400, 4000)))
		w.run(2*bundleGrace + 3*hop)
		assert.Equal(t, []string{"bid"}, relays[holder].arrivals())
		assert.EqualValues(t, 1, relays[holder].Stats().Asks)
	})
}

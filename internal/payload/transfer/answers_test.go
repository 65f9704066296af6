package transfer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tollgate-relay/tollgate/internal/core/placement"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/payload/store/storetest"
	"github.com/tollgate-relay/tollgate/internal/peer/transport"
)

// slowPieces has messages with pieces take a time, as behind a queue.
func (w *world) slowPieces(delay time.Duration) {
	w.setFate(func(msg []byte) (time.Duration, bool) {
		if len(msg) >= blobSize {
			return delay, false
		}
		return oneWay, false
	})
}

// announce sends only a manifest, so that the peer asks for every piece.
func (r *relay) announce(to roster.RelayID, b storetest.Block, urgency transport.Urgency) {
	r.Add(b.Bid, b.Payload)
	for _, piece := range b.Payload {
		r.believe(to, piece.Name)
	}
	r.Send(placement.At(to), b.Ref(), []byte("bid"), urgency, nil)
}

func blockOfBlobs(seed uint64, blobs int) storetest.Block {
	builder := storetest.NewBuilder(seed)
	return builder.Block(7, builder.Pieces(blobs, blobSize))
}

func TestPiecesThatAreStillOnTheirWayAreNotSentAgain(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		from, to, b := w.start(entryRelay), w.start(holder), blockOfBlobs(1, 4)
		w.slowPieces(2 * time.Second)
		from.announce(holder, b, transport.Normal)
		assert.InEpsilon(t, b.Payload.Size(), w.run(time.Minute), 0.05)
		assert.Len(t, to.arrivals(), 1)
	})
}

func TestHoldersThatAllAskAreAnsweredAsFastAsAnswersArrive(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		from, b := w.start(entryRelay), blockOfBlobs(1, 16)
		w.slowPieces(oneWay * 11 / 10)
		var holders []*relay
		for id := holder; id < holder+8; id++ {
			holders = append(holders, w.start(id))
			from.announce(id, b, transport.Normal)
		}
		assert.InEpsilon(t, 2*b.Payload.Size(), w.run(3*oneWay), 0.05)
		assert.InEpsilon(t, 6*b.Payload.Size(), w.run(7*oneWay), 0.05)
		for _, r := range holders {
			assert.Len(t, r.arrivals(), 1)
		}
		assert.Zero(t, w.run(time.Minute), "the last asked again while its answer was on the way")
	})
}

func TestAStuckAnswerHoldsUpNoSignedBlockAndOtherPeersOnlyBriefly(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		from, stuck, other := w.start(entryRelay), w.start(holder), w.start(neighbour)
		w.slowPieces(5 * time.Second)
		from.announce(holder, blockOfBlobs(1, 32), transport.Normal)
		w.run(3 * oneWay)
		w.setFate(nil)
		from.announce(holder, blockOfBlobs(1, 2), transport.Urgent)
		from.announce(neighbour, blockOfBlobs(2, 2), transport.Normal)
		w.run(4 * oneWay)
		assert.Len(t, stuck.arrivals(), 1)
		w.run(8 * oneWay)
		assert.Len(t, other.arrivals(), 1)
		w.run(time.Minute)
	})
}

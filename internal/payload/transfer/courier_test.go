package transfer

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/payload/store"
	"github.com/tollgate-relay/tollgate/internal/payload/store/storetest"
	"github.com/tollgate-relay/tollgate/internal/peer/transport"
)

// Relays 10 to 19 are in one region, 20 to 29 in another.
const (
	entryRelay roster.RelayID = 10
	gate       roster.RelayID = 11
	holder     roster.RelayID = 20

	oneWay   = 50 * time.Millisecond
	blobSize = 137_000
)

func regionOf(id roster.RelayID) roster.Region { return roster.Region(id / 10) }

// world is a network on a fake clock.
type world struct {
	t *testing.T

	mu       sync.Mutex
	handlers map[roster.RelayID]func(roster.RelayID, []byte)
	bytes    int
	// fate may change a message, and says how long it takes or that it is lost.
	fate func(msg []byte) (delay time.Duration, lost bool)
}

func inWorld(t *testing.T, test func(*testing.T, *world)) {
	synctest.Test(t, func(t *testing.T) {
		test(t, &world{t: t, handlers: map[roster.RelayID]func(roster.RelayID, []byte){}})
	})
}

// run lets time pass, and returns the bytes sent since the last call.
func (w *world) run(d time.Duration) (sent int) {
	time.Sleep(d)
	synctest.Wait()
	w.mu.Lock()
	defer w.mu.Unlock()
	sent, w.bytes = w.bytes, 0
	return sent
}

func (w *world) next(fate func([]byte) (time.Duration, bool)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.fate = func(msg []byte) (time.Duration, bool) {
		w.fate = nil
		return fate(msg)
	}
}

func lose([]byte) (time.Duration, bool) { return 0, true }

type relay struct {
	*Courier
	world *world
	id    roster.RelayID
	disk  *store.Store
	notes chan string
	sent  int // bytes, under the world's lock
	// newBytes adds up what its arrivals reported.
	newBytes atomic.Int64
}

func (w *world) start(id roster.RelayID, options ...Option) *relay {
	r := &relay{world: w, id: id, disk: storetest.Open(w.t, store.Options{}), notes: make(chan string, 1000)}
	r.Courier = New(r, r.disk, regionOf, id, func(_ roster.RelayID, bid *auction.Bid, note []byte, newBytes int) {
		r.newBytes.Add(int64(newBytes))
		_, p := r.Cached(bid.Ref())
		assert.Equal(w.t, bid.Root, rehash(p).Root())
		r.notes <- string(note)
	}, options...)
	w.t.Cleanup(r.Close)
	return r
}

func rehash(p payload.Payload) (named payload.Payload) {
	for _, piece := range p {
		named = append(named, payload.NewPiece(piece.Data))
	}
	return named
}

func (r *relay) Handle(_ transport.Channel, handler func(roster.RelayID, []byte)) {
	r.world.mu.Lock()
	defer r.world.mu.Unlock()
	r.world.handlers[r.id] = handler
}

func (r *relay) Send(to roster.RelayID, ch transport.Channel, msg []byte) {
	r.SendBulk(to, ch, [][]byte{msg}, transport.Urgent)
}

func (r *relay) SendBulk(to roster.RelayID, _ transport.Channel, parts [][]byte, _ transport.Urgency) {
	w, msg := r.world, bytes.Join(parts, nil)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.bytes += len(msg)
	r.sent += len(msg)
	delay, lost := oneWay, false
	if w.fate != nil {
		delay, lost = w.fate(msg)
	}
	if handler := w.handlers[to]; !lost && handler != nil {
		time.AfterFunc(delay, func() { handler(r.id, msg) })
	}
}

func (r *relay) ship(to roster.RelayID, b storetest.Block, note string) {
	r.Add(b.Bid, b.Payload)
	r.Ship(to, b.Ref(), []byte(note), transport.Urgent)
	synctest.Wait()
}

func (r *relay) arrivals() (notes []string) {
	for range len(r.notes) {
		notes = append(notes, <-r.notes)
	}
	return notes
}

// successive returns one builder's bids, each with 5% new transactions and the same blobs.
func successive(count int) (blocks []storetest.Block) {
	builder := storetest.NewBuilder(1)
	txs, blobs := builder.Pieces(500, 500), builder.Pieces(3, blobSize)
	for range count {
		txs = builder.Replace(txs, 25)
		blocks = append(blocks, builder.Block(7, txs, blobs))
	}
	return blocks
}

func TestAFarPeerGetsOnlyNewPiecesWithNoRoundTrip(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		from, to, blocks := w.start(gate), w.start(holder), successive(3)
		from.ship(holder, blocks[0], "first")
		w.run(oneWay)
		from.ship(holder, blocks[1], "second")
		assert.Less(t, w.run(oneWay), 25*500+3500)
		from.ship(holder, blocks[1], "again")
		assert.Less(t, w.run(oneWay), 2500)
		assert.Equal(t, []string{"first", "second", "again"}, to.arrivals())

		to.ship(gate, blocks[2], "back")
		assert.Less(t, w.run(oneWay), 25*500+3500, "what came from a peer is not sent back")
		assert.Equal(t, []string{"back"}, from.arrivals())
	})
}

func TestANearPeerAsksForTheBlobsThatItLacks(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		from, to, builder := w.start(entryRelay), w.start(gate), storetest.NewBuilder(1)
		w.fate = func([]byte) (time.Duration, bool) { return time.Millisecond, false }
		blobs := builder.Pieces(9, blobSize)
		earlier := builder.Block(7, blobs[1:])
		to.Add(earlier.Bid, earlier.Payload)
		for _, blob := range blobs {
			from.Shared(7, blob.Name)
		}
		from.ship(gate, builder.Block(7, blobs), "bid")
		assert.InDelta(t, blobSize, w.run(3*time.Millisecond), 4000)
		assert.Equal(t, []string{"bid"}, to.arrivals())
	})
}

func TestShipmentsThatOvertakeWaitForTheirPieces(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		from, to, blocks := w.start(gate), w.start(holder), successive(2)
		w.next(func([]byte) (time.Duration, bool) { return oneWay + reorderGrace/2, false })
		from.ship(holder, blocks[0], "first")
		from.ship(holder, blocks[0], "again")
		from.ship(holder, blocks[1], "second")
		w.run(time.Second)
		assert.ElementsMatch(t, []string{"first", "again", "second"}, to.arrivals())
		assert.Zero(t, to.Stats().Asks)
	})
}

func TestALostShipmentCostsOneRoundTripAndOneCopyOfItsPieces(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		from, to, blocks := w.start(gate), w.start(holder), successive(6)
		w.next(lose)
		from.ship(holder, blocks[0], "lost")
		w.run(0)
		sent := 0
		for _, b := range blocks[1:] {
			from.ship(holder, b, "later")
			sent += w.run(10 * time.Millisecond)
		}
		sent += w.run(2*oneWay + reorderGrace)
		assert.Len(t, to.arrivals(), 5)
		assert.Less(t, sent, blocks[0].Payload.Size()+100_000)
	})
}

func TestARestartedPeerRecovers(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		from, blocks := w.start(gate), successive(3)
		w.start(holder)
		from.ship(holder, blocks[0], "before")
		w.run(oneWay)

		to := w.start(holder)
		from.ship(holder, blocks[1], "by asking")
		w.next(lose)
		w.run(time.Second)
		assert.Equal(t, []string{"by asking"}, to.arrivals())
		assert.EqualValues(t, 2, to.Stats().Asks)

		to = w.start(holder)
		from.PeerRestarted(holder)
		from.ship(holder, blocks[2], "at once")
		w.run(oneWay)
		assert.Equal(t, []string{"at once"}, to.arrivals())
	})
}

func TestBothEndsFallBackOnTheirDisks(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		from, to, builder := w.start(gate), w.start(holder), storetest.NewBuilder(1)
		blobs := builder.Pieces(3, blobSize)
		a := builder.Block(7, blobs)
		require.NoError(t, from.disk.Put(a.Bid, a.Payload, time.Now()))
		require.NoError(t, to.disk.Put(a.Bid, a.Payload, time.Now()))
		from.Ship(holder, a.Ref(), []byte("from disk"), transport.Normal)
		w.run(time.Minute)
		to.Forget(8)
		assert.Zero(t, to.Stats().CacheBytes)

		from.ship(holder, builder.Block(7, blobs), "pieces on disk")
		w.run(time.Second)
		from.ship(holder, a, "whole on disk")
		w.run(time.Second)
		assert.Equal(t, []string{"from disk", "pieces on disk", "whole on disk"}, to.arrivals())
		assert.Zero(t, to.Stats().Asks)
	})
}

func TestAWrongPayloadIsNeverAnnounced(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		from, to, b := w.start(gate), w.start(holder), successive(1)[0]
		w.next(func(msg []byte) (time.Duration, bool) {
			msg[len(msg)-1] ^= 1
			return oneWay, false
		})
		from.ship(holder, b, "altered")
		w.run(time.Minute)
		assert.Equal(t, Stats{Dropped: 1}, to.Stats())
		_, _, err := to.Payload(b.Ref())
		assert.ErrorIs(t, err, store.ErrNotFound)
	})
}

func TestAReceiverGivesUpOnADeadSender(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		from, to := w.start(entryRelay), w.start(gate)
		orphan := successive(1)[0]
		from.Shared(7, orphan.Payload[0].Name)
		from.ship(gate, orphan, "orphan")
		from.Close()
		w.run(time.Minute)
		assert.Equal(t, Stats{Asks: maxAsks, Dropped: 1}, to.Stats())
	})
}

func TestTheCacheKeepsTheNewestWithinItsLimit(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		r, builder := w.start(gate, WithCacheBytes(1<<20)), storetest.NewBuilder(1)
		shared := builder.Pieces(4, blobSize)
		var cached []bool
		var blocks []storetest.Block
		for range 6 {
			b := builder.Block(7, shared, builder.Pieces(1, blobSize))
			r.Add(b.Bid, b.Payload)
			assert.LessOrEqual(t, r.Stats().CacheBytes, 1<<20)
			blocks = append(blocks, b)
		}
		for _, b := range blocks {
			bid, _ := r.Cached(b.Ref())
			cached = append(cached, bid != nil)
		}
		assert.Equal(t, []bool{false, false, false, true, true, true}, cached)
	})
}

func TestEveryShipmentThatIsNotLostArrivesDespiteChaos(t *testing.T) {
	blocks := successive(20)
	for seed := range uint64(5) {
		inWorld(t, func(t *testing.T, w *world) {
			random, lost := rand.New(rand.NewPCG(seed, 0)), 0
			w.fate = func(msg []byte) (time.Duration, bool) {
				m, _, _ := decode(msg)
				isLost := m.Shipment != nil && random.IntN(5) == 0
				if isLost {
					lost++
				}
				return time.Duration(random.Int64N(int64(2 * oneWay))), isLost
			}
			to, senders := w.start(gate), []*relay{w.start(entryRelay), w.start(holder)}
			for i, b := range slices.Concat(blocks, blocks) {
				senders[i%3%2].ship(gate, b, "note")
				w.run(5 * time.Millisecond)
			}
			w.run(time.Minute)
			assert.Len(t, to.arrivals(), 2*len(blocks)-lost)
			to.Forget(8)
			assert.Zero(t, to.Stats().CacheBytes)
		})
	}
}

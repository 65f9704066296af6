package transfer

import (
	"bytes"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/placement"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/payload/courier"
	"github.com/tollgate-relay/tollgate/internal/payload/store"
	"github.com/tollgate-relay/tollgate/internal/payload/store/storetest"
	"github.com/tollgate-relay/tollgate/internal/peer/transport"
)

// Relays 10 to 19 are in one region, 20 to 29 in another.
const (
	entryRelay roster.RelayID = 10
	neighbour  roster.RelayID = 11
	holder     roster.RelayID = 20

	oneWay   = 50 * time.Millisecond
	blobSize = 137_000
)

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
	*Endpoint
	world *world
	id    roster.RelayID
	disk  *store.Store
	notes chan string
	sent  int // bytes, under the world's lock
}

func (w *world) start(id roster.RelayID, tableBytes ...int) *relay {
	r := &relay{world: w, id: id, disk: storetest.Open(w.t, store.Options{}), notes: make(chan string, 1000)}
	r.Endpoint = New(wire{r}, r.disk, id, func(_ roster.RelayID, bid *auction.Bid, note []byte, _ int) {
		_, p := r.Cached(bid.Ref())
		assert.Equal(w.t, p.RootOfNames(), rehash(p).RootOfNames())
		assert.True(w.t, p.IsDelta() || p.Root() == bid.Root)
		r.notes <- string(note)
	}, append(tableBytes, TableBytes)[0])
	w.t.Cleanup(r.Close)
	return r
}

func rehash(p payload.Payload) (named payload.Payload) {
	for _, piece := range p {
		named = append(named, payload.NewPiece(piece.Data))
	}
	return named
}

// wire is a relay's network.
type wire struct{ *relay }

func (r wire) Handle(_ transport.Channel, handler func(roster.RelayID, []byte)) {
	r.world.mu.Lock()
	defer r.world.mu.Unlock()
	r.world.handlers[r.id] = handler
}

func (r wire) SendBulkThen(to roster.RelayID, _ transport.Channel, parts [][]byte, _ transport.Urgency, over func()) {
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
	if over != nil {
		time.AfterFunc(delay+oneWay, over)
	}
}

func (r *relay) send(to roster.RelayID, b storetest.Block, note string) {
	r.Add(b.Bid, b.Payload)
	r.Send(placement.At(to), b.Ref(), []byte(note), transport.Urgent, nil)
	synctest.Wait()
}

// believe has a relay think that a peer has a piece.
func (r *relay) believe(peer roster.RelayID, name auction.Hash) {
	r.Use(func(c *courier.Courier) { c.Placed(7, []roster.RelayID{peer}, name) })
}

// forget lets two slots end.
func (r *relay) forget() { r.Use(func(c *courier.Courier) { c.Age(); c.Age() }) }

// fan has a relay send a piece to threeRegions by way of another, and returns the bytes that left it.
func (r *relay) fan(through roster.RelayID, piece payload.Piece) (bytes int) {
	r.Use(func(c *courier.Courier) { bytes = c.ForwardThrough(7, through, threeRegions, piece) })
	return bytes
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

// setFate is for a world in which timers may be running.
func (w *world) setFate(fate func([]byte) (time.Duration, bool)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.fate = fate
}

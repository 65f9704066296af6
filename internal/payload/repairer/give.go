package repairer

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/repair"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

const (
	maxOffers = 512
	// parcelMemory bounds the parcels that a relay has on offer, and again those that it is fetching.
	parcelMemory = 128 << 20
	// parcelLife is the longest wait for a parcel's next ask or part. It outlasts a burst of bids.
	parcelLife = 15 * time.Second
	wrappers   = 2
)

// giver gives parcels to the voters that ask for them. Any number may ask at once, so it keeps
// them all within its own link. The excess would wait in the transport, ahead of builders' read-backs.
type giver struct {
	r      *Repairer
	wanted chan *offered
	memory *semaphore.Weighted
	pace   *rate.Limiter
	// moved is set when a part is sent.
	moved atomic.Bool

	mu     sync.Mutex
	offers map[parcelKey]*offered
}

// offered is a parcel, from its first ask until its last part.
type offered struct {
	parcelKey
	refs []auction.Ref
	asks chan uint32
	// life ends when expiry fires.
	life   context.Context
	end    func()
	expiry *time.Timer
	begun  atomic.Bool
}

func newGiver(r *Repairer, bytesPerSecond int64) *giver {
	return &giver{
		r: r, wanted: make(chan *offered, maxOffers), memory: semaphore.NewWeighted(parcelMemory), pace: newPace(bytesPerSecond), offers: map[parcelKey]*offered{},
	}
}

func (g *giver) take(from roster.RelayID, a *ask) {
	g.mu.Lock()
	defer g.mu.Unlock()
	key := parcelKey{from, a.Parcel}
	if g.offers[key] == nil && a.Part == 0 && len(a.Refs) <= repair.MaxOrdered && len(g.offers) < maxOffers {
		o := &offered{parcelKey: key, refs: a.Refs, asks: make(chan uint32, maxAsked)}
		o.life, o.end = context.WithCancel(context.Background())
		o.expiry, g.offers[key] = time.AfterFunc(parcelLife, o.end), o
		g.wanted <- o
	}
	if o := g.offers[key]; o != nil {
		offer(o.asks, a.Part)
	}
}

func (g *giver) run(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	for range wrappers {
		workers.Go(func() {
			serve(ctx, g.wanted, func(o *offered) {
				unlink := context.AfterFunc(ctx, o.end)
				data, ok := g.wrap(o)
				workers.Go(func() {
					defer unlink()
					defer g.drop(o)
					if ok {
						g.give(o, data)
					}
				})
			})
		})
	}
	for range wait.Every(ctx, partPatience/3) {
		g.reassure()
	}
}

// reassure sends an empty part to each voter that waits, lest it take this relay for dead.
// A parcel keeps its place only while others move, so that a hung disk holds up no repair.
func (g *giver) reassure() {
	moved, notes := g.moved.Swap(false), map[parcelKey]*part{}
	g.mu.Lock()
	for key, o := range g.offers {
		if moved && !o.begun.Load() && o.life.Err() == nil {
			o.expiry.Reset(parcelLife)
			notes[key] = &part{Parcel: key.id, Soon: true}
		} else {
			notes[parcelKey{peer: key.peer}] = &part{}
		}
	}
	g.mu.Unlock()
	for key, note := range notes {
		g.r.send(key.peer, message{Part: note})
	}
}

// wrap has claimed the memory of what it returns.
func (g *giver) wrap(o *offered) (data []byte, ok bool) {
	g.r.step(func(m *repair.Machine, _ time.Duration) { ok = m.Serves(o.peer) })
	if g.r.AwaitTurn(o.life); !ok || o.life.Err() != nil {
		return nil, false
	}
	data = wrap(g.r.config.Store.Export(o.refs))
	if g.memory.Acquire(o.life, int64(len(data))) != nil {
		return nil, false
	}
	return data, true
}

// give waits for the link with one part at a time, so that parcels take turns.
func (g *giver) give(o *offered, data []byte) {
	defer g.memory.Release(int64(len(data)))
	for range max(partsIn(len(data)), 1) {
		select {
		case <-o.life.Done():
			return
		case n := <-o.asks:
			if g.r.awaitLink(o.life, g.pace, len(partOf(data, n))) != nil {
				return
			}
			o.expiry.Reset(parcelLife)
			o.begun.Store(true)
			g.moved.Store(true)
			g.r.send(o.peer, message{Part: &part{Parcel: o.id, Part: n, Size: uint32(len(data)), Data: partOf(data, n)}})
		}
	}
}

func (g *giver) drop(o *offered) {
	g.mu.Lock()
	defer g.mu.Unlock()
	o.end()
	o.expiry.Stop()
	delete(g.offers, o.parcelKey)
}

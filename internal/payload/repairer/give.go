package repairer

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/repair"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

const (
	maxQueuedParcels = 256
	// parcelMemory bounds the parcels that a relay has on offer, and again those that it is fetching.
	parcelMemory = 128 << 20
	// parcelLife is the longest wait for a parcel's next ask or part. It outlasts a burst of bids, or a queue at a slow link.
	parcelLife = 15 * time.Second
	wrappers   = 2
)

// giver gives parcels to the voters that ask for them.
type giver struct {
	r      *Repairer
	wanted chan wanted
	memory *semaphore.Weighted

	mu      sync.Mutex
	offered map[parcelKey]*offered
	waiting map[roster.RelayID]int
}

type wanted struct {
	parcelKey
	refs []auction.Ref
	at   time.Time
}

type offered struct {
	data    []byte
	unasked int
	expiry  *time.Timer
}

func newGiver(r *Repairer) *giver {
	return &giver{r: r, wanted: make(chan wanted, maxQueuedParcels), memory: semaphore.NewWeighted(parcelMemory), offered: map[parcelKey]*offered{}, waiting: map[roster.RelayID]int{}}
}

func (g *giver) take(from roster.RelayID, a *ask) {
	if key := (parcelKey{from, a.Parcel}); a.Part > 0 {
		g.give(key, a.Part)
	} else if len(a.Refs) <= repair.MaxOrdered && offer(g.wanted, wanted{key, a.Refs, time.Now()}) {
		g.countWaiting(from, 1)
	}
}

func (g *giver) countWaiting(peer roster.RelayID, change int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.waiting[peer] += change; g.waiting[peer] == 0 {
		delete(g.waiting, peer)
	}
}

// run sends an empty part now and then to each voter that waits its turn, lest it take this relay for dead.
func (g *giver) run(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	for range wrappers {
		workers.Go(func() { serve(ctx, g.wanted, func(w wanted) { g.wrap(ctx, w) }) })
	}
	for range wait.Every(ctx, partPatience/3) {
		g.mu.Lock()
		peers := slices.Collect(maps.Keys(g.waiting))
		g.mu.Unlock()
		for _, peer := range peers {
			g.r.send(peer, message{Part: &part{}})
		}
	}
}

func (g *giver) wrap(ctx context.Context, w wanted) {
	ctx, cancel := context.WithDeadline(ctx, w.at.Add(parcelLife))
	defer cancel()
	defer g.countWaiting(w.peer, -1)
	var allowed bool
	g.r.step(func(m *repair.Machine, _ time.Duration) { allowed = m.Serves(w.peer) })
	if g.r.AwaitTurn(ctx); !allowed || ctx.Err() != nil {
		return
	}
	data := wrap(g.r.config.Store.Export(w.refs))
	if g.memory.Acquire(ctx, int64(len(data))) != nil {
		return
	}
	g.mu.Lock()
	g.drop(w.parcelKey)
	g.offered[w.parcelKey] = &offered{data, partsIn(len(data)), time.AfterFunc(parcelLife, func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.drop(w.parcelKey)
	})}
	g.mu.Unlock()
	g.give(w.parcelKey, 0)
}

func (g *giver) give(key parcelKey, n uint32) {
	g.mu.Lock()
	p := g.offered[key]
	if p != nil {
		p.expiry.Reset(parcelLife)
		if p.unasked--; p.unasked <= 0 {
			g.drop(key)
		}
	}
	g.mu.Unlock()
	if p != nil {
		g.r.send(key.peer, message{Part: &part{Parcel: key.id, Part: n, Size: uint32(len(p.data)), Data: partOf(p.data, n)}})
	}
}

// drop is called under the lock.
func (g *giver) drop(key parcelKey) {
	if p := g.offered[key]; p != nil {
		p.expiry.Stop()
		g.memory.Release(int64(len(p.data)))
		delete(g.offered, key)
	}
}

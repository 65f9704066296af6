package repairer

import (
	"cmp"
	"context"
	"sync"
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
	wanted [risks]chan *offered
	ready  wait.Signal
	memory *semaphore.Weighted
	pace   *rate.Limiter

	mu     sync.Mutex
	offers map[parcelKey]*offered
	// moved is set when a part is sent.
	moved bool
}

// offered is a parcel, from its first ask until its last part.
type offered struct {
	parcelKey
	refs []auction.Ref
	risk repair.Risk
	// life ends when it is dropped.
	life   context.Context
	end    func()
	expiry *time.Timer

	asked []uint32
	// data and unsent, which counts parts, are set once it is wrapped.
	data   []byte
	unsent int
}

func newGiver(r *Repairer, bytesPerSecond int64) *giver {
	g := &giver{
		r: r, ready: wait.NewSignal(), memory: semaphore.NewWeighted(parcelMemory),
		pace: newPace(bytesPerSecond), offers: map[parcelKey]*offered{},
	}
	for risk := range risks {
		g.wanted[risk] = make(chan *offered, maxOffers)
	}
	return g
}

func (g *giver) take(from roster.RelayID, a *ask) {
	g.mu.Lock()
	defer g.mu.Unlock()
	key := parcelKey{from, a.Parcel}
	if g.offers[key] == nil && a.Part == 0 && len(a.Refs) > 0 && len(a.Refs) <= repair.MaxOrdered && a.Risk < risks && len(g.offers) < maxOffers {
		o := &offered{parcelKey: key, refs: a.Refs, risk: a.Risk}
		o.life, o.end = context.WithCancel(context.Background())
		o.expiry = time.AfterFunc(parcelLife, func() {
			g.mu.Lock()
			defer g.mu.Unlock()
			g.drop(o)
		})
		if g.offers[key] = o; !offer(g.wanted[o.risk], o) {
			g.drop(o)
		}
	}
	if o := g.offers[key]; o != nil && len(o.asked) < maxAsked {
		o.asked = append(o.asked, a.Part)
		g.ready.Raise()
	}
}

func (g *giver) run(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	for _, wanted := range g.wanted {
		for range wrappers {
			workers.Go(func() { serve(ctx, wanted, func(o *offered) { g.wrap(ctx, o) }) })
		}
	}
	workers.Go(func() {
		for range wait.Every(ctx, partPatience/3) {
			g.reassure()
		}
	})
	for paid := 0; ctx.Err() == nil; {
		g.r.awaitTurn(ctx, repair.LastCopy)
		var turn <-chan time.Time
		least := repair.Short
		if left := g.r.untilTurn(least); left > 0 {
			least, turn = repair.TwoCopies, time.After(left)
		}
		// A part is chosen again once the link has room for it, as a burst or a riskier one may have come meanwhile.
		if to, p, owed := g.nextPart(least, paid); p != nil {
			g.r.send(to, message{Part: p})
			paid -= len(p.Data)
			continue
		} else if owed > 0 {
			_ = g.pace.WaitN(ctx, owed) // fails only as ctx ends
			paid += owed
			continue
		}
		select {
		case <-ctx.Done():
		case <-g.ready:
		case <-turn:
		}
	}
}

func (g *giver) wrap(ctx context.Context, o *offered) {
	defer context.AfterFunc(ctx, o.end)()
	var ok bool
	var data []byte
	g.r.step(func(m *repair.Machine, _ time.Duration) { ok = m.Serves(o.peer) })
	g.r.awaitTurn(o.life, o.risk)
	if ok = ok && o.life.Err() == nil; ok {
		giveBack := g.r.cores.take()
		data = wrap(g.r.config.Store.Export(o.refs))
		giveBack()
		ok = g.memory.Acquire(o.life, int64(len(data))) == nil
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if ok {
		o.data, o.unsent = data, max(partsIn(len(data)), 1)
		g.ready.Raise()
	}
	if !ok || o.life.Err() != nil {
		g.drop(o)
	}
}

// nextPart returns a part that has been asked for, of the riskiest bids and then the newest.
// If that has more bytes than have been paid for, it returns only how many.
func (g *giver) nextPart(least repair.Risk, paid int) (to roster.RelayID, p *part, owed int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	var first *offered
	for _, o := range g.offers {
		if o.unsent > 0 && len(o.asked) > 0 && o.risk >= least && (first == nil || cmp.Or(cmp.Compare(o.risk, first.risk), cmp.Compare(o.refs[0].Slot, first.refs[0].Slot)) > 0) {
			first = o
		}
	}
	if first == nil {
		return 0, nil, 0
	}
	n := first.asked[0]
	p = &part{Parcel: first.id, Part: n, Size: uint32(len(first.data)), Data: partOf(first.data, n)}
	if len(p.Data) > paid {
		return 0, nil, len(p.Data) - paid
	}
	first.asked, first.unsent, g.moved = first.asked[1:], first.unsent-1, true
	if first.expiry.Reset(parcelLife); first.unsent == 0 {
		g.drop(first)
	}
	return first.peer, p, 0
}

// reassure sends an empty part to each voter that waits, lest it take this relay for dead.
// A parcel keeps its place only while others move, so that a hung disk holds up no repair.
func (g *giver) reassure() {
	notes := map[parcelKey]*part{}
	g.mu.Lock()
	for key, o := range g.offers {
		if g.moved && len(o.asked) > 0 {
			o.expiry.Reset(parcelLife)
			notes[key] = &part{Parcel: key.id, Soon: true}
		} else {
			notes[parcelKey{peer: key.peer}] = &part{}
		}
	}
	g.moved = false
	g.mu.Unlock()
	for key, note := range notes {
		g.r.send(key.peer, message{Part: note})
	}
}

// drop is called under the lock, and perhaps twice.
func (g *giver) drop(o *offered) {
	o.end()
	o.expiry.Stop()
	g.memory.Release(int64(len(o.data)))
	if o.data = nil; g.offers[o.parcelKey] == o {
		delete(g.offers, o.parcelKey)
	}
}

package repairer

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/repair"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/payload/store"
)

const (
	maxQueuedOrders = 1024
	// gatherTime lets orders that were sent together arrive, in whatever order, before the newest is chosen.
	gatherTime = 5 * time.Millisecond
	// As many parcels are fetched at once as take the link for about fetchAhead, which hides round trips and disks.
	fetchAhead             = time.Second
	minFetches, maxFetches = 4, 48
	// partPatience is how long a holder may send nothing at all.
	partPatience = 3 * time.Second
	// maxAsked is the most parts of a parcel that are on their way.
	maxAsked = 96
)

var errSilent = errors.New("the holder does not answer")

// fetcher carries out the orders that auditors give this voter.
type fetcher struct {
	r      *Repairer
	queued wait.Signal
	memory *semaphore.Weighted
	pace   *rate.Limiter
	floors [risks]floor
	// lastSize is that of the latest parcel, and fetched of all that have been stored.
	lastSize atomic.Int64
	fetched  atomic.Uint64

	mu      sync.Mutex
	queue   []*job // those that have yet to start
	jobs    map[jobKey]*job
	awaited map[parcelKey]chan *part
	heardAt map[roster.RelayID]time.Time
}

// job is an order, with all the auditors that have given it. After a change of roster, every voter does.
type job struct {
	repair.Order
	auditors []roster.RelayID
	// void is set if its holder has left another job waiting since this one was given.
	void bool
}

type jobKey struct {
	from  roster.RelayID
	first auction.Ref
	risk  repair.Risk
}

func (j *job) key() jobKey { return jobKey{j.From, j.Refs[0], j.Risk} }

func newFetcher(r *Repairer, bytesPerSecond int64) *fetcher {
	f := &fetcher{
		r: r, queued: wait.NewSignal(), memory: semaphore.NewWeighted(parcelMemory), pace: newPace(bytesPerSecond),
		jobs: map[jobKey]*job{}, awaited: map[parcelKey]chan *part{}, heardAt: map[roster.RelayID]time.Time{},
	}
	f.lastSize.Store(fullParcel)
	return f
}

func (f *fetcher) order(order repair.Copy) {
	f.mu.Lock()
	defer f.mu.Unlock()
	j := &job{Order: order.Order}
	if begun := f.jobs[j.key()]; begun != nil {
		j = begun
	} else if len(f.queue) < maxQueuedOrders {
		f.jobs[j.key()], f.queue = j, append(f.queue, j)
		f.queued.Raise()
	}
	if !slices.Contains(j.auditors, order.Auditor) {
		j.auditors = append(j.auditors, order.Auditor)
	}
}

func (f *fetcher) take(from roster.RelayID, p *part) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.heardAt[from] = time.Now()
	offer(f.awaited[parcelKey{from, p.Parcel}], p)
}

func (f *fetcher) run(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	workers.Go(func() { f.reportLoop(ctx) })
	ended := make(chan repair.Risk, int(risks)*maxFetches)
	for running := (perRisk{}); ; {
		fit := min(float64(f.pace.Limit())*fetchAhead.Seconds(), parcelMemory/2) / float64(f.lastSize.Load())
		for _, j := range f.takeRiskiest(min(minFetches+int(fit), maxFetches), &running) {
			workers.Go(func() {
				held, err := f.fetch(ctx, j)
				f.finish(j, held, err)
				ended <- j.Risk
			})
		}
		select {
		case <-ctx.Done():
			return
		case risk := <-ended:
			running[risk]--
		case <-f.queued:
			wait.For(ctx, gatherTime)
		}
	}
}

// perRisk counts jobs.
type perRisk [risks]int

// takeRiskiest starts the jobs that have room, the newest first among equals. Those of a lower risk take none of it.
func (f *fetcher) takeRiskiest(room int, running *perRisk) (taken []*job) {
	f.mu.Lock()
	defer f.mu.Unlock()
	slices.SortStableFunc(f.queue, func(a, b *job) int {
		return cmp.Or(cmp.Compare(b.Risk, a.Risk), cmp.Compare(b.Refs[0].Slot, a.Refs[0].Slot))
	})
	for _, j := range f.queue {
		ahead := 0
		for _, jobs := range running[j.Risk:] {
			ahead += jobs
		}
		if ahead >= room {
			break
		}
		running[j.Risk]++
		taken = append(taken, j)
	}
	f.queue = slices.Delete(f.queue, 0, len(taken))
	return taken
}

func (f *fetcher) reportLoop(ctx context.Context) {
	for range wait.Every(ctx, repair.ReportInterval) {
		var open []job
		f.mu.Lock()
		for _, j := range f.jobs {
			open = append(open, *j)
		}
		f.mu.Unlock()
		for _, j := range open {
			f.report(&j, repair.Stored{First: j.Refs[0], Soon: true})
		}
	}
}

// finish says nothing of a failure. The auditors' time limit then has them plan afresh.
func (f *fetcher) finish(j *job, held int, err error) {
	f.mu.Lock()
	delete(f.jobs, j.key())
	for _, other := range f.jobs {
		other.void = other.void || other.From == j.From && errors.Is(err, errSilent) && !j.void
	}
	f.mu.Unlock()
	if err != nil {
		f.r.config.Logger.Debug("cannot restore some bids", "slot", j.Refs[0].Slot, "from", j.From, "error", err)
		return
	}
	f.report(j, repair.Stored{First: j.Refs[0], Bids: uint32(held)})
}

func (f *fetcher) report(j *job, stored repair.Stored) {
	f.r.step(func(m *repair.Machine, now time.Duration) {
		for _, auditor := range j.auditors {
			m.Copied(now, auditor, stored)
		}
	})
}

func (f *fetcher) fetch(ctx context.Context, j *job) (held int, err error) {
	f.mu.Lock()
	void := j.void
	f.mu.Unlock()
	if void {
		return 0, errSilent
	}
	disk := f.r.config.Store
	refs := disk.Lacks(j.Refs)
	if len(refs) == 0 {
		return len(j.Refs), nil
	}
	data, err := f.download(ctx, j.From, refs, j.Risk)
	defer f.memory.Release(int64(len(data)))
	if err != nil {
		return 0, err
	}
	f.r.awaitTurn(ctx, j.Risk)
	defer f.r.cores.take()()
	copies, err := unwrap(data)
	if err != nil || slices.ContainsFunc(copies, func(c store.Copy) bool { return !slices.Contains(refs, c.Bid.Ref()) }) {
		return 0, errParcel
	}
	if err = disk.Import(copies); err == nil {
		f.fetched.Add(uint64(len(data)))
	}
	return len(j.Refs) - len(refs) + len(copies), err
}

// download has claimed the memory of what it returns, even with an error.
func (f *fetcher) download(ctx context.Context, holder roster.RelayID, refs []auction.Ref, risk repair.Risk) (data []byte, err error) {
	key, parts := parcelKey{holder, rand.Uint64()}, make(chan *part, 2*maxAsked) // with room for late notes of Soon
	f.mu.Lock()
	f.awaited[key] = parts
	f.mu.Unlock()
	hasFloor := false
	defer func() {
		if hasFloor {
			f.floors[risk].leave()
		}
		f.mu.Lock()
		defer f.mu.Unlock()
		delete(f.awaited, key)
	}()
	for asked, got, all := 0, 0, 1; got < all; {
		if asked < min(all, got+maxAsked) && len(parts) == 0 {
			size := len(partOf(data, uint32(asked)))
			if asked == 0 {
				size = min(int(f.lastSize.Load()), partSize)
			} else if !hasFloor { // without it, a part now and then keeps the parcel on offer
				hasFloor = f.floors[risk].take(ctx, holder, parcelLife/3)
			}
			if err := f.awaitLink(ctx, size, risk); err != nil {
				return data, err
			}
			f.r.send(holder, message{Ask: &ask{Parcel: key.id, Part: uint32(asked), Refs: refs, Risk: risk}})
			asked, refs = asked+1, nil
			continue
		}
		p, err := f.awaitPart(ctx, holder, parts)
		if err != nil {
			return data, err
		} else if p.Soon {
			continue
		}
		if data == nil {
			if err := f.memory.Acquire(ctx, int64(p.Size)); err != nil {
				return nil, err
			}
			f.lastSize.Store(int64(p.Size))
			data, all = make([]byte, p.Size), partsIn(int(p.Size))
		}
		copy(partOf(data, p.Part), p.Data)
		got++
	}
	return data, nil
}

// awaitLink takes its place in the pace again after a burst, or all who had waited would ask at once.
func (f *fetcher) awaitLink(ctx context.Context, bytes int, risk repair.Risk) error {
	for {
		if err := f.pace.WaitN(ctx, bytes); err != nil || !f.r.awaitTurn(ctx, risk) {
			return err
		}
	}
}

func (f *fetcher) awaitPart(ctx context.Context, holder roster.RelayID, parts <-chan *part) (*part, error) {
	for start, left := time.Now(), partPatience; left > 0 && time.Since(start) < parcelLife; {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case p := <-parts:
			if p.Size == 0 && !p.Soon || p.Size > maxParcel {
				return nil, errors.New("the holder can give none of them")
			}
			return p, nil
		case <-time.After(left):
			f.mu.Lock()
			left = partPatience - time.Since(f.heardAt[holder])
			f.mu.Unlock()
		}
	}
	return nil, errSilent
}

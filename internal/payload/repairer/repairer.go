// Package repairer runs the repair protocol on a real clock, network and disk,
// and scrubs the disk for the corruption that repair is to heal.
package repairer

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/repair"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/payload/store"
	"github.com/tollgate-relay/tollgate/internal/peer/transport"
)

const (
	maxQueuedLists = 128
	// linkPercent is the share of the link that a refill may take, between bursts of bids. Parity and headers come on top.
	linkPercent = 70
)

// Config is what a Repairer works with.
type Config struct {
	Self    roster.RelayID
	Term    repair.Term
	Network Network
	Store   *store.Store
	// Closed returns the last slot whose auction is over. It is called at least once a second.
	Closed func() auction.Slot
	// Damaged, if set, is called when the store has dropped bids as corrupt, or cannot read some.
	Damaged func()
	// MayBePutBack, if set, reports that peers may yet show the disk to be a snapshot. If they do, Doubt is called first.
	MayBePutBack func() bool
	// LinkBitsPerSecond is the speed of this relay's link, or zero for the transport's default.
	LinkBitsPerSecond int64
	// UntilLull, if set, returns what is left of the time in which bids peak.
	UntilLull func() time.Duration
	// Deleting, if set, is called before retention deletes the bids before a slot.
	Deleting func(before auction.Slot)
	// Archive is nil if there is none.
	Archive Archive
	Logger  *slog.Logger
}

// Repairer is safe for concurrent use.
type Repairer struct {
	config Config
	start  time.Time

	giver   *giver
	fetcher *fetcher
	cores   cores
	lists   chan repair.List
	// listing has the queries in lists, and the one being answered.
	listing sync.Map
	wake    wait.Signal
	turns   turns

	// recording keeps an older WholeFrom from being written over a newer one.
	recording sync.Mutex
	mark      uint64

	// keptUpAt is when audits last left Expire nothing to wait for.
	keptUpAt time.Time

	mu       sync.Mutex
	machine  *repair.Machine
	forecast forecast
}

// New takes over the network's Repair channel, so it must be called before the network runs.
func New(config Config) *Repairer {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	r := &Repairer{
		config: config,
		start:  time.Now(),
		cores:  newCores(),
		lists:  make(chan repair.List, maxQueuedLists),
		wake:   wait.NewSignal(),
	}
	share := cmp.Or(config.LinkBitsPerSecond, transport.DefaultBulkBitsPerSecond) / 8 * linkPercent / 100
	r.giver, r.fetcher = newGiver(r, share), newFetcher(r, share)
	r.mark = config.Store.Bookmark(store.CaughtUp)
	r.machine = repair.New(time.Since(r.start), repair.Config{
		Self: config.Self, Term: config.Term, Incarnation: rand.Uint64(), Closed: config.Closed(), WholeFrom: config.Store.WholeFrom(), Mark: r.mark,
		Archived: r.answerPoll,
	})
	config.Network.Handle(transport.Repair, r.receive)
	return r
}

// Follow takes news of the rosters.
func (r *Repairer) Follow(term repair.Term) {
	r.step(func(m *repair.Machine, now time.Duration) { m.Follow(now, term) })
}

// Doubt says that the disk may lack any bid that it once had. It returns once a restart would know that too.
func (r *Repairer) Doubt() error {
	r.config.Store.Doubt()
	_ = r.config.Store.ForgetKept() // recordRefill tries again
	r.step(func(m *repair.Machine, _ time.Duration) { m.Damaged(repair.AllSlots) })
	return r.recordRefill()
}

// Joined says that this relay is new to the network, so that its disk has lost nothing.
func (r *Repairer) Joined() { r.step(func(m *repair.Machine, _ time.Duration) { m.Joined() }) }

func (r *Repairer) recordRefill() error {
	r.recording.Lock()
	defer r.recording.Unlock()
	r.mu.Lock()
	wholeFrom, mark, passedOver := r.machine.WholeFrom(), r.machine.Mark(), r.machine.PassedOver()
	r.mu.Unlock()
	if mark != r.mark {
		r.mark = mark
		r.config.Store.SetBookmark(store.CaughtUp, mark)
	}
	if r.config.Store.WholeFrom() == repair.Refilling {
		r.config.Store.RaiseBookmark(store.Missed, passedOver)
	}
	return r.config.Store.SetWholeFrom(wholeFrom)
}

// Waive takes an operator's word, given some time ago, that some relays are gone for good. It returns those that have not spoken since.
func (r *Repairer) Waive(age time.Duration, gone []roster.RelayID) (silent []roster.RelayID) {
	r.step(func(m *repair.Machine, now time.Duration) { silent = m.Waive(now-age, gone) })
	return silent
}

// WaitsFor returns the relays that have long been silent, and may have the last copies of bids.
func (r *Repairer) WaitsFor() (silent []roster.RelayID) {
	r.step(func(m *repair.Machine, now time.Duration) { silent = m.WaitsFor(now) })
	return silent
}

// Progress is as of now. The network is repaired when nothing is pending at any relay.
func (r *Repairer) Progress() (progress repair.Progress) {
	// A scrub reports its finds before it ends, so the order matters.
	unchecked := r.config.Store.Unchecked()
	r.step(func(m *repair.Machine, now time.Duration) {
		r.noteLosses(m)
		progress = m.Progress(now)
		r.forecast.note(now, progress.Pending)
	})
	if unchecked {
		progress.Pending++
		progress.Whole = false
	}
	return progress
}

// Pending is Progress's count.
func (r *Repairer) Pending() int { return r.Progress().Pending }

// Outlook returns about how long the pending work will take, or zero, and the bytes that repair has brought here in this run.
func (r *Repairer) Outlook() (left time.Duration, fetched uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.forecast.left(), r.fetcher.fetched.Load()
}

// noteLosses tells the machine what the disk has lost or deleted. The caller holds the lock.
func (r *Repairer) noteLosses(m *repair.Machine) {
	if first, last, found := r.config.Store.TakeDamage(); found {
		m.Damaged(repair.Span{First: first, Last: last})
	}
	m.Expired(r.config.Store.VouchesFrom())
}

// Run repairs until ctx ends. It may be called once.
func (r *Repairer) Run(ctx context.Context) {
	var workers sync.WaitGroup
	workers.Go(func() { serve(ctx, r.lists, r.list) })
	workers.Go(func() { r.giver.run(ctx) })
	workers.Go(func() { r.fetcher.run(ctx) })
	workers.Go(func() { r.scrubLoop(ctx) })
	workers.Go(func() { r.rereadLoop(ctx) })
	workers.Go(func() { r.sampleLoop(ctx) })
	r.tickLoop(ctx)
	workers.Wait()
}

func serve[T any](ctx context.Context, jobs <-chan T, do func(T)) {
	for {
		select {
		case <-ctx.Done():
			return
		case job := <-jobs:
			do(job)
		}
	}
}

// offer drops the job if the queue is full. Auditors ask again for what they still need.
func offer[T any](jobs chan<- T, job T) (taken bool) {
	select {
	case jobs <- job:
		return true
	default:
		return false
	}
}

func (r *Repairer) tickLoop(ctx context.Context) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		damaged := false
		select {
		case <-ctx.Done():
			return
		case <-r.config.Store.Damaged():
			damaged = true
		case <-r.wake:
		case <-timer.C:
		}
		if damaged && r.config.Damaged != nil {
			r.config.Damaged()
		}
		closed, sleep := r.config.Closed(), time.Second
		r.apply(func(m *repair.Machine, now time.Duration) {
			r.noteLosses(m)
			m.Closed(now, closed)
			m.Tick(now)
			sleep = m.NextWake() - now
		})
		if err := r.recordRefill(); err != nil {
			r.config.Logger.Debug("cannot record a refill", "error", err)
		}
		timer.Reset(sleep)
	}
}

// step gives the machine an event from outside the tick loop.
func (r *Repairer) step(event func(m *repair.Machine, now time.Duration)) {
	r.apply(func(m *repair.Machine, now time.Duration) {
		before := m.NextWake()
		if event(m, now); m.NextWake() < before {
			r.wake.Raise()
		}
	})
}

func (r *Repairer) apply(event func(m *repair.Machine, now time.Duration)) {
	r.mu.Lock()
	event(r.machine, time.Since(r.start))
	effects := r.machine.Effects()
	r.mu.Unlock()
	for _, send := range effects.Sends {
		r.send(send.To, message{Audit: &send.Message})
	}
	for _, list := range effects.Lists {
		r.queueList(list)
	}
	for _, order := range effects.Copies {
		r.fetcher.order(order)
	}
	for _, proof := range effects.Proofs {
		_ = r.config.Store.KeepProof(proof) // or the range is listed again
	}
}

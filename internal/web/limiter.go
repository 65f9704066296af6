package web

import (
	"container/list"
	"context"
	"io"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Patience is as long as most clients wait for an answer.
const Patience = 3 * time.Second

// maxRemembered bounds each table of senders' past behaviour.
const maxRemembered = 1 << 16

// Limiter shares out connections, bytes or cores among keys, which are addresses
// or builders. A claim that does not fit first evicts older claims that allow it,
// so holding on to something keeps nobody out. Then it waits, with the key that
// has been served least going first, so a flood delays only its sender.
type Limiter struct {
	// What names the unit in a refusal.
	What          string
	Total, PerKey int
	// Patience is how long a claim waits for room. With zero it is refused at once.
	Patience time.Duration

	refused atomic.Uint64

	mu        sync.Mutex
	used      int
	held      map[string]int
	evictable list.List // of *Claim, the oldest first
	waiting   []*waiter // by rank
	served    map[string]int
}

// Claim is what one request or connection holds of a Limiter.
type Claim struct {
	limiter *Limiter
	key     string
	evict   func(refusal error)

	amount int
	place  *list.Element // nil unless the claim can be evicted
	ended  bool
}

type waiter struct {
	claim        *Claim
	amount, rank int
	granted      chan struct{}
}

// Claim starts an empty claim. If evict is not nil, newer claims may take this one's
// room. evict must then end the holder's work, and must not call the Limiter.
func (l *Limiter) Claim(key string, evict func(refusal error)) *Claim {
	c := &Claim{limiter: l, key: key, evict: evict}
	if evict != nil {
		c.Renew()
	}
	return c
}

// Take claims an amount, with evict as for Claim.
func (l *Limiter) Take(ctx context.Context, key string, amount int, evict func(refusal error)) (*Claim, error) {
	c := l.Claim(key, evict)
	if err := c.Grow(ctx, amount); err != nil {
		c.Release()
		return nil, err
	}
	return c, nil
}

// Run does work while it holds one unit. The key is served its cost, which orders the wait.
func (l *Limiter) Run(ctx context.Context, key string, cost int, work func() error) error {
	c := l.Claim(key, nil)
	defer c.Release()
	if err := c.grow(ctx, 1, cost); err != nil {
		return err
	}
	return work()
}

// Grow adds to the claim, or returns an *auction.Refusal.
func (c *Claim) Grow(ctx context.Context, amount int) error { return c.grow(ctx, amount, amount) }

func (c *Claim) grow(ctx context.Context, amount, cost int) error {
	l := c.limiter
	l.mu.Lock()
	defer l.mu.Unlock()
	possible := !c.ended && c.amount+amount <= min(l.PerKey, l.Total)
	if possible {
		l.evictFor(c, amount)
	}
	switch {
	case possible && len(l.waiting) == 0 && l.fits(c.key, amount):
		l.add(c, amount)
	case possible && l.Patience > 0 && l.wait(ctx, c, amount, cost):
	default:
		return l.refuse(c.key, amount)
	}
	return nil
}

// Meter returns a reader that grows the claim by each byte read.
func (c *Claim) Meter(ctx context.Context, from io.Reader) io.Reader {
	return readerFunc(func(p []byte) (int, error) {
		n, err := from.Read(p)
		if refusal := c.Grow(ctx, n); refusal != nil {
			return 0, refusal
		}
		return n, err
	})
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }

// Keep stops the claim from being evicted.
func (c *Claim) Keep() {
	c.limiter.mu.Lock()
	defer c.limiter.mu.Unlock()
	c.unlist()
}

// Renew makes the claim the newest, and lets it be evicted again.
func (c *Claim) Renew() {
	c.limiter.mu.Lock()
	defer c.limiter.mu.Unlock()
	c.unlist()
	if c.evict != nil && !c.ended {
		c.place = c.limiter.evictable.PushBack(c)
	}
}

// Release ends the claim. It does nothing the second time.
func (c *Claim) Release() {
	c.limiter.mu.Lock()
	defer c.limiter.mu.Unlock()
	c.end()
	c.limiter.grant()
}

func (c *Claim) end() {
	c.unlist()
	c.limiter.add(c, -c.amount)
	c.ended = true
}

func (c *Claim) unlist() {
	if c.place != nil {
		c.limiter.evictable.Remove(c.place)
		c.place = nil
	}
}

func (l *Limiter) fits(key string, amount int) bool {
	return l.used+amount <= l.Total && l.hasShare(key, amount)
}

func (l *Limiter) hasShare(key string, amount int) bool { return l.held[key]+amount <= l.PerKey }

func (l *Limiter) add(c *Claim, amount int) {
	if l.held == nil {
		l.held = make(map[string]int)
	}
	c.amount += amount
	l.used += amount
	if l.held[c.key] += amount; l.held[c.key] == 0 {
		delete(l.held, c.key)
	}
}

// evictFor ends other claims until amount fits, or until c itself would be next.
func (l *Limiter) evictFor(c *Claim, amount int) {
	for !l.fits(c.key, amount) {
		victim := l.victim(c.key, !l.hasShare(c.key, amount))
		if victim == nil || victim == c {
			return
		}
		refusal := l.refuse(c.key, amount)
		victim.end()
		victim.evict(refusal)
	}
}

// victim returns the largest claim in the older half of what can be evicted, or the oldest of equals.
// To push out a request, a flood must then bring half of the limit while it lasts, all in smaller
// claims than its own. A key that is over its share loses only its own.
func (l *Limiter) victim(key string, ownOnly bool) (victim *Claim) {
	candidates := func(yield func(*Claim) bool) {
		for e := l.evictable.Front(); e != nil; e = e.Next() {
			if c, _ := e.Value.(*Claim); c.amount > 0 && (!ownOnly || c.key == key) && !yield(c) {
				return
			}
		}
	}
	total, older := 0, 0
	for c := range candidates {
		total += c.amount
	}
	for c := range candidates {
		if older += c.amount; victim != nil && 2*older > total {
			break
		}
		if victim == nil || c.amount > victim.amount {
			victim = c
		}
	}
	return victim
}

// wait queues for room, and reports whether it was granted. It lets go of the lock meanwhile.
func (l *Limiter) wait(ctx context.Context, c *Claim, amount, cost int) bool {
	if len(l.waiting) == 0 || len(l.served) >= maxRemembered {
		l.served = make(map[string]int)
	}
	l.served[c.key] += cost
	w := &waiter{claim: c, amount: amount, rank: l.served[c.key], granted: make(chan struct{})}
	l.waiting = slices.Insert(l.waiting, sort.Search(len(l.waiting), func(i int) bool { return l.waiting[i].rank > w.rank }), w)
	l.grant()

	l.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, l.Patience)
	defer cancel()
	select {
	case <-w.granted:
	case <-ctx.Done():
	}
	l.mu.Lock()

	i := slices.Index(l.waiting, w)
	if i >= 0 {
		l.waiting = slices.Delete(l.waiting, i, i+1)
		l.grant()
	}
	return i < 0 && !c.ended
}

// grant serves waiters in order, passing over those whose own key is in their way.
func (l *Limiter) grant() {
	full := false
	l.waiting = slices.DeleteFunc(l.waiting, func(w *waiter) bool {
		if !w.claim.ended {
			if full = full || l.used+w.amount > l.Total; full || !l.hasShare(w.claim.key, w.amount) {
				return false
			}
			l.add(w.claim, w.amount)
		}
		close(w.granted)
		return true
	})
}

func (l *Limiter) refuse(key string, amount int) error {
	l.refused.Add(1)
	if !l.hasShare(key, amount) {
		return auction.Refuse(auction.Overloaded, "over the limit of %d %s for one sender", l.PerKey, l.What)
	}
	return auction.Refuse(auction.Overloaded, "the relay is at its limit of %d %s", l.Total, l.What)
}

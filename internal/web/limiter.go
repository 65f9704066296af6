package web

import (
	"container/list"
	"io"
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// maxAge is as old as a claim counts, or a flood's young connections would displace a stream that has long been open.
const maxAge = time.Second

// Limiter shares out room, such as bytes of memory, among keys, which are addresses or builders.
// A claim that does not fit evicts others, if they allow it, so holding on to something keeps
// nobody out. The standing that holds most loses its costliest claim: the greatest
// product of its size, its age, and the number of claims that its key has.
type Limiter struct {
	// What names the unit in a refusal.
	What string
	// Each bound holds if it is set. Unproved is for all evictable claims below the standing of Builder.
	Total, Unproved, PerKey int

	refused atomic.Uint64

	mu        sync.Mutex
	used      int
	keys      map[string]holding
	evictable [standings]evictable
}

type holding struct{ amount, claims int }

// evictable keeps claims whose weights are within a factor of two in one list, in the order
// that they came to it. So the fronts of a few lists are all that an eviction looks at.
type evictable struct {
	amount int
	lists  [48]list.List
}

// Claim is what one request or connection holds of a Limiter.
type Claim struct {
	limiter *Limiter
	key     string
	evict   func(refusal error)

	standing    Standing
	since       time.Time
	amount      int
	kept, ended bool
	// While the claim can be evicted, it has a place in a list.
	list  *list.List
	place *list.Element
}

// Claim starts a stranger's empty claim. If evict is not nil, others may take this one's
// room. evict must then end the holder's work. It must not block, or call the Limiter.
func (l *Limiter) Claim(key string, evict func(refusal error)) *Claim {
	return &Claim{limiter: l, key: key, evict: evict, standing: Stranger, since: time.Now()}
}

// Take claims an amount, with evict as for Claim.
func (l *Limiter) Take(key string, amount int, evict func(refusal error)) (*Claim, error) {
	c := l.Claim(key, evict)
	return c, c.Grow(amount)
}

// Grow adds to the claim, or returns an *auction.Refusal.
func (c *Claim) Grow(amount int) error {
	c.limiter.mu.Lock()
	defer c.limiter.mu.Unlock()
	return c.resize(c.amount + amount)
}

// Renew starts the claim afresh, for new work.
func (c *Claim) Renew(standing Standing, amount int) error {
	c.limiter.mu.Lock()
	defer c.limiter.mu.Unlock()
	c.set(0)
	c.standing, c.since, c.kept = standing, time.Now(), false
	return c.resize(amount)
}

// Keep stops the claim from being evicted, until it yields or is renewed.
func (c *Claim) Keep() { c.setKept(true) }

// Yield undoes Keep.
func (c *Claim) Yield() { c.setKept(false) }

func (c *Claim) setKept(kept bool) {
	c.limiter.mu.Lock()
	defer c.limiter.mu.Unlock()
	c.kept = kept
	c.set(c.amount)
}

// Release ends the claim. It does nothing the second time.
func (c *Claim) Release() {
	c.limiter.mu.Lock()
	defer c.limiter.mu.Unlock()
	c.ended = true
	c.set(0)
}

// Meter returns a reader that grows the claim by each byte read.
func (c *Claim) Meter(from io.Reader) io.Reader {
	return readerFunc(func(p []byte) (int, error) {
		n, err := from.Read(p)
		if refusal := c.Grow(n); refusal != nil {
			return 0, refusal
		}
		return n, err
	})
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }

func (c *Claim) resize(amount int) error {
	l, before := c.limiter, c.amount
	if exceeds(l.keys[c.key].amount+amount-before, l.PerKey) {
		l.refused.Add(1)
		return auction.Refuse(auction.Overloaded, "over the limit of %d %s for one sender", l.PerKey, l.What)
	}
	if c.ended || exceeds(amount, l.Total) {
		return l.refusal()
	}
	for c.set(amount); ; {
		victim, full := l.victim()
		if !full {
			return nil
		}
		l.refused.Add(1)
		refusal := l.refusal()
		if victim == nil || victim == c {
			c.set(before)
			return refusal
		}
		victim.ended = true
		victim.set(0)
		victim.evict(refusal)
	}
}

func exceeds(amount, bound int) bool { return bound > 0 && amount > bound }

func (l *Limiter) refusal() error {
	return auction.Refuse(auction.Overloaded, "the relay is at its limit of %d %s", l.Total, l.What)
}

// set records a claim's amount, and files it by its weight.
func (c *Claim) set(amount int) {
	l, group := c.limiter, &c.limiter.evictable[c.standing]
	if l.keys == nil {
		l.keys = map[string]holding{}
	}
	held := l.keys[c.key]
	held = holding{held.amount + amount - c.amount, held.claims + min(amount, 1) - min(c.amount, 1)}
	if l.keys[c.key] = held; held.claims == 0 {
		delete(l.keys, c.key)
	}
	l.used += amount - c.amount

	var to *list.List
	if amount > 0 && c.evict != nil && !c.kept {
		to = &group.lists[min(bits.Len(uint(amount*held.claims)), len(group.lists)-1)]
		group.amount += amount
	}
	if c.list != nil {
		group.amount -= c.amount
	}
	if c.amount = amount; to == c.list {
		return
	}
	if c.list != nil {
		c.list.Remove(c.place)
	}
	if c.list = to; to != nil {
		c.place = to.PushBack(c)
	}
}

// victim reports whether a bound is exceeded, and returns the claim that should go, if any may.
func (l *Limiter) victim() (victim *Claim, full bool) {
	groups, unproved := l.evictable[:], 0
	for standing := range Builder {
		unproved += groups[standing].amount
	}
	if exceeds(unproved, l.Unproved) {
		groups = groups[:Builder]
	} else if !exceeds(l.used, l.Total) {
		return nil, false
	}
	largest := &groups[0]
	for i := range groups {
		if groups[i].amount > largest.amount {
			largest = &groups[i]
		}
	}
	now, most := time.Now(), 0.0
	for weight := range largest.lists {
		if oldest := largest.lists[weight].Front(); oldest != nil {
			c, _ := oldest.Value.(*Claim)
			if cost := float64(min(now.Sub(c.since), maxAge)+time.Millisecond) * float64(c.amount*l.keys[c.key].claims); cost > most {
				victim, most = c, cost
			}
		}
	}
	return victim, true
}

package validation

import (
	"slices"
	"sync"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload/delta"
)

// maxCoderBytes has room for the few builders that are busy, and for many that are not.
const maxCoderBytes = 40 << 20

// coders has a coder for each sender that makes no deltas itself. The zero value is empty.
type coders struct {
	mu sync.Mutex
	// idle has the least recently used first.
	idle []*coder
}

type coder struct {
	delta.Coder
	owner coderOwner
}

// coderOwner has the address too, as anyone can replay a signed trace and time what becomes of it.
type coderOwner struct {
	builder auction.PublicKey
	sender  string
	slot    auction.Slot
}

// take lends an owner's coder to one bid. Another of its bids meanwhile gets an empty one.
func (cs *coders) take(owner coderOwner) *coder {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	return cs.remove(owner)
}

func (cs *coders) remove(owner coderOwner) *coder {
	at := slices.IndexFunc(cs.idle, func(c *coder) bool { return c.owner == owner })
	if at < 0 {
		return &coder{owner: owner}
	}
	c := cs.idle[at]
	cs.idle = slices.Delete(cs.idle, at, at+1)
	return c
}

// giveBack may take a millisecond or two. Of an owner's two coders, the one that knows more stays.
func (cs *coders) giveBack(c *coder) {
	if c.Learn(); c.Bytes() == 0 {
		return
	}
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if other := cs.remove(c.owner); other.Bytes() > c.Bytes() {
		c = other
	}
	cs.idle = slices.DeleteFunc(append(cs.idle, c), func(old *coder) bool { return old.owner.slot < c.owner.slot })
	bytes := 0
	for at, kept := range slices.Backward(cs.idle) {
		if bytes += kept.Bytes(); bytes > maxCoderBytes {
			cs.idle = slices.Delete(cs.idle, 0, at+1)
			break
		}
	}
}

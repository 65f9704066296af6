package transfer

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/peer/transport"
)

const (
	// reorderGrace is the wait for pieces in a message that this one overtook, and
	// bundleGrace for those that go by way of other relays.
	reorderGrace = 10 * time.Millisecond
	bundleGrace  = 40 * time.Millisecond
	// The waits for an answer, which double with each ask.
	nearPatience = 100 * time.Millisecond
	farPatience  = 250 * time.Millisecond
	maxAsks      = 5
)

// grace is the wait before the first ask.
func (a *assembly) grace() time.Duration {
	switch {
	case a.urgency() == transport.Normal:
		return bundleGrace
	case a.senders[0].near:
		return 0 // it left the common pieces out, as asking costs next to nothing
	}
	return reorderGrace
}

// nextToAsk picks whom to ask: a near sender first, and then each in turn.
func (a *assembly) nextToAsk() sender {
	first := max(0, slices.IndexFunc(a.senders, func(s sender) bool { return s.near }))
	return a.senders[(first+a.asks)%len(a.senders)]
}

func (a *assembly) urgency() transport.Urgency {
	urgency := transport.Background
	for _, s := range a.senders {
		urgency = min(urgency, s.urgency)
	}
	return urgency
}

func (c *Courier) chaseAfter(e *entry, wait time.Duration) {
	a := e.assembly
	a.advanced = false
	// With no weight the job cannot be refused. There is one at most for each assembly.
	a.timer = time.AfterFunc(wait, func() { c.receiving.push(0, func() { c.chase(e, a) }) })
}

// chase looks for missing pieces on the disk, if they could be there, and then asks for them.
func (c *Courier) chase(e *entry, a *assembly) {
	c.mu.Lock()
	if e.assembly == a && a.advanced && a.asks == 0 && a.urgency() == transport.Normal {
		// Bundles are still coming in, and asking would only add to the queue that they are in.
		c.chaseAfter(e, bundleGrace)
		c.mu.Unlock()
		return
	}
	ref := e.bid.Ref()
	onDisk := e.assembly == a && a.asks == 0 && (ref.Slot <= c.cache.evictedThrough || a.base == ref)
	c.mu.Unlock()
	search := func() {
		c.searchDisk(e, a)
		c.receiving.push(0, func() { c.ask(e, a) })
	}
	if !onDisk || !c.reading.push(1, search) {
		c.ask(e, a)
	}
}

func (c *Courier) searchDisk(e *entry, a *assembly) {
	if bid, p, err := c.disk.Get(e.bid.Ref()); err == nil {
		c.Add(bid, p)
		return
	}
	c.mu.Lock()
	missing := map[auction.Hash]int{}
	var names []auction.Hash
	for i, hint := range a.hints {
		if e.pieces[i] == nil && hint.source == named {
			missing[hint.name], names = i, append(names, hint.name)
		}
	}
	c.mu.Unlock()
	found := c.disk.Pieces(e.bid.Key.Slot, names)
	c.mu.Lock()
	defer c.mu.Unlock()
	if e.assembly != a {
		return
	}
	for _, p := range found {
		if i, ok := missing[p.Name]; ok && e.pieces[i] == nil {
			c.cache.set(e, i, p)
		}
	}
	c.cache.trim(e)
}

func (c *Courier) ask(e *entry, a *assembly) {
	c.settle(e.bid.Key.Slot)
	if from, w := c.nextWant(e, a); len(w.Positions) > 0 {
		c.asks.Add(1)
		c.network.Send(from.id, transport.Courier, message{Want: &w}.encode())
	}
}

func (c *Courier) nextWant(e *entry, a *assembly) (from sender, w want) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if e.assembly != a {
		return from, w
	}
	if a.asks == maxAsks {
		c.giveUp(e)
		return from, w
	}
	from, w = a.nextToAsk(), want{Ref: e.bid.Ref(), Urgency: a.urgency()}
	isComing := func(hint) bool { return false }
	if a.asks == 0 {
		isComing = alreadyAsked(e, from)
	}
	for i, hint := range a.hints {
		if e.pieces[i] == nil && !isComing(hint) {
			w.Positions.add(i)
		}
	}
	patience := farPatience
	if from.near {
		patience = nearPatience
	}
	c.chaseAfter(e, patience<<a.asks)
	a.asks++
	return from, w
}

// alreadyAsked tells which of e's pieces other payloads have just asked the same sender
// for. Without it, every shipment sent after a lost one would ask for the same blobs.
func alreadyAsked(e *entry, from sender) func(hint) bool {
	names, baseIsComing := map[auction.Hash]bool{}, false
	for _, other := range e.slot.incomplete {
		a := other.assembly
		if a.asks != 1 || a.senders[0].id != from.id || a.urgency() > e.assembly.urgency() {
			continue
		}
		baseIsComing = baseIsComing || other.bid.Ref() == e.assembly.base
		for i, hint := range a.hints {
			if other.pieces[i] == nil && hint.source == named {
				names[hint.name] = true
			}
		}
	}
	return func(h hint) bool { return h.source == named && names[h.name] || h.source == fromBase && baseIsComing }
}

package transport

import (
	"sync"
	"time"
)

// assemblyLimits bounds one lane's reassembly.
type assemblyLimits struct {
	messageSize int
	bytes       int
	overhead    int           // charged for each message, which bounds their number
	patience    time.Duration // a message that gets no packet for this long is dropped
}

var laneLimits = [laneCount]assemblyLimits{
	controlLane: {messageSize: MaxControlSize, bytes: 8 << 20, overhead: 4 << 10, patience: 250 * time.Millisecond},
	bulkLane:    {messageSize: MaxMessageSize, bytes: 96 << 20, overhead: 32 << 10, patience: 2 * time.Second},
}

type assemblyKey struct {
	inbox *inbox
	id    uint32
}

// assembler puts one lane's sharded messages together, within a budget of memory.
type assembler struct {
	lane   lane
	limits assemblyLimits

	mu    sync.Mutex
	open  map[assemblyKey]*assembly
	bytes int // of open messages, and of whole ones not yet released
	swept time.Time
}

func newAssembler(l lane) *assembler {
	return &assembler{lane: l, limits: laneLimits[l], open: map[assemblyKey]*assembly{}}
}

// add takes a shard. If that completes a message it returns it, and the caller must release it.
func (r *assembler) add(from *inbox, h shardHeader, shard []byte, now time.Time) (msg []byte, whole bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	a, _ := r.find(from, h.envelope, now)
	if a == nil || !a.add(h.shardID, shard) {
		return nil, false
	}
	delete(r.open, assemblyKey{from, h.id})
	done := &from.messages[r.lane]
	done.add(done.widen(h.id))
	return a.data[:a.size:a.size], true
}

// status answers a probe.
func (r *assembler) status(from *inbox, e envelope, now time.Time) (progress, []gap) {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch a, done := r.find(from, e, now); {
	case done:
		return complete, nil
	case a == nil:
		return lacking, nil
	default:
		return lacking, a.gaps()
	}
}

// release gives a whole message's share of the budget back.
func (r *assembler) release(size int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.bytes -= r.cost(size)
}

func (r *assembler) cost(size int) int { return size + r.limits.overhead }

// find returns a message's assembly, which it opens if there is room, or says that it is done.
func (r *assembler) find(from *inbox, e envelope, now time.Time) (a *assembly, done bool) {
	key := assemblyKey{from, e.id}
	if a = r.open[key]; a == nil {
		if finished := &from.messages[r.lane]; finished.seen(finished.widen(e.id)) {
			return nil, true
		}
		r.sweep(now)
		if e.size > r.limits.messageSize || r.bytes+r.cost(e.size) > r.limits.bytes {
			return nil, false
		}
		a = newAssembly(e)
		r.open[key] = a
		r.bytes += r.cost(e.size)
	}
	if a.envelope != e {
		return nil, false
	}
	a.touched = now
	return a, false
}

func (r *assembler) sweep(now time.Time) {
	if !due(&r.swept, now, r.limits.patience/4) {
		return
	}
	for key, a := range r.open {
		if now.Sub(a.touched) > r.limits.patience {
			delete(r.open, key)
			r.bytes -= r.cost(a.size)
		}
	}
}

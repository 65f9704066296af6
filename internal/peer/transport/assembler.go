package transport

import (
	"sync"
	"time"
)

// assemblyLimits bounds one class's reassembly.
type assemblyLimits struct {
	messageSize int
	bytes       int
	overhead    int           // charged for each message, which bounds their number
	patience    time.Duration // a message that gets no packet for this long is dropped
}

var classLimits = [classCount]assemblyLimits{
	controlClass: {messageSize: maxBatchSize, bytes: 8 << 20, overhead: 4 << 10, patience: 250 * time.Millisecond},
	bulkClass:    {messageSize: MaxMessageSize, bytes: 112 << 20, overhead: 32 << 10, patience: 2 * time.Second},
}

type assemblyKey struct {
	inbox *inbox
	id    uint32
}

// assembler puts one class's sharded messages together, within a budget of memory.
type assembler struct {
	class  class
	limits assemblyLimits

	mu    sync.Mutex
	open  map[assemblyKey]*assembly
	bytes int
	swept time.Time
}

func newAssembler(l class) *assembler {
	return &assembler{class: l, limits: classLimits[l], open: map[assemblyKey]*assembly{}}
}

// progress is what a packet finds, or makes, of its message.
type progress uint8

const (
	unfinished progress = iota
	nowWhole
	wasWhole
)

// add takes a shard or a probe. It returns the message if that is now whole.
func (r *assembler) add(from *inbox, h shardHeader, shard []byte, now time.Time) ([]byte, progress) {
	r.mu.Lock()
	defer r.mu.Unlock()
	a, done := r.find(from, h.envelope, now)
	if done {
		return nil, wasWhole
	}
	if a == nil || h.kind == frameProbe || !a.add(h.shardID, shard) {
		return nil, unfinished
	}
	delete(r.open, assemblyKey{from, h.id})
	r.bytes -= r.cost(a.size)
	finished := &from.messages[r.class]
	finished.add(finished.widen(h.id))
	return a.data[:a.size], nowWhole
}

// appendGaps adds what a message lacks. It adds nothing for one that there was no room for.
func (r *assembler) appendGaps(gaps []gap, from *inbox, id uint32) []gap {
	r.mu.Lock()
	defer r.mu.Unlock()
	if a := r.open[assemblyKey{from, id}]; a != nil {
		return a.appendGaps(gaps)
	}
	return gaps
}

func (r *assembler) cost(size int) int { return size + r.limits.overhead }

// find returns a message's assembly, which it opens if there is room, or says that it is done.
func (r *assembler) find(from *inbox, e envelope, now time.Time) (a *assembly, done bool) {
	key := assemblyKey{from, e.id}
	if a = r.open[key]; a == nil {
		if finished := &from.messages[r.class]; finished.seen(finished.widen(e.id)) {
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

package shaper

import (
	"container/heap"
	"math/bits"
	"sync"
	"time"
)

// train is packets from one sender that leave together.
type train struct {
	due        time.Time
	data       []byte
	packetSize int
}

// pools holds spare trains by the bit length of their capacity.
var pools [17]sync.Pool

func newTrain(due time.Time, packetSize, capacity int) *train {
	class := bits.Len(uint(capacity - 1))
	p, ok := pools[class].Get().(*train)
	if !ok {
		p = &train{data: make([]byte, 0, 1<<class)}
	}
	*p = train{due: due, data: p.data[:0], packetSize: packetSize}
	return p
}

func (p *train) recycle() { pools[bits.Len(uint(cap(p.data)-1))].Put(p) }

// trains is a heap with the first to leave on top.
type trains struct {
	queued []queued
	added  uint64
}

// queued has a train's order beside the pointer, so that sifting reads no train.
type queued struct {
	due      time.Duration // since origin
	sequence uint64
	train    *train
}

var origin = time.Now()

func (h *trains) add(next *train) { heap.Push(h, next) }

func (h *trains) untilNext(now time.Time) (wait time.Duration, some bool) {
	if len(h.queued) == 0 {
		return 0, false
	}
	return h.queued[0].due - now.Sub(origin), true
}

// takeDue returns nil if none is due.
func (h *trains) takeDue(now time.Time) (first *train) {
	if wait, some := h.untilNext(now); some && wait <= 0 {
		first, _ = heap.Pop(h).(*train)
	}
	return first
}

func (h *trains) Len() int      { return len(h.queued) }
func (h *trains) Swap(i, j int) { h.queued[i], h.queued[j] = h.queued[j], h.queued[i] }

func (h *trains) Less(i, j int) bool {
	a, b := &h.queued[i], &h.queued[j]
	return a.due < b.due || a.due == b.due && a.sequence < b.sequence
}

func (h *trains) Push(x any) {
	next, _ := x.(*train)
	h.added++
	h.queued = append(h.queued, queued{next.due.Sub(origin), h.added, next})
}

func (h *trains) Pop() any {
	last := len(h.queued) - 1
	first := h.queued[last].train
	h.queued[last], h.queued = queued{}, h.queued[:last]
	return first
}

package shaper

import (
	"math/bits"
	"sync"
	"time"
)

// train is packets from one sender that leave together.
type train struct {
	due        time.Time
	sequence   uint64
	data       []byte
	packetSize int
	// entered is set once due includes the wait at the receiver's interface.
	entered bool
}

// pools holds spare trains by the bit length of their capacity.
var pools [17]sync.Pool

func newTrain(due time.Time, sequence uint64, packetSize, capacity int) *train {
	class := bits.Len(uint(capacity - 1))
	p, ok := pools[class].Get().(*train)
	if !ok {
		p = &train{data: make([]byte, 0, 1<<class)}
	}
	*p = train{due: due, sequence: sequence, data: p.data[:0], packetSize: packetSize}
	return p
}

func (p *train) recycle() { pools[bits.Len(uint(cap(p.data)-1))].Put(p) }

// trains is a heap with the first to leave on top.
type trains []*train

func (h trains) Len() int      { return len(h) }
func (h trains) Swap(i, j int) { h[i], h[j] = h[j], h[i] }

func (h trains) Less(i, j int) bool {
	if order := h[i].due.Compare(h[j].due); order != 0 {
		return order < 0
	}
	return h[i].sequence < h[j].sequence
}

func (h *trains) Push(x any) {
	p, _ := x.(*train)
	*h = append(*h, p)
}

func (h *trains) Pop() any {
	last := len(*h) - 1
	p := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return p
}

package shaper

import (
	"math/bits"
	"sync"
	"time"
)

// parcel is packets from one sender that leave together.
type parcel struct {
	due        time.Time
	sequence   uint64
	data       []byte
	packetSize int
	// entered is set once due includes the wait at the receiver's interface.
	entered bool
}

// pools holds spare parcels by the bit length of their capacity.
var pools [17]sync.Pool

func newParcel(due time.Time, sequence uint64, packetSize, capacity int) *parcel {
	class := bits.Len(uint(capacity - 1))
	p, ok := pools[class].Get().(*parcel)
	if !ok {
		p = &parcel{data: make([]byte, 0, 1<<class)}
	}
	*p = parcel{due: due, sequence: sequence, data: p.data[:0], packetSize: packetSize}
	return p
}

func (p *parcel) recycle() { pools[bits.Len(uint(cap(p.data)-1))].Put(p) }

// parcels is a heap with the first to leave on top.
type parcels []*parcel

func (h parcels) Len() int      { return len(h) }
func (h parcels) Swap(i, j int) { h[i], h[j] = h[j], h[i] }

func (h parcels) Less(i, j int) bool {
	if order := h[i].due.Compare(h[j].due); order != 0 {
		return order < 0
	}
	return h[i].sequence < h[j].sequence
}

func (h *parcels) Push(x any) {
	p, _ := x.(*parcel)
	*h = append(*h, p)
}

func (h *parcels) Pop() any {
	last := len(*h) - 1
	p := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return p
}

package shaper

import "time"

// Stats counts what a shaper has done. A packet is one of at most 1,500 bytes.
type Stats struct {
	Packets          uint64 // taken in
	CrossRegionBytes uint64 // UDP payload bytes sent towards another region, dropped or not
	Lost             uint64 // dropped at random
	Cut              uint64 // dropped by a cut
	Congested        uint64 // dropped by a bandwidth cap
	Oversized        uint64 // dropped for not fitting 1,500 bytes
	Strangers        uint64 // dropped for coming from no relay's port
	// Overflow counts drops that nobody asked for, because the shaper fell behind.
	Overflow uint64
	// How long after it was due a packet left.
	LatenessP50, LatenessP99, LatenessMax time.Duration
}

// Stats returns the counters. Lateness is rounded up to 50 µs, and its quantiles stop at 50 ms.
func (s *Shaper) Stats() (total Stats) {
	var lateness histogram
	for _, p := range s.ports {
		p.mu.Lock()
		total.add(p.stats)
		total.Overflow += uint64(p.socketDrops)
		for i, count := range p.lateness {
			lateness[i] += count
		}
		p.mu.Unlock()
	}
	total.LatenessP50, total.LatenessP99 = lateness.quantile(0.5), lateness.quantile(0.99)
	return total
}

func (s *Stats) add(other Stats) {
	s.Packets += other.Packets
	s.CrossRegionBytes += other.CrossRegionBytes
	s.Lost += other.Lost
	s.Cut += other.Cut
	s.Congested += other.Congested
	s.Oversized += other.Oversized
	s.Strangers += other.Strangers
	s.Overflow += other.Overflow
	s.LatenessMax = max(s.LatenessMax, other.LatenessMax)
}

const bucketWidth = 50 * time.Microsecond

type histogram [1000]uint64

func (h *histogram) add(d time.Duration) { h[min(int(d/bucketWidth), len(h)-1)]++ }

func (h *histogram) quantile(q float64) time.Duration {
	var total, below uint64
	for _, count := range h {
		total += count
	}
	for i, count := range h {
		if below += count; count > 0 && float64(below) >= q*float64(total) {
			return time.Duration(i+1) * bucketWidth
		}
	}
	return 0
}

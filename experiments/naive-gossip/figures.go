package main

import (
	"fmt"
	"slices"
	"sort"
	"time"
)

const figureNames = "sent/s in burst\tsent/slot\tdeepest queue\teverywhere p50\tp99\tmissed\tfinal winner p50\trelays without it\tslots split"

// figures sums up the slots of a trial.
type figures struct {
	slots, relaySlots               int
	sent, sentInBurst, deepestQueue int
	burst                           time.Duration
	// everywhere has the time that each of a burst's best bids so far took until every
	// relay served it or a better one. missed counts those that never got there.
	everywhere []time.Duration
	missed     int
	// final has the time that each slot's winner took to the last relay that it ever reached.
	final               []time.Duration
	leftOut, splitSlots int
}

func (f *figures) add(m *model) {
	f.slots++
	f.relaySlots += len(m.relays)
	f.burst = m.Traffic.Burst.Duration()
	for _, r := range m.relays {
		f.sent += r.sent
		f.sentInBurst += r.sentInBurst
		f.deepestQueue = max(f.deepestQueue, r.deepestQueue)
	}
	leaders := m.leaders()
	burstStart, _ := m.Traffic.BurstSpan()
	for _, h := range leaders {
		switch took, leftOut := m.spread(h); {
		case h.Due < burstStart:
		case leftOut > 0:
			f.missed++
		default:
			f.everywhere = append(f.everywhere, took)
		}
	}
	took, leftOut := m.spread(leaders[len(leaders)-1])
	f.final = append(f.final, took)
	f.leftOut += leftOut
	f.splitSlots += min(leftOut, 1)
}

// leaders returns the bids that were the best so far when they were due.
func (m *model) leaders() (leaders []*header) {
	for _, h := range m.headers {
		if len(leaders) == 0 || h.rank.Beats(&leaders[len(leaders)-1].rank) {
			leaders = append(leaders, h)
		}
	}
	return leaders
}

// spread says how long the slowest relay took to serve h or better, and how many never did.
func (m *model) spread(h *header) (took time.Duration, leftOut int) {
	for _, r := range m.relays {
		i := sort.Search(len(r.raises), func(i int) bool { return !h.rank.Beats(&r.raises[i].to.rank) })
		if i == len(r.raises) {
			leftOut++
		} else {
			took = max(took, r.raises[i].at-h.Due)
		}
	}
	return took, leftOut
}

func (f *figures) String() string {
	return fmt.Sprintf("%.0f\t%d\t%d\t%v\t%v\t%.2f%%\t%v\t%.1f\t%d of %d",
		float64(f.sentInBurst)/float64(f.relaySlots)/f.burst.Seconds(), f.sent/f.relaySlots, f.deepestQueue,
		percentile(f.everywhere, 50), percentile(f.everywhere, 99), 100*float64(f.missed)/float64(f.missed+len(f.everywhere)),
		percentile(f.final, 50), float64(f.leftOut)/float64(f.slots), f.splitSlots, f.slots)
}

func percentile(times []time.Duration, percent int) string {
	if len(times) == 0 {
		return "none"
	}
	return fmt.Sprint(slices.Sorted(slices.Values(times))[len(times)*percent/100].Milliseconds(), " ms")
}

package report

import (
	"cmp"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/evidence"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

// Latency sums up a set of times, in milliseconds, by nearest rank.
type Latency struct {
	N   int     `json:"n"`
	P50 float64 `json:"p50"`
	P90 float64 `json:"p90"`
	P99 float64 `json:"p99"`
	Max float64 `json:"max"`
	// Misses counts the cases that never finished. They are part of N and rank
	// above all the others, at a slot's length or more.
	Misses int `json:"misses"`
}

// timings collects the cases of a Latency.
type timings struct {
	finished []time.Duration
	misses   int
}

func (t *timings) add(took time.Duration, finished bool) {
	if finished {
		t.finished = append(t.finished, took)
	} else {
		t.misses++
	}
}

func (t *timings) summary(run *history.Run) Latency {
	slices.Sort(t.finished)
	n := len(t.finished) + t.misses
	if n == 0 {
		return Latency{}
	}
	missed := run.SlotDuration
	if len(t.finished) > 0 {
		missed = max(missed, t.finished[len(t.finished)-1])
	}
	percentile := func(p int) float64 {
		if rank := (n*p + 99) / 100; rank <= len(t.finished) {
			return milliseconds(t.finished[rank-1])
		}
		return milliseconds(missed)
	}
	return Latency{N: n, P50: percentile(50), P90: percentile(90), P99: percentile(99), Max: percentile(100), Misses: t.misses}
}

func milliseconds(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }

func took(call *history.Call) time.Duration { return call.Answered.Sub(call.Began()) }

func lateness(x *evidence.Index) Latency {
	var late timings
	for _, bid := range x.Bids {
		if bid.Due != 0 {
			late.add(max(bid.Sent.Sub(bid.Due), 0), true)
		}
	}
	return late.summary(&x.Run)
}

// bidAnswers counts a fair bid that was neither acknowledged nor outbid as a miss,
// unless the auction was over.
func bidAnswers(x *evidence.Index) (answered, acknowledged Latency) {
	var all, saved timings
	for _, bid := range x.Bids {
		switch {
		case !bid.Honest() || auctionOver(bid):
		case evidence.Stored(bid):
			all.add(took(&bid.Call), true)
			saved.add(took(&bid.Call), true)
		case bid.Outcome.Decided():
			all.add(took(&bid.Call), true)
		case x.BidExcuse(bid).Fair():
			all.add(0, false)
		}
	}
	return all.summary(&x.Run), saved.summary(&x.Run)
}

func auctionOver(bid *history.Bid) bool {
	code := auction.Code(bid.Outcome)
	return code == auction.AuctionClosed || code == auction.PastSlot
}

func headerTimes(x *evidence.Index) (inBurst, proposers Latency) {
	var probes, own timings
	for _, ask := range x.Asks {
		from, to := x.Run.Burst(ask.Slot)
		switch {
		case !evidence.Answered(ask) && !x.AskExcuse(ask).Fair(), ask.Kind == history.Settled:
		case ask.Kind == history.Proposer:
			own.add(took(&ask.Call), evidence.Answered(ask))
		case ask.Kind != history.Probe || (from <= ask.Began() && ask.Began() <= to):
			probes.add(took(&ask.Call), evidence.Answered(ask))
		}
	}
	return probes.summary(&x.Run), own.summary(&x.Run)
}

func pingTimes(x *evidence.Index) Latency {
	var pings timings
	for _, ping := range x.Pings {
		if ping.Outcome == history.OK {
			pings.add(took(&ping.Call), true)
		}
	}
	return pings.summary(&x.Run)
}

func deliveryTimes(x *evidence.Index) (payload, publish Latency) {
	var handed, published timings
	seen := make(map[uint64]bool)
	for _, h := range x.Handovers() {
		slot := h.First.Slot
		from := max(h.First.Began(), x.Run.SlotStart(slot))
		handed.add(cmp.Or(h.Success, h.First).Answered.Sub(from), h.Success != nil)
		if seen[slot] || x.Run.OutsideChain {
			continue
		}
		seen[slot] = true
		// A block may have gone out through a relay that then died, and so owed nothing.
		if p := x.Release(slot).Published(h.First.Block); p == nil {
			published.add(0, false)
		} else if p.At >= from.Add(-x.Skew) {
			published.add(p.At.Sub(from), true)
		}
	}
	return handed.summary(&x.Run), published.summary(&x.Run)
}

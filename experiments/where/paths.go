package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/lab/evidence"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
	"github.com/tollgate-relay/tollgate/internal/lab/report"
)

// A best bid is everywhere when the last relay shows its carrier: itself, or a better bid. The stages add up to that time.
var stages = []string{
	"Until the carrier is due", "Until its grant", "Made, coded and uploaded", "Validation", "Copies, less the link",
	"The holder's check and sync", "Links", "Receipts, the date's margin, timers and the probe",
}

type path struct {
	report.BestBid
	total float64
	// spent has each stage's time, if the logs show the whole path.
	spent []float64
	// copied and synced have each holder's time from the grant, less its link.
	copied, synced []float64
	entry          string
}

func (p path) last() *history.Top { return p.Shown[len(p.Shown)-1] }

// trace follows the carrier through the region whose receipt gave the last relay a majority.
func trace(x *evidence.Index, blocks map[history.Hash]logged, best report.BestBid) path {
	p := path{BestBid: best}
	last := p.last()
	p.total = max(ms(best.Began(), last.At), 0)
	steps, region := blocks[last.BlockHash], x.Network.Region
	link := func(from, to string) history.Time {
		return history.Time(x.Run.Hardware.RoundTrips[region(from)][region(to)] / 2)
	}
	entries, sent := slices.Sorted(maps.Keys(steps["valid"])), x.Auction(best.Key).WithBlock(last.BlockHash)
	if len(entries) == 0 || len(sent) == 0 {
		return p
	}
	entryFor := func(holder string) string {
		return slices.MinFunc(entries, func(a, b string) int {
			return cmp.Compare(steps["valid"][a]+link(a, holder), steps["valid"][b]+link(b, holder))
		})
	}
	arrived := func(holder string) history.Time { return cmp.Or(steps["arrived"][holder], steps["valid"][holder]) }
	holders := evidence.InOrder(slices.Sorted(maps.Keys(steps["persisted"])), func(h string) history.Time { return steps["persisted"][h] })
	voters, synced := map[string]int{}, map[string]int{}
	for _, relay := range x.Run.Relays {
		if relay.Voter {
			voters[relay.Region]++
		}
	}
	var completing []string
	for _, h := range holders {
		if synced[region(h)]++; synced[region(h)] == voters[region(h)]/2+1 {
			completing = append(completing, h)
		}
	}
	if len(completing) <= len(voters)/2 {
		return p
	}
	holder := evidence.InOrder(completing, func(h string) history.Time { return steps["persisted"][h] + link(h, last.Relay) })[len(voters)/2]
	entry := entryFor(holder)
	for _, h := range holders {
		if from := steps["granted"][entryFor(h)] + link(entryFor(h), h); steps["persisted"][h] <= last.At { // later copies are spread at leisure
			p.copied, p.synced = append(p.copied, ms(from, arrived(h))), append(p.synced, ms(from, steps["persisted"][h]))
		}
	}
	out, back := link(entry, holder), link(holder, last.Relay)
	due := slices.MinFunc(sent, func(a, b *history.Bid) int { return cmp.Compare(a.Began(), b.Began()) }).Began()
	marks := []history.Time{
		best.Began(), due, steps["granted"][entry], cmp.Or(steps["received"][entry], steps["valid"][entry]), steps["valid"][entry],
		arrived(holder) - out, steps["persisted"][holder] - out, steps["persisted"][holder] + back, last.At,
	}
	for i := range stages {
		p.spent = append(p.spent, ms(marks[i], marks[i+1]))
	}
	p.entry = region(entry)
	return p
}

func printPaths(x *evidence.Index, blocks map[history.Hash]logged) {
	best, missed := report.BestBids(x)
	var all []path
	for _, bid := range best {
		all = append(all, trace(x, blocks, bid))
	}
	slices.SortFunc(all, func(a, b path) int { return cmp.Compare(a.total, b.total) })
	traced := func(p path) bool { return p.spent != nil }
	typical, slowest := evidence.Filter(all[len(all)*45/100:len(all)*55/100], traced), evidence.Filter(all[len(all)*99/100:], traced)
	totals, limits := each(all, func(p path) float64 { return p.total }), each(all, func(p path) float64 { return ms(p.Began(), p.Earliest) })
	fmt.Printf("%d best bids reached every relay and %d did not. The logs show the whole path of %d.\n", len(all), missed, len(evidence.Filter(all, traced)))
	fmt.Printf("p50 / p90 / p99: %.0f / %.0f / %.0f ms. The limit: %.0f / %.0f / %.0f.\n", at(totals, .5), at(totals, .9), at(totals, .99), at(limits, .5), at(limits, .9), at(limits, .99))

	both := func(value func(path) float64) []float64 {
		return []float64{mean(each(typical, value)), mean(each(slowest, value))}
	}
	heading("Stage, ms", "Typical", "Slowest 1%")
	for i, stage := range stages {
		row(stage, both(func(p path) float64 { return p.spent[i] })...)
	}
	row("**Total**", both(func(p path) float64 { return p.total })...)

	heading("Machines that had finished, ms", "Typical: half", "90%", "Last", "Slowest 1%: half", "90%", "Last")
	phase := func(name string, times func(path) []float64) {
		var values []float64
		for _, some := range [][]path{typical, slowest} {
			for _, share := range []float64{.5, .9, 1} {
				values = append(values, mean(each(some, func(p path) float64 { return at(times(p), share) })))
			}
		}
		row(name, values...)
	}
	phase("Holders have it, from the grant, less the link", func(p path) []float64 { return p.copied })
	phase("Holders have synced it, likewise", func(p path) []float64 { return p.synced })
	phase("Relays show it, from when the best bid was due", func(p path) []float64 {
		return each(p.Shown, func(t *history.Top) float64 { return max(ms(p.Began(), t.At), 0) })
	})

	tenth := evidence.Filter(all[len(all)*9/10:], traced)
	fmt.Println()
	printShares("Carriers' entry regions, all bids", evidence.Filter(all, traced), func(p path) string { return p.entry })
	printShares("Carriers' entry regions, slowest tenth", tenth, func(p path) string { return p.entry })
	printShares("Last relays, slowest tenth", tenth, func(p path) string { return p.last().Relay })
	printShares("When they were due, slowest tenth", tenth, func(p path) string {
		if from, _ := x.Run.Burst(p.Slot); p.Began() >= from {
			return "in the burst"
		}
		return "before it"
	})
	printLaunches(x, blocks)
}

func printShares(name string, paths []path, key func(path) string) {
	groups := evidence.GroupBy(paths, key)
	slices.SortStableFunc(groups, func(a, b []path) int { return len(b) - len(a) })
	fmt.Print(name, ":")
	for _, group := range groups[:min(len(groups), 5)] {
		fmt.Printf(" %s %d%%;", key(group[0]), 100*len(group)/len(paths))
	}
	fmt.Println()
}

func printLaunches(x *evidence.Index, blocks map[history.Hash]logged) {
	shown := map[history.Hash]bool{}
	for _, top := range x.Tops {
		shown[top.BlockHash] = true
	}
	var launches, led, copies, seconds float64
	for from, to := range bursts(x) {
		seconds += to.Sub(from).Seconds()
		for block, steps := range blocks {
			if times := slices.Sorted(maps.Values(steps["valid"])); len(times) > 0 && from <= times[0] && times[0] < to {
				launches, copies = launches+float64(len(times)), copies+float64(len(steps["persisted"]))
				if shown[block] {
					led++
				}
			}
		}
	}
	fmt.Printf("In a second of the burst: %.0f launches, %.0f bids that led, %.0f copies synced.\n", launches/seconds, led/seconds, copies/seconds)
}

func bursts(x *evidence.Index) func(func(from, to history.Time) bool) {
	return func(yield func(from, to history.Time) bool) {
		for _, slot := range evidence.GroupBy(x.Bids, func(b *history.Bid) uint64 { return b.Slot }) {
			if !yield(x.Run.Burst(slot[0].Slot)) {
				return
			}
		}
	}
}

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

// printTimeline lists each launch and each best bid in order of time. Times are from the slot's start, and those after a + from the line's own.
func printTimeline(x *evidence.Index, blocks map[history.Hash]logged) {
	type line struct {
		at   history.Time
		slot uint64
		text string
	}
	var lines []line
	shown := map[history.Hash][]history.Time{}
	for _, top := range x.Tops {
		shown[top.BlockHash] = append(shown[top.BlockHash], top.At)
	}
	for _, sent := range evidence.GroupBy(x.Bids, func(b *history.Bid) history.Hash { return b.BlockHash }) {
		bid := slices.MinFunc(sent, func(a, b *history.Bid) int { return cmp.Compare(a.Began(), b.Began()) })
		steps := blocks[bid.BlockHash]
		for entry, valid := range steps["valid"] {
			from := cmp.Or(steps["granted"][entry], valid)
			text := fmt.Sprintf("launch %.8s %-10s due %+.0f valid %+.0f held", bid.BlockHash, entry, ms(from, bid.Began()), ms(from, valid))
			for _, holders := range evidence.GroupBy(slices.Sorted(maps.Keys(steps["persisted"])), x.Network.Region) {
				synced := each(holders, func(h string) float64 { return ms(from, steps["persisted"][h]) })
				text += fmt.Sprintf(" %s %+.0f", x.Network.Region(holders[0]), slices.Sorted(slices.Values(synced))[min(len(synced), 4)-1])
			}
			if times := shown[bid.BlockHash]; len(times) > 0 {
				text += fmt.Sprintf(" shown by %d: %+.0f to %+.0f", len(times), ms(from, slices.Min(times)), ms(from, slices.Max(times)))
			}
			lines = append(lines, line{from, bid.Slot, text})
		}
	}
	best, _ := report.BestBids(x)
	for _, bid := range best {
		last := bid.Shown[len(bid.Shown)-1]
		lines = append(lines, line{bid.Began(), bid.Slot, fmt.Sprintf("  best %.8s %-10s took %.0f limit %.0f by %.8s at %s",
			bid.BlockHash, bid.Relay, ms(bid.Began(), last.At), ms(bid.Began(), bid.Earliest), last.BlockHash, last.Relay)})
	}
	for _, l := range evidence.InOrder(lines, func(l line) history.Time { return l.at }) {
		fmt.Printf("%d %6.0f %s\n", l.slot, ms(x.Run.SlotStart(l.slot), l.at), l.text)
	}
}

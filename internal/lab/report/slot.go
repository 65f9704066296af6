package report

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tollgate-relay/tollgate/internal/lab/evidence"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

const weiPerEther = 1e18

// SlotLine sums up one slot in a line. The run may still be going on, but the
// slot's own requests should have ended.
func SlotLine(h *history.History, slot uint64) string {
	x := evidence.New(onlySlot(h, slot))
	parts := []string{fmt.Sprintf("slot %d: %d bids, %d saved", slot, len(x.Bids), len(evidence.Filter(x.Bids, evidence.Stored)))}
	if best, _ := spreads(x); len(best) > 0 {
		e := summarise(&x.Run, best)
		parts = append(parts, fmt.Sprintf("everywhere p50 %.0f ms, p99 %.0f ms", e.P50, e.P99))
		if e.Misses > 0 {
			parts = append(parts, fmt.Sprintf("%d missed", e.Misses))
		}
	}
	if a := agreement(x); a.InBurst != nil {
		parts = append(parts, fmt.Sprintf("agreed %.0f%%", 100**a.InBurst))
	}
	if refused := refusals(x); refused.Total > refused.Excused {
		parts = append(parts, fmt.Sprintf("%d refused with no known cause", refused.Total-refused.Excused))
	}
	parts = append(parts, outcome(x, slot))
	if slices.ContainsFunc(x.ChainEvents, func(e *history.ChainEvent) bool { return e.Slot == slot && e.Kind == history.Abandoned }) {
		parts = append(parts, "reorg")
	}
	from, to := x.Run.Burst(slot)
	if kinds := x.Network.During(slot, from, to.Add(evidence.DeliveryLimit)).Kinds(); len(kinds) > 0 {
		parts = append(parts, fmt.Sprintf("faults %v", kinds))
	}
	if shape, drawn := h.Run.Shapes[slot]; drawn {
		parts = append(parts, shape.Summary)
	}
	return strings.Join(parts, " | ")
}

// outcome says what the proposer got.
func outcome(x *evidence.Index, slot uint64) string {
	release := x.Release(slot)
	if len(release.Signings) == 0 {
		return "no block signed"
	}
	// A proposer asks several relays, and has its payload when the first one answers.
	for _, d := range evidence.InOrder(release.Deliveries, func(d *history.Delivery) history.Time { return d.Answered }) {
		if d.Outcome != history.OK {
			continue
		}
		won := "block"
		if i := slices.IndexFunc(x.Asks, func(ask *history.Ask) bool { return ask.Served.BlockHash == d.BlockHash }); i >= 0 {
			won = fmt.Sprintf("%.5f ETH", x.Asks[i].Served.Value.Float()/weiPerEther)
		}
		return fmt.Sprintf("%s delivered by %s in %.0f ms", won, d.Relay, milliseconds(d.Answered.Sub(release.Deliveries[0].Began())))
	}
	if signing := release.Signings[0]; signing.OnChain != 0 {
		if published := release.Published(signing.Block); published != nil {
			return fmt.Sprintf("block seen on the chain, and revealed in %.0f ms", milliseconds(published.At.Sub(signing.OnChain)))
		}
	}
	return "block not delivered"
}

func onlySlot(h *history.History, slot uint64) *history.History {
	return &history.History{
		Run: h.Run, Faults: h.Faults, ChainEvents: h.ChainEvents, Debts: h.Debts, Resumes: h.Resumes,
		Bids:         evidence.Filter(h.Bids, func(b *history.Bid) bool { return b.Slot == slot }),
		Asks:         evidence.Filter(h.Asks, func(a *history.Ask) bool { return a.Slot == slot }),
		Offers:       evidence.Filter(h.Offers, func(o *history.Offer) bool { return o.Slot == slot }),
		Tops:         evidence.Filter(h.Tops, func(t *history.Top) bool { return t.Slot == slot }),
		Publications: evidence.Filter(h.Publications, func(p *history.Publication) bool { return p.Slot == slot }),
		Signings:     evidence.Filter(h.Signings, func(s *history.Signing) bool { return s.Slot == slot }),
		Deliveries:   evidence.Filter(h.Deliveries, func(d *history.Delivery) bool { return d.Slot == slot }),
	}
}

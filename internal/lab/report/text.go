package report

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

// String lays out the figures and then the verdict.
func (r *Report) String() string {
	text := new(strings.Builder)
	fmt.Fprintf(text, "%d relays, %d slots, %d bids (%s)\n", r.Relays, r.Slots, r.Bids, tally(r.BidOutcomes))
	if r.Void {
		fmt.Fprintf(text, "VOID: the load generator ran %.1f ms late at p99, and the limit is %d ms.\n",
			r.GeneratorLateness.P99, voidLateness)
	}
	for _, section := range []func(*strings.Builder){r.writeTargets, r.writeLatencies, r.writeSlowest, r.writeRefusals, r.writeDetails} {
		text.WriteByte('\n')
		section(text)
	}
	return text.String() + "\n" + r.Verdict.String()
}

func (r *Report) writeTargets(text *strings.Builder) {
	const row = "%-44s %12s  %-17s %s"
	writeRow(text, row, "Figure", "Measured", "Kestrel target", "")
	for _, t := range r.Targets {
		bound, mark := "at most ", ""
		if t.AtLeast {
			bound = "at least "
		}
		if t.Missed {
			mark = "MISS"
		}
		writeRow(text, row, t.Figure, amount(t.Value, t.Unit), bound+amount(&t.Limit, t.Unit), mark)
	}
}

func (r *Report) writeLatencies(text *strings.Builder) {
	writeRow(text, "%-26s %9s %9s %9s %9s %7s", "Time in ms", "n", "p50", "p99", "max", "misses")
	row := func(name string, l Latency) {
		if l.N > 0 {
			writeRow(text, "%-26s %9d %9.1f %9.1f %9.1f %7d", name, l.N, l.P50, l.P99, l.Max, l.Misses)
		}
	}
	row("Bid to everywhere", r.BidToEverywhere.Latency)
	row("  in the burst", r.BidToEverywhere.InBurst)
	row("  final winners", r.BidToEverywhere.FinalWinners)
	for _, region := range slices.Sorted(maps.Keys(r.BidToEverywhere.ByEntryRegion)) {
		row("  from "+region, r.BidToEverywhere.ByEntryRegion[region])
	}
	row("Bid answered", r.BidAnswer)
	row("  acknowledged", r.BidAcknowledged)
	row("getHeader in the burst", r.GetHeader)
	row("getHeader by the proposer", r.ProposerHeader)
	row("Signed block to published", r.Publish)
	row("Signed block to payload", r.GetPayload)
	row("Generator lateness", r.GeneratorLateness)
}

func (r *Report) writeSlowest(text *strings.Builder) {
	fmt.Fprintf(text, "Slowest bids to everywhere (%d left out for a reorg)\n", r.BidToEverywhere.Abandoned)
	for _, s := range r.BidToEverywhere.Slowest {
		took := "never"
		if s.Took != nil {
			took = amount(s.Took, unitMillis)
		}
		fmt.Fprintf(text, "  %10s  slot %d %+.0f ms, builder %.10s at %s (%s), last at %s\n",
			took, s.Slot, s.InSlot, s.Builder, s.Relay, s.Outcome, s.LastRelay)
	}
}

func (r *Report) writeRefusals(text *strings.Builder) {
	fmt.Fprintf(text, "Requests refused or unanswered: %d, of which %d are excused\n", r.Refusals.Total, r.Refusals.Excused)
	for _, c := range r.Refusals.All {
		writeRow(text, "%9d  %-12s  %-22s  %s", c.Count, c.Request, c.Outcome, cmp.Or(c.Excuse, "NOT EXCUSED"))
	}
}

func (r *Report) writeDetails(text *strings.Builder) {
	a := r.Agreement
	agreed := func(fraction *float64, kind history.AskKind) string {
		return fmt.Sprintf("%s of %d", amount(percent(fraction), unitPercent), a.Rounds[kind])
	}
	fmt.Fprintf(text, "One winner: one date %s, no date %s, 1 ms apart %s, 5 ms apart %s, settled %s\n",
		agreed(a.InBurst, history.SameDate), agreed(a.NoDate, history.NoDate), agreed(a.Apart1ms, history.Apart1ms),
		agreed(a.Apart5ms, history.Apart5ms), agreed(a.Settled, history.Settled))
	fmt.Fprintf(text, "Headers refused on the majority side: %d of %d (%s). Lowest value served: %s\n",
		r.Refusals.Refused, r.Refusals.Asks, tally(r.Refusals.ByCode), amount(percent(r.ValueShare.Min), unitPercent))
	fmt.Fprintf(text, "CPU per bid %s, launches per slot %s, busiest relay's gossip %s, peak memory at halfway %s\n",
		amount(r.CPUPerBid, unitMillis), amount(r.Launches, ""), amount(r.BusiestGossipRate, unitPerSecond),
		amount(megabytes(r.HalfwayMemory), unitMegabytes))
	role := func(name string, c RoleCost) {
		if c.Relays > 0 {
			fmt.Fprintf(text, "Each of %d %s: gossip %s, %s between regions and %s of CPU a slot, peak memory %s, sessions %s\n",
				c.Relays, name, amount(c.GossipRate, unitPerSecond), amount(megabytes(c.CrossRegionBytes), unitMegabytes),
				amount(c.CPUPerSlot, unitMillis), amount(megabytes(c.PeakMemory), unitMegabytes), amount(c.Sessions, ""))
		}
	}
	role("voters", r.Voters)
	role("non-voters", r.NonVoters)
}

func writeRow(text *strings.Builder, format string, cells ...any) {
	text.WriteString(strings.TrimRight(fmt.Sprintf(format, cells...), " ") + "\n")
}

// amount shows a figure to two decimals at most, or a dash if it was not measured.
func amount(value *float64, unit string) string {
	if value == nil {
		return "-"
	}
	if unit == unitMillis || unit == unitMegabytes {
		unit = " " + unit
	}
	return strconv.FormatFloat(math.Round(*value*100)/100, 'f', -1, 64) + unit
}

func tally(counts map[history.Outcome]int) string {
	if len(counts) == 0 {
		return "none"
	}
	var parts []string
	for _, outcome := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%d %s", counts[outcome], outcome))
	}
	return strings.Join(parts, ", ")
}

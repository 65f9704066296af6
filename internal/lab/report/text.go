package report

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/tollgate-relay/tollgate/internal/lab/evidence"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

// String lays out every figure and every rule, and ends on the Summary.
func (r *Report) String() string {
	text := new(strings.Builder)
	text.WriteString(r.tooBusy())
	for _, section := range []func(*strings.Builder){
		r.writeLatencies, r.writeSteps, r.writeShapes, r.writeSlowest, r.writeRefusals, r.writeDetails,
		func(text *strings.Builder) { text.WriteString(r.Verdict.String()) }, r.writeTargets,
	} {
		before := text.Len()
		if section(text); text.Len() > before {
			text.WriteByte('\n')
		}
	}
	return text.String() + r.Summary()
}

// Summary gives the main figures and the verdict in a few lines.
func (r *Report) Summary() string {
	text := new(strings.Builder)
	text.WriteString(r.tooBusy())
	fmt.Fprintf(text, "%d relays took %d bids in %d slots: %s.\n", r.Relays, r.Bids, r.Slots, tally(r.BidOutcomes))
	if e := r.BidToEverywhere; e.N > 0 {
		fmt.Fprintf(text, "A new best bid reached every relay in %.0f ms at the median, and %.0f ms at p99.\n", e.P50, e.P99)
	}
	if r.Replacing != nil {
		text.WriteString(r.Replacing.summary())
	}
	if r.GetPayload.N > 0 {
		fmt.Fprintf(text, "The slowest signed block was answered in %.0f ms.\n", r.GetPayload.Max)
	}
	if sold := r.Sales.Summary(); sold != "" {
		fmt.Fprintln(text, sold)
	}
	if r.Gossip != nil {
		fmt.Fprintln(text, r.Gossip.summary(r.Slots))
	}
	fmt.Fprintln(text, r.Refusals.Summary())
	if len(r.Targets) > 0 {
		met := evidence.Filter(r.Targets, func(t Target) bool { return t.Value != nil && !t.Missed })
		fmt.Fprintf(text, "The run met %d of the %d targets for the %s case.\n", len(met), len(r.Targets), r.run.Targets)
	}
	verdict := r.Verdict.Summary()
	if r.Void {
		verdict = "VOID: the machine was too busy, so the run does not pass. " + strings.Replace(verdict, "PASS: no", "No", 1)
	}
	return text.String() + verdict + "\n"
}

// tooBusy comes before any figure or broken rule, since it may explain them all.
func (r *Report) tooBusy() string {
	if !r.Void {
		return ""
	}
	return fmt.Sprintf("The machine was too busy: the load itself ran %.1f ms late at p99, and the limit is %d ms. The times below are VOID.\n\n",
		r.GeneratorLateness.P99, voidLateness)
}

func (r *Report) writeTargets(text *strings.Builder) {
	if len(r.Targets) == 0 {
		return
	}
	const row = "%-50s %12s  %-17s %s"
	writeRow(text, row, "Figure", "Measured", "Target", "")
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
	writeRow(text, "%-26s %8s %8s %8s %8s %8s %7s%s", "Time in ms", "n", "p50", "p90", "p99", "max", "misses", rooflineHeading)
	row := func(name string, b Bounded) {
		if b.N > 0 {
			writeRow(text, "%-26s %8d %8.1f %8.1f %8.1f %8.1f %7d%s", name, b.N, b.P50, b.P90, b.P99, b.Max, b.Misses, rooflineCells(b.Roofline))
		}
	}
	rows := func(prefix string, groups map[string]Bounded) {
		for _, name := range slices.Sorted(maps.Keys(groups)) {
			row(prefix+name, groups[name])
		}
	}
	e := &r.BidToEverywhere
	row("Bid to everywhere", e.Bounded)
	row("  in the burst", e.InBurst)
	row("  final winners", e.FinalWinners)
	rows("  from ", e.ByEntryRegion)
	rows("  sent as ", e.ByClient)
	if e.Queued != nil {
		row("  roofline with a queue", Bounded{Latency: *e.Queued})
	}
	row("Bid answered", Bounded{Latency: r.BidAnswer})
	row("  acknowledged", Bounded{Latency: r.BidAcknowledged})
	row("getHeader in the burst", Bounded{Latency: r.GetHeader})
	row("  status request beside it", Bounded{Latency: r.Ping})
	row("getHeader by the proposer", Bounded{Latency: r.ProposerHeader})
	row("Signed block to published", Bounded{Latency: r.Publish})
	row("Signed block to payload", Bounded{Latency: r.GetPayload})
	row("Generator lateness", Bounded{Latency: r.GeneratorLateness})
}

const rooflineHeading = "   roofline p50    p90    p99"

func rooflineCells(l *Latency) string {
	if l == nil {
		return ""
	}
	return fmt.Sprintf(" %14.1f %6.1f %6.1f", l.P50, l.P90, l.P99)
}

func (r *Report) writeSteps(text *strings.Builder) {
	if len(r.Steps) > 0 {
		writeRow(text, "%-26s %8s %8s %8s %8s%s", "Step inside the relays, ms", "n", "p50", "p90", "p99", rooflineHeading)
	}
	for _, s := range r.Steps {
		writeRow(text, "%-26s %8d %8.1f %8.1f %8.1f%s", s.Name, s.N, s.P50, s.P90, s.P99, rooflineCells(s.Roofline))
	}
}

func (r *Report) writeShapes(text *strings.Builder) {
	if len(r.run.Shapes) == 0 {
		return
	}
	writeRow(text, "%4s %6s %8s %8s%s  %s", "Slot", "n", "p50", "p99", rooflineHeading, "Traffic")
	for _, slot := range slices.Sorted(maps.Keys(r.BidToEverywhere.BySlot)) {
		b := r.BidToEverywhere.BySlot[slot]
		writeRow(text, "%4d %6d %8.1f %8.1f%s  %s", slot, b.N, b.P50, b.P99, rooflineCells(b.Roofline), r.run.Shapes[slot].Summary)
	}
}

func (r *Report) writeSlowest(text *strings.Builder) {
	if len(r.BidToEverywhere.Slowest) == 0 {
		return
	}
	fmt.Fprintf(text, "Slowest bids to everywhere, in ms from when they were due (%d left out for a reorg)\n", r.BidToEverywhere.Abandoned)
	table := tabwriter.NewWriter(text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "took\troofline\tslot\tdue\tbuilder\tentry\tclient\tKB\tnew KB\tnew blobs\tsent\tanswered\tfirst shown\tlast relay")
	whole := func(ms *float64, otherwise string) string {
		if ms == nil {
			return otherwise
		}
		return fmt.Sprintf("%.0f", *ms)
	}
	for _, s := range r.BidToEverywhere.Slowest {
		fmt.Fprintf(table, "%s\t%s\t%d\t%+.0f\t%.8s\t%s\t%s\t%d\t%d\t%d\t%.0f\t%.0f %s\t%s\t%s\n",
			whole(s.Took, "never"), whole(s.Roofline, "-"), s.Slot, s.InSlot, s.Builder, s.Relay, s.Client, s.Bytes/1000, s.NewBytes/1000,
			s.NewBlobs, s.Sent, s.Answered, s.Outcome, whole(s.First, "never"), s.LastRelay)
	}
	_ = table.Flush() // a strings.Builder takes every write
}

func (r *Report) writeRefusals(text *strings.Builder) {
	if r.Refusals.Total > 0 {
		writeRow(text, "%9s  %-12s  %-22s  %s", "Refused", "Request", "Outcome", "Excuse")
	}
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
	fmt.Fprintf(text, "CPU per bid %s, bids replicated per slot %s, busiest relay's gossip %s, peak memory at halfway %s\n",
		amount(r.CPUPerBid, unitMillis), amount(r.Replicated, ""), amount(r.BusiestGossipRate, unitPerSecond),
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

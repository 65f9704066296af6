package audit

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"
)

// Text writes out the verdict, with at most the given number of breaches for each rule and outages for each service.
func (v *Verdict) Text(examples int) string {
	out := new(strings.Builder)
	for _, rule := range v.Rules {
		fmt.Fprintf(out, "%-16s %-9s %7d judged %6d breaches", rule.Name, rule.state(), rule.Judged, len(rule.Breaches))
		if len(rule.Breaches) > 0 {
			calm := slices.DeleteFunc(slices.Clone(rule.Breaches), func(b Breach) bool { return len(b.Faults) > 0 })
			fmt.Fprintf(out, ", %d with no fault near", len(calm))
		}
		fmt.Fprintln(out)
		for _, breach := range rule.Breaches[:min(examples, len(rule.Breaches))] {
			fmt.Fprintf(out, "    %s\n", breach.What)
			writeFaults(out, breach.Faults)
			for _, record := range breach.Records {
				line, _ := json.Marshal(record) // it was read from JSON
				fmt.Fprintf(out, "        %s\n", line)
			}
		}
	}
	fmt.Fprintf(out, "\n%d of %d acknowledged bids were read back intact. Headers took %v at p99.\n", v.ReadBack, v.Saved, v.HeaderP99.Round(time.Millisecond/10))
	fmt.Fprintf(out, "Of %d slots, the proposer got no header in %v, and no block for a signed one in %v.\n", v.Slots, v.Headless, v.Blockless)
	for _, s := range v.Services {
		fmt.Fprintf(out, "\n%s: %d of %d requests failed. Of the %d on the majority side: %v\n", s.Name, s.Failed, s.Sent, s.Owed, s.Denied)
		writeOutages(out, "at single majority-side relays", s.Relays, examples)
		writeOutages(out, "anywhere", s.Network, examples)
	}
	wrong, missed := v.Breaches()
	fmt.Fprintf(out, "\n%d wrong answers, %d missed promises.\n", wrong, missed)
	return out.String()
}

func (r *Rule) state() string {
	switch {
	case r.Judged == 0:
		return "untested"
	case len(r.Breaches) == 0:
		return "held"
	case r.Safety:
		return "WRONG"
	}
	return "MISSED"
}

func writeOutages(out *strings.Builder, title string, outages []Outage, examples int) {
	var total time.Duration
	for _, o := range outages {
		total += o.Length
	}
	fmt.Fprintf(out, "  without service %s: %.2f s in %d outages\n", title, total.Seconds(), len(outages))
	for _, o := range outages[:min(examples, len(outages))] {
		fmt.Fprintf(out, "    %s from %s for %d ms, %d requests, %s: %s\n", o.Where, o.When, o.Length.Milliseconds(), len(o.relays), o.Outcome, o.Detail)
		writeFaults(out, o.Faults)
	}
}

func writeFaults(out *strings.Builder, faults []string) {
	for _, fault := range faults {
		fmt.Fprintf(out, "        fault: %s\n", fault)
	}
}

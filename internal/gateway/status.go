package gateway

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"sync"
	"text/tabwriter"
)

// Status says where a gateway's bids can go.
type Status struct {
	// Ready is set while each builder has a relay that works.
	Ready bool         `json:"ready"`
	Links []LinkStatus `json:"links"`
}

// LinkStatus is that of one builder at one relay.
type LinkStatus struct {
	Builder string `json:"builder"`
	Relay   string `json:"relay"`
	// InUse is set if the next bid would go there.
	InUse       bool    `json:"in_use"`
	RoundTripMs float64 `json:"round_trip_ms,omitempty"`
	// Problem is empty while the link works.
	Problem string `json:"problem,omitempty"`
}

// Status gives what bids have shown of the links so far.
func (g *Gateway) Status() Status { return g.statusGiven(nil) }

// examine first pings each stream and asks its relay, since an idle gateway hears of no fault.
func (g *Gateway) examine() Status {
	var asking sync.WaitGroup
	answers := map[string]func() error{}
	for _, a := range g.accounts {
		for _, l := range a.links {
			if s, _ := l.current(); s != nil {
				if answers[l.name] == nil {
					answers[l.name] = sync.OnceValue(l.status)
				}
				ask := answers[l.name]
				asking.Go(s.awaitPing)
				asking.Go(func() { _ = ask() })
			}
		}
	}
	asking.Wait()
	return g.statusGiven(answers)
}

// statusGiven takes the relays' answers about themselves, by name.
func (g *Gateway) statusGiven(answers map[string]func() error) Status {
	status := Status{Ready: true}
	for _, a := range g.accounts {
		open, works := a.streams(), false
		for _, l := range a.links {
			row := LinkStatus{Builder: a.builder.String(), Relay: l.name}
			s, err := l.current()
			if s != nil {
				s.check()
				row.InUse, row.RoundTripMs, err = slices.Contains(open[:min(len(open), a.sendTo)], s), s.RoundTrip().Seconds()*1000, s.trouble()
			}
			if answer := answers[l.name]; err == nil && answer != nil && answer() != nil {
				err = fmt.Errorf("it is not in service: %w", answer())
			}
			if err != nil {
				row.Problem = err.Error()
			}
			works = works || err == nil
			status.Links = append(status.Links, row)
		}
		status.Ready = status.Ready && works
	}
	return status
}

// Write prints the status as a table.
func (s *Status) Write(w io.Writer) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "BUILDER\tRELAY\tROUND TRIP\tSTATE")
	for _, l := range s.Links {
		state, roundTrip := "standing by", "-"
		if l.InUse {
			state = "in use"
		}
		if l.RoundTripMs > 0 {
			roundTrip = fmt.Sprintf("%.1f ms", l.RoundTripMs)
		}
		fmt.Fprintf(table, "%.12s\t%s\t%s\t%s\n", l.Builder, l.Relay, roundTrip, cmp.Or(l.Problem, state))
	}
	return table.Flush()
}

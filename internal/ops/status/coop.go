package status

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"

	"github.com/tollgate-relay/tollgate/internal/core/membership"
	"github.com/tollgate-relay/tollgate/internal/ops/survey"
)

// Brief is the part of its status that a relay tells the others.
type Brief struct {
	Voter      bool                `json:"voter"`
	Version    string              `json:"version"`
	Ready      bool                `json:"ready"`
	Problems   Health              `json:"problems"`
	Roster     membership.Progress `json:"roster"`
	Level      membership.Levels   `json:"level"`
	ClockAhead Millis              `json:"clock_ahead_ms"`
	Disk       Disk                `json:"disk"`
	// RepairPending must be zero everywhere before any disk is wiped.
	RepairPending int `json:"repair_pending"`
	// BuildersDigest is the same at relays that know the same decisions about builders.
	BuildersDigest uint32 `json:"builders_digest"`
}

// Brief sums up a status. It leaves out what the relay has heard of its peers, who speak for themselves.
func (s Status) Brief() Brief {
	own := slices.DeleteFunc(slices.Clone(s.Problems), func(p Problem) bool { return p.Check == peerTrouble })
	return Brief{s.Voter, s.Version, s.Ready, own, s.Roster, s.Level, s.ClockAhead, s.Disk, s.RepairPending, s.Builders.Digest}
}

// Coop is the body of GET /relays: what each relay in the roster says of itself.
type Coop []survey.Reply[Brief]

// Ready counts the relays that answered and are ready.
func (c Coop) Ready() (relays int) {
	for _, reply := range c {
		if reply.Answer != nil && reply.Answer.Ready {
			relays++
		}
	}
	return relays
}

// Write prints a row for each relay, and then each problem once.
func (c Coop) Write(out io.Writer) error {
	problems, reporters := c.problems()
	fmt.Fprintf(out, "%d of %d relays are ready%s\n\n", c.Ready(), len(c), problems.summary())
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, "RELAY\tREGION\tROLE\tVERSION\tLEVEL\tROSTER\tCLOCK\tDISK FREE\tREPAIR\tHEALTH")
	for _, reply := range c {
		fmt.Fprintf(w, "%s\t%s\t", reply.Relay, reply.Region)
		if b := reply.Answer; b == nil {
			fmt.Fprintln(w, "\t\t\t\t\t\t\tNO ANSWER")
		} else {
			fmt.Fprintf(w, "%s\t%s\t%s\tv%d %v\t%s\t%s\t%d\t%s\n", role(b.Voter), b.Version, describeLevel(b.Level), b.Roster.Version, b.Roster.Fingerprint,
				b.ClockAhead.Signed(), Gigabytes(b.Disk.FreeBytes), b.RepairPending, b.Problems.Verdict())
		}
	}
	if err := w.Flush(); err != nil {
		return err
	}
	writeProblems(out, problems, func(place int) []string { return reporters[problems[place].Detail] })
	return nil
}

func describeLevel(l membership.Levels) string {
	switch {
	case l.InForce == 0:
		return "unknown"
	case l.Offers.Newest > l.InForce:
		return fmt.Sprintf("%d, offers %d", l.InForce, l.Offers.Newest)
	}
	return fmt.Sprint(l.InForce)
}

// summary keeps a count of ready relays from passing for the whole truth.
func (h Health) summary() string {
	var kinds []string
	for _, p := range h {
		if !slices.Contains(kinds, p.Check) {
			kinds = append(kinds, p.Check)
		}
	}
	if len(kinds) == 0 {
		return ""
	}
	return ", and the co-op has problems: " + Some(kinds)
}

// problems returns each problem once, and for each one's detail the relays that report it.
func (c Coop) problems() (all Health, reporters map[string][]string) {
	reporters = map[string][]string{}
	for _, reply := range c {
		for _, p := range cmp.Or(reply.Answer, &Brief{}).Problems {
			all, reporters[p.Detail] = append(all, p), append(reporters[p.Detail], reply.Relay)
		}
	}
	order := Checks()
	slices.SortStableFunc(all, func(a, b Problem) int {
		return cmp.Or(graverFirst(a, b), slices.Index(order, a.Check)-slices.Index(order, b.Check), cmp.Compare(a.Detail, b.Detail))
	})
	return slices.CompactFunc(all, func(a, b Problem) bool { return a.Detail == b.Detail }), reporters
}

package status

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"
)

// Write prints the status for a person.
func (s *Status) Write(out io.Writer) error {
	part := role(s.Voter)
	if s.Unlisted {
		part = "outside the roster,"
	}
	fmt.Fprintf(out, "%s (%s in %s, network %s) is %s\n", s.Name, part, s.Region, s.Network, s.Problems.Verdict())
	writeProblems(out, s.Problems, func(int) []string { return nil })
	if !s.Started {
		return nil
	}
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintf(w, "\nAuction\tslot %d, last in step with most regions %s\n", s.Slot, ago(s.Staleness))
	for _, node := range s.BeaconNodes {
		fmt.Fprintf(w, "Beacon node\t%s is %s\n", node.URL, unlessDown(!node.Connected, fmt.Sprint("at slot ", node.Slot)))
	}
	for _, node := range s.Simulators {
		fmt.Fprintf(w, "Simulator\t%s is %s\n", node.URL, unlessDown(node.Problem != "", "up"))
	}
	fmt.Fprintf(w, "Clock\t%s from the voters' median\n", s.ClockAhead.Signed())
	fmt.Fprintf(w, "Repair\t%d copies or audits pending%s\n", s.RepairPending, s.Refill)
	fmt.Fprintf(w, "Disk\t%s\n", s.Disk)
	if s.Archive != nil {
		fmt.Fprintf(w, "Archive\tfilled up to slot %d\n", s.Archive.NextSlot)
	}
	if s.Stake != nil && s.Stake.Read {
		fmt.Fprintf(w, "Stake\t%s\n", DescribeStake(*s.Stake))
	}
	for _, setting := range s.Agreed.Settings {
		fmt.Fprintf(w, "Agreed\t%s\n", setting)
	}
	if s.PQKey != nil && s.PQKey.Problem == "" {
		fmt.Fprintf(w, "PQ key\t%s is registered, as of slot %d\n", s.PQKey.Registered, s.PQKey.ReadAt)
	}
	if l := s.PQLeaves; l != nil {
		fmt.Fprintf(w, "PQ leaves\t%d left, which last until slot %d on %s. This run has spent %d\n", l.Left, l.EndSlot, l.Ends.UTC().Format(time.DateOnly), l.Spent)
	}
	fmt.Fprintf(w, "Clients\t%s, %s listed, %d blocked, %d suspended\n",
		count(s.Validators, "validator"), count(s.Builders.Listed, "builder"), s.Builders.Blocked, s.Builders.Suspended)
	if n := len(s.Builders.Differences); n > 0 {
		fmt.Fprintf(w, "Builders\tNOTE: %s (1 of %d: see `tollgate builders`)\n", s.Builders.Differences[0], n)
	}
	if s.Version != "" {
		fmt.Fprintf(w, "Release\t%s\nLevel\t%s\n", s.Version, strings.TrimSuffix(describeLevel(s.Level)+": "+s.Level.Note, ": "))
	}
	if r := s.Roster; r.Version > 0 {
		fmt.Fprintf(w, "Roster\tversion %d (%v), from slot %d\n", r.Version, r.Fingerprint, r.From)
	}
	if r := s.Roster; r.Seats != "" {
		fmt.Fprintf(w, "Seats\t%s\nVoting\t%s\n", r.Seats, strings.Join(r.Voters, ","))
	}
	if r := s.Roster; r.Approves > 0 {
		fmt.Fprintf(w, "Roster\tthis relay approves version %d until slot %d\n", r.Approves, r.ApprovesUntil)
	} else if r.Waiting > 0 || r.Planned != "" {
		fmt.Fprintln(w, "Roster\tthis relay has not approved the installed file, or its approval has lapsed")
	}
	if s.Roster.Planned != "" {
		fmt.Fprintf(w, "Roster\tPlanned: %s\n", s.Roster.Planned)
	}
	if s.Roster.Note != "" {
		fmt.Fprintf(w, "Roster\tNOTE: %s\n", s.Roster.Note)
	}
	fmt.Fprint(w, "\nREGION\tSTATE\tVOTERS UP\tROUND TRIP\tIN STEP\n")
	for _, r := range s.Regions {
		state := "fresh"
		if r.unreachable() && (s.Ready || 2*r.VotersUp <= r.Voters) {
			state = "UNREACHABLE"
		} else if !r.Fresh {
			state = "stale"
		}
		fmt.Fprintf(w, "%s\t%s\t%d of %d\t%s\t%s\n", r.Name, state, r.VotersUp, r.Voters, r.RoundTrip, ago(r.Staleness))
	}
	for _, r := range s.Regions {
		if r.Slow != nil && !r.Detoured {
			fmt.Fprintf(w, "SLOW: %s.\n", r.Slow.Detail)
		}
	}
	return w.Flush()
}

// writeProblems prints a paragraph for each run of problems of one kind, with the relays that report each.
func writeProblems(out io.Writer, problems Health, reporters func(place int) []string) {
	for i, p := range problems {
		if i == 0 || problems[i-1].Check != p.Check {
			fmt.Fprintln(out)
		}
		grade := "WARN"
		if len(p.Stops) > 0 {
			grade = "FAIL"
		}
		fmt.Fprintf(out, "%s  %s: %s\n", grade, p.Check, p.Detail)
		if relays := reporters(i); len(relays) > 0 {
			fmt.Fprintf(out, "      Reported by %s.\n", Some(relays))
		}
		if i == len(problems)-1 || problems[i+1].Check != p.Check {
			fmt.Fprintf(out, "      %s\n", p.Fix)
		}
	}
}

// Some lists the first few names, and counts the rest.
func Some(names []string) string {
	const most = 5
	if len(names) > most+1 {
		names = append(names[:most:most], count(len(names)-most, "other"))
	}
	return list(names, "and")
}

func role(voter bool) string {
	if voter {
		return "voter"
	}
	return "follower"
}

func unlessDown(down bool, state string) string {
	if down {
		return "DOWN"
	}
	return state
}

func ago(age *Millis) string {
	if age == nil {
		return "never"
	}
	return age.String() + " ago"
}

// Signed words a time that may be negative.
func (m Millis) Signed() string {
	if m <= -0.5 {
		return m.String()
	}
	return "+" + max(m, 0).String()
}

func (r Refill) String() string {
	if r.SecondsLeft == 0 {
		return ""
	}
	return fmt.Sprintf(", for about %s more; %s fetched so far", roughly(r.SecondsLeft), Gigabytes(r.FetchedBytes))
}

func (d Disk) String() string {
	text := fmt.Sprintf("%s free, growing by %s a day", Gigabytes(d.FreeBytes), Gigabytes(d.BytesPerDay))
	switch {
	case !d.Writable:
		return "REFUSING WRITES, " + text
	case d.Fills:
		text += ", full in " + roughly(*d.LastsSeconds)
	case d.RetentionSeconds > 0:
		text += ", enough for the retention period of " + roughly(d.RetentionSeconds)
	}
	return text
}

// Gigabytes words a size.
func Gigabytes(bytes uint64) string { return fmt.Sprintf("%.1f GB", float64(bytes)/1e9) }

func roughly(seconds float64) string {
	if seconds < time.Hour.Seconds() {
		return (time.Duration(max(seconds, 1)) * time.Second).String()
	}
	if hours := seconds / time.Hour.Seconds(); hours < 48 {
		return fmt.Sprintf("%.1f hours", hours)
	}
	return fmt.Sprintf("%.0f days", seconds/(24*time.Hour).Seconds())
}

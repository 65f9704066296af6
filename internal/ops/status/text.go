package status

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"
)

// clockTolerance is the error in a relay's own clock that is worth a mention.
const clockTolerance Millis = 4

// Write prints the status for a person.
func (s *Status) Write(out io.Writer) error {
	role, state := "follower", "ready"
	if s.Voter {
		role = "voter"
	}
	if !s.Ready {
		state = "REFUSING: " + s.Refusing
	}
	fmt.Fprintf(out, "%s (%s in %s, network %s) is %s\n", s.Name, role, s.Region, s.Network, state)
	if !s.Started {
		return nil
	}
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintf(w, "\nAuction\tslot %d, last in step with most regions %s\n", s.Slot, ago(s.Staleness))
	for _, node := range s.BeaconNodes {
		if node.Connected {
			fmt.Fprintf(w, "Beacon node\t%s is at slot %d\n", node.URL, node.Slot)
		} else {
			fmt.Fprintf(w, "Beacon node\t%s is DOWN: %s\n", node.URL, node.Problem)
		}
	}
	fmt.Fprintf(w, "Clocks\t%s\n", s.clocks())
	fmt.Fprintf(w, "Repair\t%d copies or audits pending\n", s.RepairPending)
	fmt.Fprintf(w, "Disk\t%s\n", s.Disk)
	fmt.Fprintf(w, "Clients\t%d validators, %d builders listed, %d blocked, %d suspended\n", s.Validators, s.Builders.Listed, s.Builders.Blocked, s.Builders.Suspended)
	if n := len(s.Builders.Differences); n > 0 {
		fmt.Fprintf(w, "Builders\tNOTE: %s (1 of %d: see `tollgate builders`)\n", s.Builders.Differences[0], n)
	}
	if r := s.Roster; r.Version > 0 {
		fmt.Fprintf(w, "Roster\tversion %d (%v), from slot %d\n", r.Version, r.Fingerprint, r.From)
	}
	if s.Roster.Note != "" {
		fmt.Fprintf(w, "Roster\tNOTE: %s\n", s.Roster.Note)
	}
	if problem := s.Builders.ReloadProblem; problem != "" {
		fmt.Fprintf(w, "Roster\tNOT RELOADED: %s\n", strings.ReplaceAll(problem, "\n", "; "))
	}
	fmt.Fprint(w, "\nREGION\tSTATE\tVOTERS UP\tROUND TRIP\tIN STEP\n")
	for _, r := range s.Regions {
		state := "fresh"
		if !r.Fresh {
			state = "UNREACHABLE"
		}
		fmt.Fprintf(w, "%s\t%s\t%d of %d\t%s\t%s\n", r.Name, state, r.VotersUp, r.Voters, r.RoundTrip, ago(r.Staleness))
	}
	return w.Flush()
}

func ago(age *Millis) string {
	if age == nil {
		return "never"
	}
	return age.String() + " ago"
}

// BadClocks lists the clocks that are out, this relay's among them.
func (s *Status) BadClocks() (bad []string) {
	if max(s.ClockAhead, -s.ClockAhead) > clockTolerance {
		bad = append(bad, Skew{s.Name, s.ClockAhead}.String())
	}
	for _, skew := range s.SkewedClocks {
		bad = append(bad, skew.String())
	}
	return bad
}

func (s *Status) clocks() string {
	if bad := s.BadClocks(); len(bad) > 0 {
		return "OUT: " + strings.Join(bad, ", ")
	}
	return "in step"
}

func (d Disk) String() string {
	text := fmt.Sprintf("%s free, growing by %s a day", Gigabytes(d.FreeBytes), Gigabytes(d.BytesPerDay))
	switch {
	case !d.Writable:
		return "REFUSING WRITES, " + text
	case d.LastsSeconds == nil:
	case d.RetentionSeconds > 0 && d.RetentionSeconds < *d.LastsSeconds:
		text += ", enough for the retention period of " + roughly(d.RetentionSeconds)
	case d.RetentionSeconds > 0:
		text += ", full in " + roughly(*d.LastsSeconds) + " but for what retention deletes"
	default:
		text += ", full in " + roughly(*d.LastsSeconds)
	}
	return text
}

// Gigabytes words a size.
func Gigabytes(bytes uint64) string { return fmt.Sprintf("%.1f GB", float64(bytes)/1e9) }

func roughly(seconds float64) string {
	if hours := seconds / time.Hour.Seconds(); hours < 48 {
		return fmt.Sprintf("%.1f hours", hours)
	}
	return fmt.Sprintf("%.0f days", seconds/(24*time.Hour).Seconds())
}

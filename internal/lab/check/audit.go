package check

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/tollgate-relay/tollgate/internal/lab/evidence"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

// The exit statuses of an audit.
const (
	WrongAnswer   = 1
	BadInput      = 2
	MissedPromise = 3
)

// Audit is a verdict with no excuses, and the time that clients went without service.
type Audit struct {
	*Verdict
	Services []Service `json:"services"`
	// Slots counts those that had bids. In Headless the proposer got no header, and in Blockless no block for a good one that it signed.
	Slots     int      `json:"slots"`
	Headless  []uint64 `json:"headless"`
	Blockless []uint64 `json:"blockless"`
}

// JudgeWithoutExcuses convicts wherever Judge does, and also goes by each promise's plain words.
func JudgeWithoutExcuses(h *history.History) (*Audit, error) {
	if len(h.Run.Relays) == 0 || h.Run.SlotDuration <= 0 || len(h.Bids) == 0 || len(h.Asks) == 0 {
		return nil, errors.New("the history needs a run with relays, bids and header requests: give the files of every machine")
	}
	x := evidence.NewWithoutExcuses(h)
	if err := x.Network.CheckNames(); err != nil {
		return nil, err
	}
	a := &Audit{Verdict: JudgeIndex(x)}
	for _, promise := range a.Promises {
		for _, check := range promise.Checks {
			for i := range check.Examples {
				v := &check.Examples[i]
				if start := x.Run.SlotStart(v.Slot); v.call == nil {
					v.Faults = faultsNear(x, start, start.Add(evidence.DeliveryLimit))
				} else {
					v.Faults = faultsNear(x, v.call.Sent, v.call.Answered)
				}
			}
		}
	}
	a.measureService(x)
	return a, nil
}

// ExitStatus tells wrong answers from promises that were only missed.
func (a *Audit) ExitStatus() int {
	switch {
	case a.Wrong() > 0:
		return WrongAnswer
	case a.Violations > 0:
		return MissedPromise
	}
	return 0
}

// Text explains up to a number of violations for each rule, and of outages for each kind of request.
func (a *Audit) Text(examples int) string {
	var text strings.Builder
	text.WriteString(a.text(examples))
	fmt.Fprintf(&text, "\nOf %d slots, the proposer got no header in %v, and no block for a signed one in %v.\n", a.Slots, a.Headless, a.Blockless)
	for _, s := range a.Services {
		fmt.Fprintf(&text, "\n%s: %d of %d requests failed. Of the %d on the majority side: %v\n", s.Name, s.Failed, s.Sent, s.Owed, s.Denied)
		writeOutages(&text, "at single majority-side relays", s.Relays, examples)
		writeOutages(&text, "anywhere", s.Network, examples)
	}
	fmt.Fprintf(&text, "\n%d wrong answers, %d missed promises.\n", a.Wrong(), a.Violations-a.Wrong())
	return text.String()
}

// when names a moment by the nearest start of a slot.
func when(x *evidence.Index, t history.Time) string {
	slot := x.Run.SlotAt(t.Add(x.Run.LengthOf(x.Run.SlotAt(t)) / 2))
	return fmt.Sprintf("slot %d %+d ms", slot, t.Sub(x.Run.SlotStart(slot)).Milliseconds())
}

// faultsNear describes the faults in force between two moments, or in the 3 s before. Those of one kind that struck in one second are told as one.
func faultsNear(x *evidence.Index, from, to history.Time) (near []string) {
	for _, alike := range evidence.GroupBy(x.Network.FaultsBetween(from.Add(-evidence.RestartLimit), to), func(f *history.Fault) string {
		return fmt.Sprint(f.Kind, f.Others, f.OneWay, f.Start/history.Time(time.Second))
	}) {
		var relays []string
		for _, f := range alike {
			relays = append(relays, f.Relays...)
		}
		f := alike[0]
		text := fmt.Sprintf("%s %v", f.Kind, relays)
		if len(f.Others) > 0 {
			text += fmt.Sprintf(" from %v", f.Others)
		}
		if f.OneWay {
			text += " one way"
		}
		if text += " since " + when(x, f.Start); f.End != 0 {
			text += fmt.Sprintf(" for %d ms", f.End.Sub(f.Start).Milliseconds())
		}
		near = append(near, text)
	}
	return near
}

func writeFaults(text *strings.Builder, faults []string) {
	for _, fault := range faults {
		fmt.Fprintf(text, "        fault: %s\n", fault)
	}
}

package check

import (
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

const (
	// keptExamples and printedExamples bound the violations explained per check.
	keptExamples    = 20
	printedExamples = 3
)

// Status is the verdict on one promise.
type Status string

// A promise is held only if the history put it to the test.
const (
	Held       Status = "held"
	Violated   Status = "violated"
	NoEvidence Status = "no evidence"
)

// Verdict is the judgement of a history.
type Verdict struct {
	// Violations counts every violation found.
	Violations int `json:"violations"`
	// Promises holds P1 to P6 in order, and then each of P7 to P10 that the run gave a use: replaceable bids, terms, collateral or leaves.
	Promises []Promise `json:"promises"`
}

// Promise is the judgement of one promise.
type Promise struct {
	Name       string  `json:"name"`
	Claim      string  `json:"claim"`
	Status     Status  `json:"status"`
	Violations int     `json:"violations"`
	Checks     []Check `json:"checks"`
}

// Check is the result of one rule.
type Check struct {
	Name  string `json:"name"`
	Claim string `json:"claim"`
	// Judged counts the cases to which the rule applied.
	Judged     int `json:"judged"`
	Violations int `json:"violations"`
	// Missed counts those of the violations in which an answer was late or absent, and not wrong.
	Missed int `json:"missed,omitempty"`
	// Note says what the counts leave out.
	Note string `json:"note,omitempty"`
	// Examples explains the first few violations.
	Examples []Violation `json:"examples,omitempty"`
}

// Violation is one broken case, with the records that prove it.
type Violation struct {
	Slot        uint64         `json:"slot"`
	Explanation string         `json:"explanation"`
	Records     []history.Line `json:"records"`
	// Faults were in force then or shortly before. Only an audit lists them.
	Faults []string `json:"faults,omitempty"`

	// call is the last of the records that is a request, if any is.
	call *history.Call
}

func (c *Check) pass() { c.Judged++ }

func (c *Check) fail(slot uint64, explanation string, records ...history.Record) {
	c.Judged++
	c.Violations++
	if len(c.Examples) == keptExamples {
		return
	}
	violation := Violation{Slot: slot, Explanation: explanation}
	for _, record := range records {
		violation.Records = append(violation.Records, history.LineOf(record))
		if request, is := record.(interface{ Request() *history.Call }); is {
			violation.call = request.Request()
		}
	}
	c.Examples = append(c.Examples, violation)
}

// miss is fail for an answer that was late or absent.
func (c *Check) miss(slot uint64, explanation string, records ...history.Record) {
	c.Missed++
	c.fail(slot, explanation, records...)
}

func (c *Check) wrong() int { return c.Violations - c.Missed }

// Wrong counts the violations that are wrong answers.
func (v *Verdict) Wrong() (wrong int) {
	for _, promise := range v.Promises {
		for _, check := range promise.Checks {
			wrong += check.wrong()
		}
	}
	return wrong
}

// Check returns the result of the named rule, or nil if there is no such rule.
func (v *Verdict) Check(name string) *Check {
	for _, promise := range v.Promises {
		for i := range promise.Checks {
			if promise.Checks[i].Name == name {
				return &promise.Checks[i]
			}
		}
	}
	return nil
}

// String lists each promise with its checks, and explains the first violations.
func (v *Verdict) String() string { return v.text(printedExamples) }

func (v *Verdict) text(examples int) string {
	var text strings.Builder
	for _, promise := range v.Promises {
		fmt.Fprintf(&text, "%s %s: %s\n", promise.Name, strings.ToUpper(string(promise.Status)), promise.heading())
		for _, check := range promise.Checks {
			check.describe(&text, examples)
		}
	}
	fmt.Fprintf(&text, "Violations: %d\n", v.Violations)
	return text.String()
}

// heading gives the promise's claim, unless the rules that broke are not its core. Then that claim may well have held.
func (p *Promise) heading() string {
	if p.Status != Violated || p.Checks[0].Violations > 0 {
		return p.Claim
	}
	var claims []string
	for _, check := range p.Checks {
		if check.Violations > 0 {
			claims = append(claims, strconv.Quote(check.Claim))
		}
	}
	return "the run broke the rule " + strings.Join(claims, ", and the rule ")
}

// Summary says in a line what the run showed of every promise.
func (v *Verdict) Summary() string {
	byStatus := make(map[Status][]string)
	for _, p := range promises {
		status := NoEvidence
		if at := slices.IndexFunc(v.Promises, func(judged Promise) bool { return judged.Name == p.name }); at >= 0 {
			status = v.Promises[at].Status
		}
		byStatus[status] = append(byStatus[status], p.name)
	}
	text := "PASS: no promise was violated."
	if v.Violations > 0 {
		text = fmt.Sprintf("FAIL: the run violated %s.", strings.Join(byStatus[Violated], ", "))
	}
	if held := byStatus[Held]; len(held) > 0 {
		text += fmt.Sprintf(" %s held.", strings.Join(held, ", "))
	}
	if untested := byStatus[NoEvidence]; len(untested) > 0 {
		text += fmt.Sprintf(" The run did not test %s.", strings.Join(untested, ", "))
	}
	return text
}

func (c *Check) describe(text *strings.Builder, examples int) {
	fmt.Fprintf(text, "  %9d judged  %s", c.Judged, c.Claim)
	if c.Note != "" {
		fmt.Fprintf(text, " (%s)", c.Note)
	}
	if c.Violations > 0 {
		fmt.Fprintf(text, ": %d VIOLATED", c.Violations)
	}
	text.WriteByte('\n')
	for _, example := range c.Examples[:min(len(c.Examples), examples)] {
		fmt.Fprintf(text, "      slot %d: %s\n", example.Slot, example.Explanation)
		writeFaults(text, example.Faults)
		for _, record := range example.Records {
			if line, err := json.Marshal(record); err == nil {
				fmt.Fprintf(text, "        %s\n", line)
			}
		}
	}
}

// between is the time from one moment to another, rounded for reading.
func between(from, to history.Time) time.Duration { return to.Sub(from).Round(100 * time.Microsecond) }

package history

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/textfile"
)

// AddFaults adds faults that no program recorded, one a line, as KIND START END
// RELAYS [OTHERS]. Each took hold and was undone within slack of its times.
func (h *History) AddFaults(text string, slack time.Duration) error {
	for i, line := range textfile.Lines(text) {
		line, _, _ = strings.Cut(line, "#")
		fields := strings.Fields(line)
		if len(fields) == 0 {
			continue
		}
		fault, err := parseFault(fields, slack)
		if err != nil {
			return fmt.Errorf("line %d: %w", i+1, err)
		}
		fault.ID = -1 - len(h.Faults)
		h.Add(fault)
	}
	return nil
}

func parseFault(fields []string, slack time.Duration) (f Fault, err error) {
	if len(fields) < 4 || len(fields) > 5 {
		return f, errors.New("want KIND START END RELAYS [OTHERS]")
	}
	kind, oneWay := strings.CutSuffix(fields[0], "_one_way")
	f.OneWay, f.Relays = oneWay, strings.Split(fields[3], ",")
	if len(fields) == 5 {
		f.Others = strings.Split(fields[4], ",")
	}
	start, startErr := parseSeconds(fields[1])
	f.Start, f.Applied = start.Add(-slack), start.Add(slack)
	if fields[2] != "-" {
		var end Time
		if end, err = parseSeconds(fields[2]); err == nil && end < start {
			err = errors.New("the fault ends before it starts")
		}
		f.Lifting, f.End = end.Add(-slack), end.Add(slack)
	}
	return f, errors.Join(f.Kind.UnmarshalText([]byte(kind)), startErr, err)
}

func parseSeconds(text string) (Time, error) {
	seconds, err := strconv.ParseFloat(text, 64)
	if err != nil || !(seconds > 0 && seconds < 1<<32) {
		return 0, fmt.Errorf("%q is not a time in Unix seconds", text)
	}
	return Time(seconds * 1e9), nil
}

package check

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/textfile"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

// Files are what is known of one run.
type Files struct {
	Histories []string
	// Faults, if set, has those that no program recorded, as History.AddFaults takes them. Slack is how far its times may be out.
	Faults string
	Slack  time.Duration
}

// Audit judges the files with no excuses. It drops a torn last line, and warns of that.
func (f Files) Audit(warnings io.Writer) (*Audit, error) {
	h := new(history.History)
	for _, path := range f.Histories {
		if err := h.ReadFile(path); errors.Is(err, history.ErrTorn) {
			fmt.Fprintf(warnings, "%s: dropped a torn last line\n", path)
		} else if err != nil {
			return nil, err
		}
	}
	if f.Faults != "" {
		text, err := textfile.Read(f.Faults)
		if err != nil {
			return nil, err
		} else if err := h.AddFaults(text, f.Slack.Abs()); err != nil {
			return nil, fmt.Errorf("%s: %w", f.Faults, err)
		}
	}
	return JudgeWithoutExcuses(h)
}

package status

import (
	"fmt"
	"io"
	"text/tabwriter"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/trust"
	"github.com/tollgate-relay/tollgate/internal/records/preferences"
)

// Acts is the body of GET /acts.
type Acts struct {
	Acts []preferences.Trace `json:"acts"`
	// Doubt says why the latest may be missing.
	Doubt string `json:"doubt,omitempty"`
}

// Write prints them for a person. Another member wrote the text, so it is made safe for a terminal.
func (a *Acts) Write(out io.Writer) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, "UTC\tMEMBER\tCOMMAND\tDETAIL")
	for _, act := range a.Acts {
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\n", act.At.UTC().Format(time.DateTime), trust.Printable(act.Member), trust.Printable(act.Command), trust.Printable(act.Detail))
	}
	err := w.Flush()
	if a.Doubt != "" {
		fmt.Fprintln(out, "\nINCOMPLETE:", a.Doubt)
	}
	return err
}

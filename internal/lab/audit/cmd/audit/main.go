// Command audit is `tollgate check --no-excuses`, with its flags in Go's form. See docs/dev/checker.md.
package main

import (
	"flag"
	"fmt"
	"os"
	"time"

	"github.com/tollgate-relay/tollgate/internal/lab/check"
)

func main() {
	faults := flag.String("faults", "", "a `file` of faults that no program recorded, one a line: KIND START END RELAYS [OTHERS]")
	slack := flag.Duration("slack", time.Second, "how far the times in that file may be out")
	examples := flag.Uint("examples", 3, "how many violations of each rule, and outages of each service, to print")
	flag.Parse()

	audit, err := check.Files{Histories: flag.Args(), Faults: *faults, Slack: *slack}.Audit(os.Stderr)
	if err != nil {
		fmt.Fprintln(os.Stderr, "audit:", err)
		os.Exit(check.BadInput)
	}
	fmt.Print(audit.Text(int(min(*examples, 1<<16))))
	os.Exit(audit.ExitStatus())
}

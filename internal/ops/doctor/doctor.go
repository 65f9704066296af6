// Package doctor checks a relay's set-up, whether or not the relay is running,
// and names the fix for each thing that is wrong.
package doctor

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/tollgate-relay/tollgate/internal/chain/beacon"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
)

// Examine prints a finding for each check as it is made. It returns an error if
// the relay could not do its job; what would only slow it down is a warning.
func Examine(ctx context.Context, configPath string, out io.Writer) error {
	e := &exam{out: out}
	var err error
	if e.setup, err = config.LoadSetup(configPath); err != nil {
		e.fail("files", err.Error(), "")
		return e.verdict()
	}
	e.pass("files", fmt.Sprintf("the config, roster and keys agree: %s is one of %d relays in %s", e.setup.Self.Name, len(e.setup.Roster.Relays), e.setup.Roster.Name))
	e.findRunningRelay(ctx)
	e.checkPolicy()
	e.checkListeners(ctx)
	e.checkCertificate()
	e.checkDisk()
	e.checkArchive(ctx)
	e.checkSocketBuffer()
	network := e.checkBeaconNodes(ctx)
	e.checkFolder(network)
	e.checkBuilder(ctx, network)
	e.checkPQKey(ctx, network)
	e.checkURL()
	e.checkSimulator(ctx, network)
	e.checkPeers(ctx, network)
	return e.verdict()
}

type exam struct {
	out   io.Writer
	setup *config.Setup
	// beacon is the first node that answered, or nil.
	beacon *beacon.Client
	// running is the relay's own account, or nil if it is not running.
	running            *status.Status
	failures, warnings int
}

func (e *exam) findRunningRelay(ctx context.Context) {
	var s status.Status
	if status.Fetch(ctx, e.setup.Relay.AdminListen, "/status", &s) != nil || s.Name != e.setup.Self.Name {
		return
	}
	if e.running = &s; len(s.Problems) == 0 {
		e.pass("relay", "it is running and ready")
	}
	for _, p := range s.Problems {
		if len(p.Stops) > 0 || p.Check == status.SettingsUnagreed || p.Check == status.URLNotListed {
			e.fail("relay", "it is running, but "+p.Detail, p.Fix)
		} else {
			e.warn("relay", "it is running, but "+p.Detail, p.Fix)
		}
	}
}

func (e *exam) pass(topic, finding string) { e.print("ok", topic, finding, "") }

func (e *exam) warn(topic, finding, fix string) {
	e.warnings++
	e.print("WARN", topic, finding, fix)
}

func (e *exam) fail(topic, finding, fix string) {
	e.failures++
	e.print("FAIL", topic, finding, fix)
}

func (e *exam) print(grade, topic, finding, fix string) {
	if fix != "" {
		finding += "\nFix: " + fix
	}
	prefix := fmt.Sprintf("%-5s %-10s ", grade, topic)
	fmt.Fprintln(e.out, prefix+strings.ReplaceAll(finding, "\n", "\n"+strings.Repeat(" ", len(prefix))))
}

func (e *exam) verdict() error {
	if e.failures > 0 {
		return fmt.Errorf("checks failed: %d, warnings: %d", e.failures, e.warnings)
	}
	fmt.Fprintf(e.out, "\nThis relay is fit to run. Warnings: %d.\n", e.warnings)
	return nil
}

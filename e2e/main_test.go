// Package e2e tests the tollgate binary from outside, on real processes and
// sockets. The tests judge answers and never speed. Skip them with -short.
package e2e

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/tollgate-relay/tollgate/internal/relay"
)

// Use this in place of -race. This process carries every test's links, chains and clients, which the detector would slow.
var raceRelays = flag.Bool("race-relays", false, "build the relays and gateways with the race detector")

// The executables under test. Only checked gets the race detector, which is too slow for blob proofs, and for a network under load.
var binary, checked string

// underLoad begins a test that runs no checked program, so -race-relays could only repeat it.
func underLoad(t *testing.T) {
	if *raceRelays {
		t.Skip("it is the same test without -race-relays")
	}
}

func TestMain(m *testing.M) {
	_, _ = fmt.Fprint(io.Discard, any(relay.Run)) // links the relay in, so that a change to it voids cached results
	_ = flag.Set("test.parallel", "1000")         // tests take turns by the cores that they need, unless Parse replaces this
	flag.Parse()
	if testing.Short() {
		return
	}
	if err := buildAndRun(m); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func buildAndRun(m *testing.M) error {
	dir, err := os.MkdirTemp("", "tollgate-e2e-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)

	binary = filepath.Join(dir, "tollgate")
	checked = binary
	if err := build(binary); err != nil {
		return err
	}
	if *raceRelays {
		checked = binary + "-race"
		// A relay that exits by itself fails its test.
		if err := errors.Join(build(checked, "-race"), os.Setenv("GORACE", "halt_on_error=1")); err != nil {
			return err
		}
	}
	// The kernel would write the compiler's output back half a minute later, and hold up the relays' own syncs.
	syscall.Sync()
	m.Run()
	return nil
}

func build(output string, flags ...string) error {
	args := slices.Concat([]string{"build", "-buildvcs=false", "-o", output}, flags, []string{"../cmd/tollgate"})
	if said, err := exec.Command("go", args...).CombinedOutput(); err != nil {
		return fmt.Errorf("building tollgate: %w\n%s", err, said)
	}
	return nil
}

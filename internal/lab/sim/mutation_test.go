//go:build mutation

package sim

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// needsTurmoil has the rules that matter only when several things go wrong with the feeds at once.
var needsTurmoil = map[string]bool{"a reorg takes the wrong attributes with the right": true}

// needsRace has the rules that matter only when dates are asked for while bids rise fast.
var needsRace = map[string]bool{"a date outranks a deadline only if freshness allows": true}

// needsChange has the rules that matter only while the roster changes.
var needsChange = map[string]bool{"a roster refuses the slots that it may have handed over": true}

const (
	simulateCommand, simulatorTests = "./cmd/simulate", "."
	agingTests, admissionTests      = "../aging", "../../core/admission"

	// Most mutants fail one of the first few seeds, and more workers would only run seeds beyond it.
	seedsInTurn, seedsInAll = 30, 50000
	diceInAll               = 40
)

// TestMutantsAreCaught removes one rule at a time, and runs its story or seeds until the promise
// that rests on it breaks. Run it with: go test -tags mutation -run Mutants -v -timeout 1h
func TestMutantsAreCaught(t *testing.T) {
	ctx := untilTimeout(t)
	files, numbers := weave(t)
	shared := newPrograms(ctx, t, files)
	// Otherwise a fault of the shared build would pass for a catch. These three go by no real clock.
	for _, pkg := range []string{simulateCommand, agingTests, admissionTests} {
		t.Run("with no mutant, "+filepath.Base(pkg)+" passes", func(t *testing.T) {
			t.Parallel()
			h := hunt{t: t, ctx: ctx, programs: shared}
			if pkg == simulateCommand {
				require.Regexp(t, `\n30 seeds from 0 in .*, 0 failed`, string(h.run(pkg, "--seeds", "0:30")))
			} else {
				require.Regexp(t, `(?m)^PASS$`, string(h.run(pkg)))
			}
		})
	}
	for _, m := range mutants {
		t.Run(m.rule, func(t *testing.T) {
			t.Parallel()
			h := hunt{mutant: m, t: t, ctx: ctx, programs: shared, shared: shared, number: numbers[m]}
			if h.number == 0 {
				h.programs = newPrograms(ctx, t, map[string]string{m.path(t): m.source(t)})
			}
			found := h.find()
			require.NotNil(t, found, "nothing broke %s", m.breaks)
			t.Logf("in %.1f s of CPU: %s", h.cpu.Seconds(), found)
		})
	}
}

// programs builds each on its first use, with some files replaced.
type programs map[string]func() (path string, err error)

func newPrograms(ctx context.Context, t *testing.T, files map[string]string) programs {
	t.Helper()
	dir, replace := t.TempDir(), map[string]string{}
	for path, source := range files {
		replace[path] = filepath.Join(dir, fmt.Sprint(len(replace), ".go"))
		require.NoError(t, os.WriteFile(replace[path], []byte(source), 0o600))
	}
	overlay := filepath.Join(dir, "overlay.json")
	index, err := json.Marshal(map[string]any{"Replace": replace})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(overlay, index, 0o600))

	all := programs{}
	for i, pkg := range slices.Concat([]string{simulateCommand, simulatorTests}, recordTests, pacingTests) {
		path, command := filepath.Join(dir, fmt.Sprint("program", i)), []string{"test", "-c", "-vet=off"}
		if pkg == simulateCommand {
			command = []string{"build"}
		}
		all[pkg] = sync.OnceValues(func() (string, error) {
			args := append(command, "-overlay", overlay, "-ldflags=-s", "-o", path, pkg)
			if output, err := exec.CommandContext(ctx, "go", args...).CombinedOutput(); err != nil {
				return "", fmt.Errorf("%w: %s", err, output)
			}
			return path, nil
		})
	}
	return all
}

// The simulator does not catch recordMutants and pacingMutants. A test of these packages must.
var recordTests, pacingTests = []string{"../../records/ledger", agingTests}, []string{admissionTests}

// hunt is the search for one mutant's violation.
type hunt struct {
	mutant
	t        *testing.T
	ctx      context.Context
	programs programs
	shared   programs
	number   int // in the shared build, or 0
	cpu      time.Duration
}

// find returns the line that gives the mutant away, or nil.
func (h *hunt) find() []byte {
	violation := regexp.MustCompile(`(seed \d+:|VIOLATION of) ` + string(h.breaks) + `( at|:) .*`)
	switch story, told := stories[h.rule]; {
	case slices.Contains(recordMutants, h.mutant):
		return h.inTests(recordTests)
	case slices.Contains(pacingMutants, h.mutant):
		return h.inTests(pacingTests)
	case told:
		return h.inRetellings(violation, "^"+story+"$")
	case slices.Contains([]Property{Covered, OneLoss, Takings, Strays, BidLimit, Gossiped}, h.breaks):
		return h.inStory(violation, "^TestTheStakeLosesOneBid", "-stake-seeds", "10000")
	case slices.Contains([]Property{OnePolicy, FilesMatch, PolicyAdopted}, h.breaks):
		return h.inStory(violation, "^TestStakeIsBidByOnePolicy", "-stake-seeds", "10000")
	case h.breaks == KeepsTerms:
		return h.inStory(violation, "^TestTermsAreKept", "-terms-seeds", "30000")
	case slices.Contains(leasesMutants, h.mutant):
		return h.inStory(violation, "^TestNoLeafSigns", "-test.failfast", "-lease-seeds", "10000")
	case slices.Contains(tablesMutants, h.mutant):
		return h.inStory(violation, "^TestTablesKeep", "-table-seeds", "30000")
	default:
		return h.inSeeds(violation)
	}
}

// inRetellings tries other dice, since a change in timing can take a story's luck away. They count only if it has no such violation with the rule.
func (h *hunt) inRetellings(violation *regexp.Regexp, name string) []byte {
	control := hunt{t: h.t, ctx: h.ctx, programs: h.shared}
	for dice := range diceInAll {
		flag := fmt.Sprint("-dice=", dice)
		if found := h.inStory(violation, name, flag); found != nil && (dice == 0 || control.inStory(violation, name, flag) == nil) {
			return fmt.Append(found, " with ", flag)
		}
	}
	return nil
}

// inStory plays a test's cases in turn, and ends it once one has failed with the violation.
func (h *hunt) inStory(violation *regexp.Regexp, name string, flags ...string) (found []byte) {
	ctx, stop := context.WithCancel(h.ctx)
	defer stop()
	command := h.command(ctx, simulatorTests, append(flags, "-test.run", name, "-test.parallel=1", "-test.v=test2json")...)
	output, err := command.StdoutPipe()
	require.NoError(h.t, err)
	require.NoError(h.t, command.Start())
	defer func() { stop(); h.ended(command, command.Wait()) }()
	for lines := bufio.NewReader(output); ; {
		line, err := lines.ReadBytes('\n')
		switch {
		case err != nil:
			return nil
		case found == nil:
			found = violation.Find(line)
		case bytes.Contains(line, []byte("--- FAIL")):
			return found
		}
	}
}

func (h *hunt) inTests(packages []string) []byte {
	for _, tests := range packages {
		if found := regexp.MustCompile(`--- FAIL: \w+`).Find(h.run(tests, "-test.failfast")); found != nil {
			return found
		}
	}
	return nil
}

func (h *hunt) inSeeds(violation *regexp.Regexp) []byte {
	first, every := seedsFor(h.breaks)
	if needsRace[h.rule] {
		first, every = seedsFor(Agreed)
	}
	if needsChange[h.rule] {
		first, every = seedsFor(OneRoster)
	}
	if slices.Contains(lanesMutants, h.mutant) {
		first = replacingFrom
	}
	if needsTurmoil[h.rule] {
		first = turmoilFrom
	}
	sweep := func(from, to, workers int) []byte {
		return violation.Find(h.run(simulateCommand, "--seeds", fmt.Sprint(from, ":", to), "--every", fmt.Sprint(every),
			"--workers", fmt.Sprint(workers), "--until", string(h.breaks)))
	}
	rest := first + seedsInTurn*every
	if found := sweep(first, rest, 1); found != nil {
		return found
	}
	return sweep(rest, first+seedsInAll, runtime.GOMAXPROCS(0))
}

// run returns the output of a program that lacks the rule.
func (h *hunt) run(pkg string, args ...string) []byte {
	h.t.Helper()
	command := h.command(h.ctx, pkg, args...)
	output, err := command.Output()
	h.ended(command, err)
	return output
}

func (h *hunt) command(ctx context.Context, pkg string, args ...string) *exec.Cmd {
	h.t.Helper()
	path, err := h.programs[pkg]()
	require.NoError(h.t, err)
	command := exec.CommandContext(ctx, path, args...)
	command.Dir, command.Env = pkg, append(os.Environ(), fmt.Sprint(mutantVariable, "=", h.number))
	return command
}

func (h *hunt) ended(command *exec.Cmd, err error) {
	h.t.Helper()
	require.NoError(h.t, h.ctx.Err(), "give the test a longer -timeout")
	require.NotNil(h.t, command.ProcessState, "%v", err)
	h.cpu += command.ProcessState.UserTime() + command.ProcessState.SystemTime()
}

// seedsFor leaves out the seeds that never check a property.
func seedsFor(property Property) (first, every int) {
	switch property {
	case NoChurn:
		return seatsEvery - 2, seatsEvery
	case OneRoster:
		return changeEvery - 1, changeEvery
	case Agreed:
		return 4, raceEvery
	case Fair:
		return 2, floodEvery
	default:
		return 0, 1
	}
}

// untilTimeout ends just before the test's timeout does, which would leave a sweep running.
func untilTimeout(t *testing.T) context.Context {
	t.Helper()
	deadline, set := t.Deadline()
	if !set {
		return t.Context()
	}
	ctx, cancel := context.WithDeadline(t.Context(), deadline.Add(-2*time.Second))
	t.Cleanup(cancel)
	return ctx
}

// Package scenario describes a test run: the relays and the links between
// them, the chain, the traffic and the faults.
package scenario

import (
	"embed"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/lab/chain"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
	"github.com/tollgate-relay/tollgate/internal/lab/load/traffic"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
	"github.com/tollgate-relay/tollgate/internal/ops/config/tomlfile"
)

// Scenario is a scenario file, with its base and any overrides applied.
type Scenario struct {
	// Name is the built-in name or the path that was loaded.
	Name string `toml:"-"`
	// Base names the built-in scenario that supplies the keys left out.
	Base  string `toml:"base"`
	Slots int    `toml:"slots"`
	// Targets names the workload whose targets a run is judged by. Empty means none.
	Targets history.Workload `toml:"targets"`
	// Terms has proposers keep changing their terms, and an operator the list of addresses.
	Terms bool `toml:"terms"`

	Network      Network          `toml:"network"`
	Relay        RelaySettings    `toml:"relay"`
	Chain        chain.Script     `toml:"chain"`
	Traffic      traffic.Settings `toml:"traffic"`
	Faults       []Fault          `toml:"faults"`
	RandomFaults RandomFaults     `toml:"random_faults"`
}

// RelaySettings apply to every relay.
type RelaySettings struct {
	// Cores is each relay's GOMAXPROCS.
	Cores    int `toml:"cores"`
	BulkMbit int `toml:"bulk_mbit"`
	// SharedCores, if set, is how many of the machine's cores all relays have between them.
	SharedCores int `toml:"shared_cores"`
	// The next four are as in a relay's config, and CloseAt and ReplaceAfter are as in the roster.
	Retention      tomlfile.Duration  `toml:"retention"`
	TraceRetention tomlfile.Duration  `toml:"trace_retention"`
	Archive        string             `toml:"archive"`
	ArchiveKeyFile string             `toml:"archive_key_file"`
	CloseAt        *tomlfile.Duration `toml:"close_at,omitempty"`
	ReplaceAfter   *tomlfile.Duration `toml:"replace_after,omitempty"`
	// SimulatorDelay, if set, is the time that a mock simulator takes for each block.
	SimulatorDelay tomlfile.Duration `toml:"simulator_delay"`
	// SimulatorLag is how much longer the mock takes in every region but the first.
	SimulatorLag tomlfile.Duration `toml:"simulator_lag"`
	// SimulatorCapacity is how many blocks each region's mock runs at once without slowing.
	SimulatorCapacity int `toml:"simulator_capacity"`
	// SimulatorLists is how many lists of requests a mock knows.
	SimulatorLists int `toml:"simulator_lists"`
}

// ClosingTime returns CloseAt, or nil if bids have no closing time.
func (r *RelaySettings) ClosingTime() *time.Duration {
	if r.CloseAt == nil {
		return nil
	}
	return &r.CloseAt.Duration
}

// HasBlobs reports whether the scenario's bids may carry blobs.
func (s *Scenario) HasBlobs() bool {
	return s.Traffic.Replays() || s.Traffic.Mixed.Enabled || s.Traffic.Payloads == traffic.Shared && s.Traffic.Blobs+s.Traffic.LateWinnerBlobs > 0
}

//go:embed builtin/*.toml
var builtin embed.FS

// root is the scenario that every other one builds on in the end.
const root = "kestrel"

// Names lists the built-in scenarios.
func Names() (names []string) {
	files, _ := builtin.ReadDir("builtin") // embedded, so it cannot fail
	for _, file := range files {
		names = append(names, strings.TrimSuffix(file.Name(), ".toml"))
	}
	return names
}

// Load reads a built-in scenario or a file, then applies overrides such as
// "network.loss=0.03".
func Load(nameOrPath string, overrides ...string) (*Scenario, error) {
	s := &Scenario{Name: nameOrPath, Traffic: traffic.Kestrel()}
	text, err := read(nameOrPath)
	if err != nil {
		return nil, err
	}
	files, err := s.decode(nameOrPath, text)
	if err != nil {
		return nil, err
	}
	files[len(files)-1].Resolve("traffic.trace", &s.Traffic.Trace)
	builtIn := len(files)
	if !slices.Contains(Names(), nameOrPath) {
		builtIn--
	}
	for _, override := range overrides {
		file, err := s.override(override)
		if err != nil {
			return nil, err
		}
		files = append(files, file)
	}
	s.Chain = s.Chain.WithDefaults()
	if fork, _ := eth.ParseFork(s.Chain.Fork); fork >= eth.Gloas && !files[builtIn:].Set("chain.slot_length") {
		s.Chain.SlotLength.Duration = lengthInGloas(s.Chain.SlotLength.Duration)
	}
	if err := s.validate(files); err != nil {
		return nil, err
	}
	return s, nil
}

// lengthInGloas lengthens a built-in scenario's slots, which are as short as lets the bidding
// settle before attestations are due. From Gloas on they are due at a quarter of the slot, not a third.
func lengthInGloas(slot time.Duration) time.Duration {
	return min((slot*4/3 + time.Second - 1).Truncate(time.Second), max(slot, chain.DefaultScript().SlotLength.Duration))
}

func readBuiltin(name string) ([]byte, error) { return builtin.ReadFile("builtin/" + name + ".toml") }

func read(nameOrPath string) ([]byte, error) {
	if text, err := readBuiltin(nameOrPath); err == nil {
		return text, nil
	}
	text, err := os.ReadFile(nameOrPath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%q is neither a file nor one of the built-in scenarios: %s", nameOrPath, strings.Join(Names(), ", "))
	}
	if err == nil && len(text) == 0 {
		return nil, fmt.Errorf(`%s is empty: start it with a line like base = "default"`, nameOrPath)
	}
	return text, err
}

// decode applies a document after its bases.
func (s *Scenario) decode(name string, text []byte) (files tomlfile.Layers, err error) {
	if name != root {
		alone := Scenario{Base: "default"}
		file, err := tomlfile.Parse(name, text, &alone)
		if err != nil {
			return nil, err
		}
		base, err := readBuiltin(alone.Base)
		if err != nil {
			file.Problem("base", "%q is not one of the built-in scenarios: %s", alone.Base, strings.Join(Names(), ", "))
			return nil, file.Err()
		}
		if files, err = s.decode(alone.Base, base); err != nil {
			return nil, err
		}
	}
	file, err := tomlfile.Parse(name, text, s)
	return append(files, file), err
}

// override applies "key=value". A value that is not TOML is taken as text, so
// that a shell user can leave the quotes off.
func (s *Scenario) override(assignment string) (*tomlfile.File, error) {
	key, value, ok := strings.Cut(assignment, "=")
	if !ok {
		return nil, fmt.Errorf("--set %s: write key=value, like network.loss=0.03", assignment)
	}
	if toml.Unmarshal([]byte("value="+value), new(map[string]any)) != nil {
		value = fmt.Sprintf("%q", value)
	}
	return tomlfile.Parse("--set "+assignment, []byte(key+"="+value), s)
}

func (s *Scenario) validate(files tomlfile.Layers) error {
	files.Require(s.Slots > 0, "slots", "must be at least 1")
	files.Require(s.Relay.Cores > 0, "relay.cores", "must be at least 1")
	files.Require(s.Relay.SharedCores >= 0, "relay.shared_cores", "must not be negative")
	files.Require(s.Relay.SharedCores == 0 || runtime.GOOS == "linux", "relay.shared_cores", "needs Linux")
	files.Require(s.Relay.BulkMbit > 0, "relay.bulk_mbit", "must be at least 1")
	files.Require(slices.Contains([]int{5, 7, 9}, s.Relay.SimulatorLists), "relay.simulator_lists", "must be 5, 7 or 9")
	files.Require(s.Relay.SimulatorCapacity > 0, "relay.simulator_capacity", "must be at least 1")
	files.Require(s.Relay.SimulatorLag.Duration >= 0, "relay.simulator_lag", "must not be negative")
	files.Require(s.Relay.SimulatorDelay.Duration >= 0, "relay.simulator_delay", "must not be negative")
	files.Require(s.Relay.ReplaceAfter == nil || s.Relay.ReplaceAfter.Duration >= config.MinReplaceAfter, "relay.replace_after", "must be at least %v", config.MinReplaceAfter)
	files.Require(!s.Terms || s.Chain.ExecutedGas == 0, "terms", "needs made-up blocks, so chain.executed_gas must be 0")
	targets := append(slices.Clip(history.Workloads), "")
	files.Require(slices.Contains(targets, s.Targets), "targets", "must be one of %q", targets)
	s.Network.validate(files)
	if err := files.Err(); err != nil {
		return err
	}
	place(files, "chain", s.Chain.Validate())
	for i, event := range s.Chain.Events {
		if event.Region != "" {
			s.Network.requireRegion(files, fmt.Sprintf("chain.events.%d.region", i), event.Region)
		}
	}
	place(files, "traffic", s.Traffic.Validate())
	if region := s.Traffic.StrongBuilderIn; region != "" {
		s.Network.requireRegion(files, "traffic.strong_builder_in", region)
	}
	for i, fault := range s.Faults {
		fault.validate(files, fmt.Sprintf("faults.%d.", i), &s.Network)
		files.Require(fault.Kind != Expel || s.Chain.HasStake(), fmt.Sprintf("faults.%d.kind", i), "%q needs chain.stake_eth", Expel)
	}
	s.RandomFaults.validate(files)
	return files.Err()
}

// place finds the line for each of a table's problems. Most start with their key.
func place(files tomlfile.Layers, table string, problems error) {
	if problems == nil {
		return
	}
	for problem := range strings.SplitSeq(problems.Error(), "\n") {
		key, problem := table, strings.TrimPrefix(problem, table+": ")
		if first, rest, _ := strings.Cut(problem, " "); files.Set(table + "." + first) {
			key, problem = table+"."+first, rest
		}
		files.Require(false, key, "%s", problem)
	}
}

// ReadableFor returns how long a bid can be read back, or zero if that is for ever.
func (s *Scenario) ReadableFor() time.Duration {
	if s.Relay.Archive != "" {
		return 0
	}
	return s.Relay.Retention.Duration
}

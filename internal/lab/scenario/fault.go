package scenario

import (
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/level"
	"github.com/tollgate-relay/tollgate/internal/ops/config/tomlfile"
)

const maxTimes = 10_000

// Fault is something that goes wrong with some relays for a while.
type Fault struct {
	Kind Kind `toml:"kind"`
	// The fault strikes At after the start of Slot or, if On is set, at the first
	// such event of that slot's auction. At is negative for a time before the slot.
	Slot auction.Slot       `toml:"slot"`
	At   *tomlfile.Duration `toml:"at,omitempty"`
	On   Trigger            `toml:"on,omitempty"`
	// For is how long it lasts. Zero means the rest of the run.
	For tomlfile.Duration `toml:"for"`
	// Times, if set, is how often it strikes, and Every is the time from one start to the next.
	Times int               `toml:"times,omitempty"`
	Every tomlfile.Duration `toml:"every,omitempty"`

	// Relays holds names of relays, names of regions, and roles.
	Relays []string `toml:"relays"`
	// Others is the far side of a link fault. It defaults to every other relay.
	Others []string `toml:"others,omitempty"`

	// InTurn strikes the relays one at a time, each once repair has made good the last loss.
	InTurn bool `toml:"in_turn"`

	// Level, if set, is the highest that relays offer after a Restart, as if they ran another release.
	// For a ChangeOver it is the one that they leave.
	Level level.Level `toml:"level,omitempty"`

	// By is the offset of a clock, or the delay that a disk or a link adds.
	By tomlfile.Duration `toml:"by"`
	// Loss and Mbit degrade a link.
	Loss float64 `toml:"loss"`
	Mbit int64   `toml:"mbit"`
}

// Strikes returns a fault for each time that this one strikes.
func (f Fault) Strikes() []Fault {
	strikes := []Fault{f}
	for range f.Times - 1 {
		f.At = &tomlfile.Duration{Duration: f.At.Duration + f.Every.Duration}
		strikes = append(strikes, f)
	}
	return strikes
}

// Kind says what a Fault does.
type Kind string

// The kinds of fault.
const (
	// Kill crashes relays, and starts them again when it ends.
	Kill Kind = "kill"
	// Restart stops and starts relays gracefully, one after another.
	Restart Kind = "restart"
	// ChangeOver takes relays from an earlier release to this one. It needs that release's program, so it is not among Kinds.
	ChangeOver Kind = "change_over"
	// Expel removes relays from the roster, moves to a spare builder and exits the first. It cannot be undone, so it is not among Kinds.
	Expel Kind = "expel"
	// Freeze suspends relays.
	Freeze Kind = "freeze"
	// Starve stops relays in short turns: for a Loss of the time, or three quarters, and for up to By, or 36 ms.
	Starve Kind = "starve"
	// Wipe is a Kill after which the disk is empty.
	Wipe Kind = "wipe"
	// Corrupt is a Kill after which every stored payload file is damaged.
	Corrupt Kind = "corrupt"
	// Rollback copies the disk, and when it ends crashes the relay and starts it on that copy.
	Rollback    Kind = "rollback"
	SlowDisk    Kind = "slow_disk"
	FailingDisk Kind = "failing_disk"
	ClockOffset Kind = "clock_offset"
	// FeedStall silences the beacon node of the relays' regions.
	FeedStall Kind = "feed_stall"
	Cut       Kind = "cut"
	// CutOneWay drops what Relays send to Others.
	CutOneWay Kind = "cut_one_way"
	Degrade   Kind = "degrade"
)

// Kinds lists every kind of fault.
func Kinds() []Kind {
	return []Kind{Kill, Restart, Freeze, Wipe, Corrupt, Rollback, SlowDisk, FailingDisk, ClockOffset, FeedStall, Cut, CutOneWay, Degrade, Starve}
}

// DestroysData reports whether a relay loses saved bids to the fault.
func (k Kind) DestroysData() bool { return k == Wipe || k == Corrupt || k == Rollback }

// SplitsRegions reports whether a link inside a region may be cut or degraded during the scenario.
func (s *Scenario) SplitsRegions() bool {
	partOfARegion := func(target string) bool {
		return target != EntryRegion && target != EntryNeighbour && !slices.Contains(s.Network.Regions, target)
	}
	return s.RandomFaults.FromSlot > 0 || slices.ContainsFunc(s.Faults, func(f Fault) bool {
		onLinks := f.Kind == Cut || f.Kind == CutOneWay || f.Kind == Degrade
		return onLinks && slices.ContainsFunc(slices.Concat(f.Relays, f.Others), partOfARegion)
	})
}

// Trigger is an event that a Fault waits for.
type Trigger string

// The triggers.
const (
	// OnHeader comes when the proposer has the header that it will sign.
	OnHeader Trigger = "header"
	// OnAck comes when a builder's bid is acknowledged.
	OnAck Trigger = "ack"
)

// Roles stand for relays in a Fault. All but the first need a Trigger.
const (
	All = "all"
	// Serving is the relay that served the header.
	Serving = "serving"
	// Entry is the relay that took the bid.
	Entry       = "entry"
	EntryRegion = "entry_region"
	// EntryNeighbour is the region nearest to the entry relay, which is the first
	// other one to hold its bids.
	EntryNeighbour = "entry_neighbour"
)

func (f *Fault) validate(files tomlfile.Layers, prefix string, network *Network) {
	switch f.Kind {
	case ChangeOver:
		files.Require(level.Unnamed <= f.Level && f.Level < level.Oldest, prefix+"level", "must be the earlier release's, from %d to %d", level.Unnamed, level.Oldest-1)
	case Expel:
		files.Require(f.For.Duration == 0 && f.On == "" && f.Level == 0, prefix+"kind", "%q takes no for, on or level", Expel)
	default:
		requireKind(files, prefix+"kind", f.Kind)
		files.Require(f.Level == 0 || f.Kind == Restart && f.Level >= level.Oldest, prefix+"level", "needs kind = %q, and is at least %d", Restart, level.Oldest)
	}
	files.Require(f.Slot > 0, prefix+"slot", "missing: name a slot, from 1")
	files.Require(f.On == "" || f.On == OnHeader || f.On == OnAck, prefix+"on", "must be %q or %q", OnHeader, OnAck)
	files.Require(f.For.Duration >= 0, prefix+"for", "must not be negative")
	files.Require(f.For.Duration > 0 || f.Kind != Rollback, prefix+"for", "missing: say how much the disk should forget")
	files.Require(!f.InTurn || f.On == "" && f.For.Duration > 0, prefix+"in_turn", "needs a for, and no on")
	files.Require(f.Times >= 0 && f.Times <= maxTimes, prefix+"times", "must be from 1 to %d", maxTimes)
	files.Require(f.Times > 0 || f.Every.Duration == 0, prefix+"every", "needs times")
	files.Require(f.Times == 0 || f.At != nil && f.On == "" && 0 < f.For.Duration && f.For.Duration < f.Every.Duration, prefix+"times", "needs an at, a for, a longer every, and no on")
	files.Require(len(f.Relays) > 0, prefix+"relays", `missing: list relays, regions or roles, like ["tokyo-1"]`)
	f.validateTargets(files, prefix+"relays", f.Relays, network)
	f.validateTargets(files, prefix+"others", f.Others, network)
	files.Require(f.By.Duration != 0 || f.Kind != ClockOffset && f.Kind != SlowDisk, prefix+"by", `missing: write a time, like "500ms"`)
	files.Require(f.By.Duration >= 0 || f.Kind == ClockOffset, prefix+"by", "must not be negative")
	files.Require(f.Mbit >= 0, prefix+"mbit", "must not be negative")
	requireShare(files, prefix+"loss", f.Loss)
}

func (f *Fault) validateTargets(files tomlfile.Layers, key string, targets []string, network *Network) {
	relays := network.Relays()
	for _, target := range targets {
		switch target {
		case All:
		case Serving:
			files.Require(f.On == OnHeader, key, "%q needs on = %q", target, OnHeader)
		case Entry, EntryRegion, EntryNeighbour:
			files.Require(f.On != "", key, "%q needs on = %q or %q", target, OnHeader, OnAck)
		default:
			files.Require(slices.ContainsFunc(relays, func(r Relay) bool { return r.Name == target || r.RegionName == target }),
				key, "%q is not a region, a role, or a relay such as %q", target, relays[0].Name)
		}
	}
}

func requireKind(files tomlfile.Layers, key string, kind Kind) {
	files.Require(slices.Contains(Kinds(), kind), key, "%q is not one of %q", kind, Kinds())
}

// Package chain is a scripted beacon chain for tests. A Plan says what happens
// in each slot, and a Server tells it to relays over the standard Beacon API.
//
// The chain is a pure function of its script, seed and genesis time. It does
// not depend on which blocks are published, so processes on different machines
// agree on it without talking, and builders can sign their bids early.
// A plan that is given an Engine is the exception.
package chain

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ops/config/tomlfile"
)

// Script describes a chain. Its zero value is a Fulu chain with 12 s slots and
// no surprises.
type Script struct {
	// SlotLength is a whole number of seconds, as block timestamps are.
	SlotLength tomlfile.Duration `toml:"slot_length"`
	// Fork is "electra", "fulu", "gloas", "heze" or "izar".
	Fork string `toml:"fork"`
	// Mainnet gives the chain mainnet's genesis, versions and fork epochs, and starts it at the present slot.
	// Only tests that play the clients themselves can use it, so no file can set it.
	Mainnet bool `toml:"-"`
	// FuluEpoch, if set, starts the chain on Electra and changes fork then.
	FuluEpoch uint64 `toml:"fulu_epoch"`
	// GloasEpoch, if set, changes fork from Fulu to Gloas then.
	GloasEpoch uint64 `toml:"gloas_epoch"`
	// HezeEpoch, if set, changes fork from Gloas to Heze then.
	HezeEpoch uint64 `toml:"heze_epoch"`
	// IzarEpoch, if set, changes fork from Heze to Izar then.
	IzarEpoch uint64 `toml:"izar_epoch"`
	// NoPQKey leaves it to whoever runs the chain to make and register the builder's post-quantum key.
	NoPQKey bool `toml:"no_pq_key"`
	// IzarSlotLength, if set, has that fork shorten slots. The draft does not: it stands for any fork that will.
	IzarSlotLength tomlfile.Duration `toml:"izar_slot_length"`
	// UnknownForkEpoch, if set, has the nodes announce a fork that relays do not know. The chain itself does not change.
	UnknownForkEpoch uint64 `toml:"unknown_fork_epoch"`
	// StakeETH, if set, is what the on-chain builder has beyond the 1 ETH that it cannot bid. The chain then keeps its
	// balance, the network bids from it, and proposers count nothing else. All nodes must run in one process.
	StakeETH float64 `toml:"stake_eth"`
	// ExecutedGas, if set, has a devnet build, simulate and execute real blocks of about so much gas.
	ExecutedGas uint64 `toml:"executed_gas"`
	// SlotsPerEpoch defaults to 32.
	SlotsPerEpoch uint64 `toml:"slots_per_epoch"`
	// MaxBlobs, if set, replaces mainnet's limit of 21 from Fulu on.
	MaxBlobs int `toml:"max_blobs"`
	// Validators is the number of active validators. It defaults to 64.
	Validators int `toml:"validators"`
	// HeadAfter is how long into its slot a block becomes the head, which opens
	// the next slot's auction. It defaults to a sixth of a slot.
	HeadAfter tomlfile.Duration `toml:"head_after"`
	// ReorgRate is the share of slots that get a reorg at a random time. Half
	// of these fall in the last twelfth of the slot before.
	ReorgRate float64 `toml:"reorg_rate"`
	// ReorgBackRate is the share of those reorgs that are undone again.
	ReorgBackRate float64 `toml:"reorg_back_rate"`
	// MissRate is the share of slots that get no block.
	MissRate float64 `toml:"miss_rate"`
	// FeedLag delays everything that a region's beacon node says.
	FeedLag map[string]tomlfile.Duration `toml:"feed_lag"`
	// Client gives every node one client's habits, or the regions several in turn if they are joined by +. By default the regions have a mix.
	Client string `toml:"client"`
	// StoreTime is how long after announcing a Gloas block a node answers 404 for it.
	StoreTime tomlfile.Duration `toml:"store_time"`
	// ImportTime, if set, has the nodes of one process gossip blocks. Each takes
	// that long to import another's block, and refuses it with 400 meanwhile.
	ImportTime tomlfile.Duration `toml:"import_time"`
	// Events replace the random ones in the slots that they name.
	Events []Event `toml:"events"`
}

// Event is one scripted surprise in the auction for a slot.
type Event struct {
	Kind Kind         `toml:"kind"`
	Slot auction.Slot `toml:"slot"`
	// At counts from the start of the slot, so it is negative for an event
	// that comes while builders are bidding.
	At tomlfile.Duration `toml:"at"`
	// Depth is the number of blocks that a Reorg replaces: 1 (the default) or 2.
	Depth int `toml:"depth"`
	// NewProposer gives the slot another proposer after a Reorg.
	NewProposer bool `toml:"new_proposer"`
	// Unannounced has a LateHead come before the nodes have announced the slot on its parent, so that they never do.
	Unannounced bool `toml:"unannounced"`
	// Region is the one whose feed has a Lag, Stall or MinorityFork.
	Region string `toml:"region"`
	// For is how long a Lag, Stall or MinorityFork lasts. Zero means for ever.
	For tomlfile.Duration `toml:"for"`
	// By is the delay of a Lag.
	By tomlfile.Duration `toml:"by"`
}

// Kind says what an Event does.
type Kind string

// Events on the chain itself.
const (
	// Reorg replaces the slot's parent.
	Reorg Kind = "reorg"
	// ReorgBack undoes the slot's latest reorg.
	ReorgBack Kind = "reorg_back"
	// MissedSlot leaves the slot without a block, so its parent serves again.
	MissedSlot Kind = "missed_slot"
	// LateHead holds the previous slot's block back until At. The proposer
	// builds on that block's parent, and both auctions are live. With a LatePayload there are three.
	LateHead Kind = "late_head"
	// LatePayload holds the previous slot's payload back until At, so the auction opens on its block without it.
	LatePayload Kind = "late_payload"
	// WithheldPayload has the chain go on without the previous slot's payload from At.
	WithheldPayload Kind = "withheld_payload"
)

// Events in one region's feed.
const (
	// Lag delays the feed.
	Lag Kind = "lag"
	// Stall keeps the feed connected but silent. It catches up afterwards.
	Stall Kind = "stall"
	// MinorityFork puts the feed on a fork that no other region follows.
	MinorityFork Kind = "minority_fork"
)

func (k Kind) isRegional() bool { return k == Lag || k == Stall || k == MinorityFork }

// DefaultScript returns the script that a file's settings are laid over.
// HeadAfter stays unset, so that it follows the slot length.
func DefaultScript() Script {
	return Script{SlotLength: tomlfile.Duration{Duration: 12 * time.Second}, Fork: "fulu", SlotsPerEpoch: 32, Validators: 64}
}

// WithDefaults returns the script with its unset fields filled in.
func (s Script) WithDefaults() Script {
	defaults := DefaultScript()
	s.SlotLength = cmp.Or(s.SlotLength, defaults.SlotLength)
	s.Fork = cmp.Or(s.Fork, defaults.Fork)
	s.SlotsPerEpoch = cmp.Or(s.SlotsPerEpoch, defaults.SlotsPerEpoch)
	s.Validators = cmp.Or(s.Validators, defaults.Validators)
	s.HeadAfter.Duration = cmp.Or(s.HeadAfter.Duration, s.SlotLength.Duration/6)
	return s
}

// forkEpochs returns when each of the chain's forks starts.
func (s Script) forkEpochs() map[eth.Fork]uint64 {
	epochs := map[eth.Fork]uint64{eth.Electra: 0, eth.Fulu: s.FuluEpoch, eth.Gloas: s.GloasEpoch, eth.Heze: s.HezeEpoch, eth.Izar: s.IzarEpoch}
	named, _ := eth.ParseFork(s.Fork)
	for fork := eth.Newest; fork > named && epochs[fork] == 0; fork-- {
		delete(epochs, fork)
	}
	return epochs
}

// HasGloas reports whether the chain is ever in Gloas or a later fork.
func (s Script) HasGloas() bool {
	_, scheduled := s.forkEpochs()[eth.Gloas]
	return scheduled
}

// HasIzar reports whether the chain is ever in Izar or a later fork.
func (s Script) HasIzar() bool {
	_, scheduled := s.forkEpochs()[eth.Izar]
	return scheduled
}

// HasStake reports whether the on-chain builder has stake to bid.
func (s Script) HasStake() bool { return s.StakeETH > 0 }

// Validate names everything in the script that cannot happen.
func (s Script) Validate() error {
	s = s.WithDefaults()
	slot, headAfter := s.SlotLength.Duration, s.HeadAfter.Duration
	var problems []error
	require := func(ok bool, format string, args ...any) {
		if !ok {
			problems = append(problems, fmt.Errorf(format, args...))
		}
	}
	require(slot > 0 && slot%time.Second == 0, "slot_length must be a whole number of seconds, not %s", s.SlotLength)
	fork, _ := eth.ParseFork(s.Fork)
	require(fork.Known() && s.Fork == fork.String(), `fork must be "electra", "fulu", "gloas", "heze" or "izar", not %q`, s.Fork)
	require(s.GloasEpoch == 0 || s.Fork == "fulu" && s.GloasEpoch >= s.FuluEpoch, `gloas_epoch needs fork = "fulu", and must not come before fulu_epoch`)
	require(s.FuluEpoch == 0 || fork < eth.Gloas, "fulu_epoch cannot go with fork = %q", s.Fork)
	require(s.HezeEpoch == 0 || (fork == eth.Gloas || s.GloasEpoch > 0) && s.HezeEpoch >= s.GloasEpoch,
		`heze_epoch needs fork = "gloas" or a gloas_epoch, and must not come before that`)
	require(s.IzarEpoch == 0 || (fork == eth.Heze || s.HezeEpoch > 0) && s.IzarEpoch >= s.HezeEpoch,
		`izar_epoch needs fork = "heze" or a heze_epoch, and must not come before that`)
	short := s.IzarSlotLength.Duration
	require(short == 0 || s.IzarEpoch > 0 && short%time.Second == 0 && short < slot && short >= 2*headAfter,
		"izar_slot_length needs izar_epoch, and must be whole seconds, below slot_length and at least twice head_after")
	require(s.StakeETH == 0 || s.StakeETH > 0 && s.StakeETH <= 1e6 && s.HasGloas(), "stake_eth must be from 0 to 1000000, and needs a chain with Gloas")
	for _, client := range s.mix() {
		require(clients[client].version != "", "client must be one of %q, not %q", slices.Sorted(maps.Keys(clients)), client)
	}
	require(s.ExecutedGas == 0 || s.ExecutedGas >= 1e6 && s.ExecutedGas <= 500e6, "executed_gas must be from 1 to 500 million")
	require(s.ExecutedGas == 0 || s.canBeExecuted(), `executed_gas needs fork = "gloas" throughout, stake_eth, reorg_rate = 0.0, and no event but missed_slot, lag or stall`)
	require(s.Validators >= 2, "validators must be at least 2, not %d", s.Validators)
	require(s.MaxBlobs >= 0, "max_blobs must not be negative")
	require(headAfter > 0 && headAfter <= slot/2, "head_after must lie in the first half of a slot, not at %s", s.HeadAfter)
	for _, rate := range []float64{s.ReorgRate, s.ReorgBackRate, s.MissRate} {
		require(rate >= 0 && rate <= 1, "a rate must lie between 0 and 1, not at %v", rate)
	}
	for region, lag := range s.FeedLag {
		require(lag.Duration >= 0, "the feed_lag of %s must not be negative", region)
	}
	for _, e := range s.Events {
		if err := s.validateEvent(e); err != nil {
			problems = append(problems, fmt.Errorf("%s in slot %d: %w", e.Kind, e.Slot, err))
		}
	}
	return errors.Join(problems...)
}

func (s Script) validateEvent(e Event) error {
	switch e.Kind {
	case MissedSlot:
		if e.Slot < 1 {
			return errors.New("the first slot is 1")
		}
		return nil
	case Lag, Stall, MinorityFork:
		if e.Region == "" || e.For.Duration < 0 || e.By.Duration < 0 {
			return errors.New("it needs a region, and neither for nor by may be negative")
		}
		return nil
	case LatePayload, WithheldPayload:
		if !s.HasGloas() || uint64(e.Slot) <= s.GloasEpoch*s.SlotsPerEpoch {
			return errors.New("it needs the slot before to be in Gloas")
		}
		return s.validateHeadChange(e)
	case Reorg, ReorgBack, LateHead:
		return s.validateHeadChange(e)
	default:
		return errors.New("kind must be reorg, reorg_back, missed_slot, late_head, late_payload, withheld_payload, lag, stall or minority_fork")
	}
}

func (s Script) validateHeadChange(e Event) error {
	opens, latest := s.HeadAfter.Duration-s.SlotLength.Duration, s.SlotLength.Duration/2
	switch {
	case e.Depth < 0 || e.Depth > 2:
		return errors.New("depth must be 1 or 2")
	case int(e.Slot) <= max(e.Depth, 1):
		return errors.New("the chain is too short for it: choose a later slot")
	case e.At.Duration <= opens || e.At.Duration >= latest:
		return fmt.Errorf("at must lie between %s, when the auction opens, and %s", opens, latest)
	case e.Unannounced && (e.Kind != LateHead || !s.HasGloas() || uint64(e.Slot) <= s.GloasEpoch*s.SlotsPerEpoch || uint64(e.Slot)%s.SlotsPerEpoch == 0):
		return errors.New("unannounced needs a late_head whose block is in Gloas, and in the slot's epoch")
	case e.Kind == ReorgBack && !s.hasReorgBefore(e):
		return errors.New("it needs an earlier reorg in the same slot")
	}
	return nil
}

func (s Script) hasReorgBefore(back Event) bool {
	for _, e := range s.Events {
		if e.Kind == Reorg && e.Slot == back.Slot && e.At.Duration < back.At.Duration {
			return true
		}
	}
	return false
}

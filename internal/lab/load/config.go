// Package load plays a relay network's clients: builders, the proposer, and
// probes that watch what the relays serve. It records every request and answer
// in a history, and judges nothing.
//
// The load is open loop. A request leaves when it is due, however many earlier
// ones are unanswered, and the history holds both times.
package load

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/eth/ethtest"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
	"github.com/tollgate-relay/tollgate/internal/lab/load/traffic"
)

// Traffic is the [traffic] table of a scenario.
type Traffic = traffic.Settings

// Relay is a relay's name, region and public URL.
type Relay = traffic.Relay

// Config describes one process's part in a run. All processes of a run need the
// same Traffic, Seed, Relays and slots.
type Config struct {
	Traffic Traffic
	Seed    uint64
	Relays  []Relay
	// The run covers Slots slots from FirstSlot, which defaults to 1.
	FirstSlot auction.Slot
	Slots     int

	// Region limits the clients to that region's relays. Empty means all.
	Region string
	// Shard, counted from 0, is this process's share of the region's builders.
	// Shard 0 runs the probes. Zero Shards means one.
	Shard, Shards int
	// NoProposer leaves registering and proposing to another process.
	NoProposer bool
	// StandardOnly keeps to the endpoints that every relay has: no streaming
	// API, top-bid stream or reading back.
	StandardOnly bool
	// Retention is how long the relays keep bids. Older ones are not read back. Zero means for ever.
	Retention time.Duration

	// Delay, if set, is added to the bytes that a builder in one region and a relay in another send each other.
	// It stands for the links where all regions share a machine.
	Delay func(from, to string) time.Duration

	Recorder *history.Recorder
	Hooks    Hooks
	Logger   *slog.Logger
}

// Hooks let a test strike at an exact point. Relays are indexes into
// Config.Relays. The client waits for a hook to return. Any may be nil.
type Hooks struct {
	// OnHeader runs when the proposer has the header that it will sign. Entry
	// is a relay at which that bid was submitted, or -1 if that is not known.
	OnHeader func(slot auction.Slot, serving, entry int)
	// Gossip stands for the proposer's own beacon node, and returns how long a Gloas block takes
	// to reach the relays' nodes. Without it, the proposer sends its blocks to relays only.
	Gossip func(ethtest.BeaconBlock) time.Duration
	// OnAck runs, concurrently, after each acknowledgement.
	OnAck func(slot auction.Slot, entry int)
	// OnSlotDone runs when all of a slot's requests have ended.
	OnSlotDone func(slot auction.Slot)
	// OnLastSlotDone is called before the saved bids are read back.
	OnLastSlotDone func()
}

// checked returns the config with its defaults filled in.
func (c Config) checked() (*Config, error) {
	c.FirstSlot, c.Shards = max(c.FirstSlot, 1), max(c.Shards, 1)
	if c.Logger == nil {
		c.Logger = slog.New(slog.DiscardHandler)
	}
	switch {
	case c.Slots < 1:
		return nil, errors.New("a run needs at least one slot")
	case len(c.Relays) == 0:
		return nil, errors.New("a run needs at least one relay")
	case c.Shard < 0 || c.Shard >= c.Shards:
		return nil, fmt.Errorf("shard %d does not exist: shards count from 0 to %d", c.Shard, c.Shards-1)
	case c.Region != "" && !slices.ContainsFunc(c.Relays, func(r Relay) bool { return r.Region == c.Region }):
		return nil, fmt.Errorf("no relay is in region %q", c.Region)
	}
	return &c, c.Traffic.Validate()
}

func (c *Config) lastSlot() auction.Slot { return c.FirstSlot + auction.Slot(c.Slots) - 1 }

// burst returns when a slot's burst starts and ends, from the start of the slot.
func (c *Config) burst(slot auction.Slot) (start, end time.Duration) {
	return c.Traffic.InSlot(c.Seed, slot).BurstSpan()
}

// expired reports whether the relays may have deleted the bids of a slot that started then.
func (c *Config) expired(slotStart time.Time) bool {
	return c.Retention > 0 && time.Since(slotStart) > c.Retention
}

// shardOf keeps builders off shard 0 if it can, so that probes do not queue behind uploads.
func (c *Config) shardOf(builder int) int {
	if c.Shards == 1 {
		return 0
	}
	return 1 + builder%(c.Shards-1)
}

// near reports whether a relay is in this process's region.
func (c *Config) near(relay int) bool { return c.Region == "" || c.Relays[relay].Region == c.Region }

func (c *Config) accessListBytes(slot auction.Slot) int {
	if slices.Contains(c.Traffic.CalmSlots, uint64(slot)) {
		return traffic.CalmListBytes
	}
	return c.Traffic.AccessListBytes
}

package scenario

import (
	"fmt"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/lab/shaper"
	"github.com/tollgate-relay/tollgate/internal/ops/config/tomlfile"
)

const maxRelaysPerRegion = 1000

// Network is the relays and the links between their regions.
type Network struct {
	Regions         []string `toml:"regions"`
	RelaysPerRegion int      `toml:"relays_per_region"`
	// RelaysIn gives some regions another size.
	RelaysIn map[string]int `toml:"relays_in"`
	// MaxVoters caps a region's voters. It has the largest odd number that fits.
	MaxVoters int `toml:"max_voters"`

	// RoundTripMs holds each pair of regions once, in either order.
	RoundTripMs map[string]map[string]int `toml:"round_trip_ms"`
	// DelayScale multiplies every round trip.
	DelayScale float64 `toml:"delay_scale"`
	// Lopsided is the share of the way back from a later region that is added to the way there instead.
	Lopsided float64 `toml:"lopsided"`
	// Jitter, Loss and Mbit apply each way between two regions.
	Jitter tomlfile.Duration `toml:"jitter"`
	Loss   float64           `toml:"loss"`
	Mbit   int64             `toml:"mbit"`
	// InterfaceMbit limits all that one relay sends, and all that it receives.
	InterfaceMbit int64 `toml:"interface_mbit"`
}

// Relay is one relay of a scenario.
type Relay struct {
	roster.Member
	// Name is the region's name and a number from 1, as in "tokyo-2".
	Name       string
	RegionName string
}

// Relays lists the relays region by region. The one at index i has the id i+1.
func (n *Network) Relays() (relays []Relay) {
	for region, name := range n.Regions {
		size := n.size(name)
		voters := min(size, n.MaxVoters)
		voters -= 1 - voters%2
		for i := range size {
			relays = append(relays, Relay{
				Member:     roster.Member{ID: roster.RelayID(len(relays) + 1), Region: roster.Region(region), Voter: i < voters},
				Name:       fmt.Sprintf("%s-%d", name, i+1),
				RegionName: name,
			})
		}
	}
	return relays
}

func (n *Network) size(region string) int {
	if size, ok := n.RelaysIn[region]; ok {
		return size
	}
	return n.RelaysPerRegion
}

// RoundTrip returns the time from one region to another and back, without jitter.
func (n *Network) RoundTrip(a, b roster.Region) time.Duration {
	ms, _ := n.roundTripMs(n.Regions[a], n.Regions[b])
	return time.Duration(float64(ms) * n.DelayScale * float64(time.Millisecond))
}

func (n *Network) roundTripMs(a, b string) (ms int, ok bool) {
	if ms, ok = n.RoundTripMs[a][b]; ok {
		return ms, true
	}
	ms, ok = n.RoundTripMs[b][a]
	return ms, ok
}

// Link returns the conditions from one region to another.
func (n *Network) Link(from, to roster.Region) shaper.Link {
	if from == to {
		return shaper.Link{}
	}
	half := n.RoundTrip(from, to) / 2
	moved := time.Duration(float64(half) * n.Lopsided)
	if from > to {
		moved = -moved
	}
	return shaper.Link{Delay: half + moved, Jitter: n.Jitter.Duration, Loss: n.Loss, BitsPerSecond: n.Mbit * 1e6}
}

// Delay returns the time from one region to another, by name.
func (n *Network) Delay(from, to string) time.Duration {
	return n.Link(roster.Region(slices.Index(n.Regions, from)), roster.Region(slices.Index(n.Regions, to))).Delay
}

// Neighbour returns the region nearest to a region.
func (n *Network) Neighbour(of roster.Region) roster.Region {
	nearest := (of + 1) % roster.Region(len(n.Regions))
	for region := range roster.Region(len(n.Regions)) {
		if region != of && n.RoundTrip(of, region) < n.RoundTrip(of, nearest) {
			nearest = region
		}
	}
	return nearest
}

func (n *Network) validate(files tomlfile.Layers) {
	files.Require(len(n.Regions) >= 3 && len(n.Regions) <= roster.MaxRegions,
		"network.regions", "lists %d, but a network needs 3 to %d", len(n.Regions), roster.MaxRegions)
	for i, region := range n.Regions {
		files.Require(slices.Index(n.Regions, region) == i, "network.regions", "lists %q twice", region)
		for _, other := range n.Regions[:i] {
			ms, ok := n.roundTripMs(other, region)
			files.Require(ok && ms >= 0 || other == region, "network.regions",
				"needs a round trip: under [network.round_trip_ms], write %s.%s = 80", other, region)
		}
	}
	requireSize(files, "network.relays_per_region", n.RelaysPerRegion)
	for region, size := range n.RelaysIn {
		n.requireRegion(files, "network.relays_in."+region, region)
		requireSize(files, "network.relays_in."+region, size)
	}
	files.Require(n.MaxVoters >= 1 && n.MaxVoters <= roster.MaxVotersPerRegion,
		"network.max_voters", "must be from 1 to %d", roster.MaxVotersPerRegion)
	files.Require(n.DelayScale >= 0, "network.delay_scale", "must not be negative")
	files.Require(n.Jitter.Duration >= 0, "network.jitter", "must not be negative")
	files.Require(n.Mbit >= 0, "network.mbit", "must not be negative")
	files.Require(n.InterfaceMbit >= 0, "network.interface_mbit", "must not be negative")
	requireShare(files, "network.loss", n.Loss)
	requireShare(files, "network.lopsided", n.Lopsided)
}

func (n *Network) requireRegion(files tomlfile.Layers, key, region string) {
	files.Require(slices.Contains(n.Regions, region), key, "%q is not one of the regions %q", region, n.Regions)
}

func requireSize(files tomlfile.Layers, key string, size int) {
	files.Require(size >= 1 && size <= maxRelaysPerRegion, key, "must be from 1 to %d", maxRelaysPerRegion)
}

func requireShare(files tomlfile.Layers, key string, share float64) {
	files.Require(share >= 0 && share <= 1, key, "must be from 0 to 1: write 0.03 for 3%%")
}

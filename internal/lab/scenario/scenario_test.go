package scenario_test

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/stake"
	"github.com/tollgate-relay/tollgate/internal/lab/load/traffic"
	"github.com/tollgate-relay/tollgate/internal/lab/scenario"
)

func load(t *testing.T, name string, overrides ...string) *scenario.Scenario {
	t.Helper()
	s, err := scenario.Load(name, overrides...)
	require.NoError(t, err)
	return s
}

func file(t *testing.T, text string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "mine.toml")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func members(t *testing.T, s *scenario.Scenario) *roster.Roster {
	t.Helper()
	var all []roster.Member
	for _, relay := range s.Network.Relays() {
		all = append(all, relay.Member)
	}
	r, err := roster.New(all)
	require.NoError(t, err)
	return r
}

func TestEveryBuiltInMakesAValidRoster(t *testing.T) {
	require.NotEmpty(t, scenario.Names())
	for _, name := range scenario.Names() {
		t.Run(name, func(t *testing.T) { members(t, load(t, name)) })
	}
}

func TestKestrel(t *testing.T) {
	s := load(t, "kestrel")
	assert.Len(t, s.Network.Relays(), 40)
	assert.Len(t, members(t, s).AllVoters(), 35)
	const usEast, usWest, tokyo = 0, 1, 4
	assert.Equal(t, 75*time.Millisecond, s.Network.Link(tokyo, usEast).Delay)
	assert.Zero(t, s.Network.Link(tokyo, tokyo))
	assert.EqualValues(t, usWest, s.Network.Neighbour(tokyo))
}

func TestLopsidedLinksKeepTheirRoundTrip(t *testing.T) {
	const usEast, tokyo = 0, 4
	n := load(t, "kestrel", "network.lopsided=0.8").Network
	assert.Equal(t, 135*time.Millisecond, n.Link(usEast, tokyo).Delay)
	assert.Equal(t, 15*time.Millisecond, n.Link(tokyo, usEast).Delay)
}

func TestOverrides(t *testing.T) {
	s := load(t, "kestrel", "network.relays_per_region=200", "network.relays_in.tokyo=4", "network.loss=0",
		"traffic.values=rising", "chain.slot_length=6s", "network.round_trip_ms.us-east.tokyo=300")
	assert.Len(t, s.Network.Relays(), 804)
	assert.Len(t, members(t, s).Voters(4), 3)
	assert.Zero(t, s.Network.Loss)
	assert.EqualValues(t, "rising", s.Traffic.Values)
	assert.Equal(t, "6s", s.Chain.SlotLength.String())
	assert.Equal(t, 300*time.Millisecond, s.Network.RoundTrip(4, 0))
	assert.Equal(t, 65*time.Millisecond, s.Network.RoundTrip(0, 1))
}

func TestAFileReplacesItsBasesLists(t *testing.T) {
	s := load(t, file(t, "base = 'faults-short'\n[[faults]]\nkind = 'freeze'\nslot = 3\nrelays = ['tokyo']"))
	assert.Equal(t, []scenario.Fault{{Kind: scenario.Freeze, Slot: 3, Relays: []string{"tokyo"}}}, s.Faults)
	assert.Equal(t, 3, s.Network.RelaysPerRegion)
}

func TestMistakesNameTheirPlace(t *testing.T) {
	const fault = "[[faults]]\nkind = 'kill'\nslot = 2\n"
	for text, want := range map[string]string{
		"":                                       "mine.toml is empty",
		"base = 'hawk'":                          `mine.toml:1: base: "hawk" is not one of the built-in`,
		"[network]\nlos = 0.1":                   `mine.toml:2: unknown key "network.los": the keys here are`,
		"[network]\nloss = 3":                    "mine.toml:2: network.loss: must be from 0 to 1",
		"[network]\nregions = ['a', 'b', 'c']":   "mine.toml:2: network.regions: needs a round trip",
		"\n[traffic]\n\nvalues = 'wild'":         `mine.toml:4: traffic.values: is "wild"`,
		"[chain]\nslot_length = '1500ms'":        "mine.toml:2: chain.slot_length: must be a whole number of seconds",
		fault + "relays = ['tokyo-2']":           `mine.toml:4: faults.relays: "tokyo-2" is not a region`,
		fault + "relays = ['serving']":           `mine.toml:4: faults.relays: "serving" needs on = "header"`,
		fault + "relays = ['tokyo']\n[[faults]]": `mine.toml:5: faults.kind: "" is not one of`,
	} {
		_, err := scenario.Load(file(t, text))
		assert.ErrorContains(t, err, want)
	}
	_, err := scenario.Load("default", "network.loss=3", "slots=2")
	require.ErrorContains(t, err, "--set network.loss=3")
	_, err = scenario.Load("kestrell")
	require.ErrorContains(t, err, "kestrel, ")
}

func TestRandomFaultsCoverEveryKindAndLoseOneDiskAtATime(t *testing.T) {
	s, rng := load(t, "faults"), rand.New(rand.NewPCG(1, 1))
	seen := map[scenario.Kind]bool{}
	for range 1000 {
		fault, _ := s.RandomFaults.Draw(rng, &s.Network)
		seen[fault.Kind] = true
		require.Len(t, fault.Relays, 1)
		require.Positive(t, fault.For.Duration)
		if fault.Kind.DestroysData() {
			require.NotContains(t, s.Network.Regions, fault.Relays[0])
		}
	}
	assert.Len(t, seen, len(scenario.Kinds()))
}

func TestGloasLengthensOnlyTheShortSlotsOfBuiltInScenarios(t *testing.T) {
	for want, s := range map[time.Duration]*scenario.Scenario{
		6 * time.Second:  load(t, "default", "chain.fork=gloas"),
		4 * time.Second:  load(t, "default", "chain.fork=gloas", "chain.slot_length=4s"),
		12 * time.Second: load(t, "kestrel", "chain.fork=gloas"),
	} {
		require.Equal(t, want, s.Chain.SlotLength.Duration)
	}
}

func TestOnlyALinkFaultOnPartOfARegionSplitsIt(t *testing.T) {
	for name, splits := range map[string]bool{"default": false, "faults-short": false, "partial-cut": false, "one-lan-link": true, "faults": true} {
		assert.Equal(t, splits, load(t, name).SplitsRegions(), name)
	}
}

// A stake that would run out within the notice turns a newcomer's live page amber.
func TestTheFirstLooksStakeOutlastsTheNoticeAtItsHighestPrices(t *testing.T) {
	s := load(t, "first-look")
	spendable := s.Chain.StakeETH * 0.9 // the devnet lets one bid have a tenth
	for seed := range uint64(100) {
		source, err := traffic.NewSource(s.Traffic, []traffic.Relay{{Name: "a", Region: "us-east"}}, seed, 1)
		require.NoError(t, err)
		for _, bid := range source.Bids(1) {
			wei, _ := bid.Value.Big().Float64()
			require.Less(t, wei/1e18*float64(stake.Notice), spendable)
		}
	}
}

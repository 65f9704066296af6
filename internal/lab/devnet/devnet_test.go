package devnet

import (
	"io"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/lab/load/traffic"
	"github.com/tollgate-relay/tollgate/internal/lab/scenario"
)

// unstarted returns a devnet of 15 relays that has ports and files, but no processes.
func unstarted(t *testing.T) *Devnet {
	t.Helper()
	s, err := scenario.Load("faults-short")
	require.NoError(t, err)
	d, err := New(t.Context(), Options{Scenario: s, Binary: "false", Dir: t.TempDir(), Out: io.Discard})
	require.NoError(t, err)
	t.Cleanup(func() { _ = d.Close() })
	return d
}

func TestDevnetsNeverSharePorts(t *testing.T) {
	seen := map[string]bool{}
	for range 20 {
		for _, r := range unstarted(t).relays {
			require.False(t, seen[r.URL], r.URL)
			seen[r.URL] = true
		}
	}
}

func TestARelayThatExitsFailsTheDevnet(t *testing.T) {
	d := unstarted(t)
	require.ErrorContains(t, d.Start(), "ended by itself (exit status 1)")
	require.ErrorContains(t, d.Close(), "ended by itself")
}

func TestPickResolvesNamesRegionsAndRoles(t *testing.T) {
	d := unstarted(t)
	c := cast{serving: d.relays[0], entry: d.relays[14]}
	names := func(targets ...string) []string { return d.pick(targets, c).names() }

	assert.Len(t, names(scenario.All), 15)
	assert.Equal(t, []string{"us-east-1", "tokyo-3"}, names(scenario.Serving, scenario.Entry, "tokyo-3"))
	assert.Equal(t, names("tokyo"), names(scenario.EntryRegion))
	assert.Equal(t, []string{"us-west-1", "us-west-2", "us-west-3"}, names(scenario.EntryNeighbour))
}

func TestAnAmbushHoldsItsOwnEventOnly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s saboteur
		a := &ambush{on: scenario.OnHeader, slot: 3, sprung: make(chan cast, 1), applied: make(chan struct{})}
		served, inForce := cast{serving: &Relay{}}, false
		go func() {
			got, ok := s.lieInWait(t.Context(), a, time.Now().Add(time.Second))
			assert.True(t, ok)
			assert.Same(t, served.serving, got.serving)
			inForce = true
			close(a.applied)
		}()
		synctest.Wait()

		s.spring(scenario.OnAck, 3, cast{})
		s.spring(scenario.OnHeader, 2, cast{})
		require.False(t, inForce)
		s.spring(scenario.OnHeader, 3, served)
		require.True(t, inForce)
	})
}

func TestSamplesBracketEachBurstAndEachSlotsWork(t *testing.T) {
	genesis := time.Unix(1000, 0)
	s := Sampler{
		Network: &eth.Network{GenesisTime: genesis, SlotDuration: 4 * time.Second},
		Traffic: &traffic.Settings{Burst: 500, BurstEnd: 400},
	}
	at := genesis.Add(-time.Minute)
	for _, wantMs := range []int64{900, 3900, 4400, 4900, 7900, 8400} {
		at = s.next(at)
		assert.Equal(t, wantMs, at.Sub(genesis).Milliseconds())
	}
}

func TestAReleaseThatKnowsNoFormatsRunsOnlyWhereItChangesOver(t *testing.T) {
	// It stands in for `roster validate` of v0.6.1.
	const script = `#!/bin/sh
if grep -q '^format' "$3"; then echo 'tollgate: roster.toml:1: unknown key "format"' >&2; exit 1; fi
`
	earlier := filepath.Join(t.TempDir(), "earlier")
	require.NoError(t, os.WriteFile(earlier, []byte(script), 0o700))
	layOut := func(name string) error {
		s, err := scenario.Load(name)
		require.NoError(t, err)
		d, err := New(t.Context(), Options{Scenario: s, Binary: earlier, Dir: t.TempDir(), Out: io.Discard})
		if err != nil {
			return err
		}
		return d.Close()
	}
	require.ErrorContains(t, layOut("default"), "--scenario change-over")
	require.NoError(t, layOut("change-over"))
}

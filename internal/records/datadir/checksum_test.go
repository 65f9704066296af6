package datadir

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"

	"github.com/tollgate-relay/tollgate/internal/core/membership"
	"github.com/tollgate-relay/tollgate/internal/core/recovery"
)

// eachFlip puts each one-bit change of a file in its place, and then calls check.
func eachFlip(t *testing.T, path string, check func(flipped []byte)) {
	t.Helper()
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer func() { require.NoError(t, file.Close()) }()
	for bit := range 8 * len(text) {
		flipped := slices.Clone(text)
		flipped[bit/8] ^= 1 << (bit % 8)
		_, err = file.WriteAt(flipped, 0)
		require.NoError(t, err)
		check(flipped)
	}
}

func TestNoFlippedBitOfTheRostersIsBelieved(t *testing.T) {
	records := append(witnessOf("first", 7), membership.Record{Document: []byte("second"), From: 9})
	for name, earlierRelease := range map[string]bool{"with checksums": false, "of an earlier release": true} {
		t.Run(name, func(t *testing.T) {
			text, sealed, err := versionOf(records)
			if earlierRelease {
				text, err = json.Marshal(records)
				sealed.Digest = digest(text)
			}
			require.NoError(t, err)
			folder, last := t.TempDir(), &seal{Run: "last", Versions: []version{sealed}}
			require.NoError(t, os.WriteFile(filepath.Join(folder, rostersFile), text, 0o600))
			found, _, err := readRosters(folder, last)
			require.NoError(t, err)
			require.Len(t, found.Records, 2)

			eachFlip(t, filepath.Join(folder, rostersFile), func(flipped []byte) {
				found, _, err := readRosters(folder, last)
				require.NoError(t, err, "%s", flipped)
				require.Equal(t, Contents{Doubt: "rosters.json is damaged"}, found, "%s", flipped)
			})
		})
	}
}

func TestNoFlippedBitOfTheSealIsBelieved(t *testing.T) {
	m := newMachine(t)
	d, _ := m.start()
	require.NoError(t, d.Save(witnessOf("first", 1003)))
	written, err := readSeal(m.data())
	require.NoError(t, err)
	eachFlip(t, filepath.Join(m.data(), sealFile), func(flipped []byte) {
		if read, err := readSeal(m.data()); err == nil {
			require.Equal(t, written, read, "%s", flipped)
		}
	})
}

func TestAStartForgetsWhatADamagedFileSays(t *testing.T) {
	for damage, want := range map[string][]membership.Record{
		`sed 's/"Done":{"To":"0/"Done":{"To":"1/' data/rosters.json > new; mv new data/rosters.json`: nil,
		`sed 's/"Slot":1003/"Slot":3003/' data/voter.json > new; mv new data/voter.json`:             {{Document: []byte("first"), Recovery: recovery.Record{}}},
	} {
		m := newMachine(t)
		d, _ := m.start()
		require.NoError(t, d.Save(witnessOf("first", 1003)))
		m.shell(damage)
		m.reboot()
		for range 2 { // the first run is killed as it starts
			_, found := m.start()
			require.Equal(t, want, found.Records, damage)
		}
	}
}

// After a rollback the machine's memory still counts the saves of this release's last run.
func TestAFolderThatAnEarlierReleaseHasRunOnSinceIsNotAnOlderOne(t *testing.T) {
	for _, c := range []struct{ ranSince, earlier bool }{{true, true}, {false, true}, {true, false}} {
		m, ranSince := newMachine(t), c.ranSince
		memory := m.memory
		runElsewhere := func() {
			m.reboot() // it has a memory of its own
			d, _ := m.start()
			require.NoError(t, errors.Join(d.Save(witnessOf("first", 1)), d.Close()))
			name := filepath.Join(m.data(), sealFile)
			text, err := os.ReadFile(name)
			require.NoError(t, err)
			if unsummed, _, _ := strings.Cut(string(text), sumKey); c.earlier {
				require.NoError(t, os.WriteFile(name, []byte(unsummed+"}"), 0o600))
			}
			m.memory = memory
		}
		if !ranSince {
			runElsewhere()
		}
		m.shell("mv data aside; mkdir data")
		d, _ := m.start()
		d.Checkpoint(checkpointOf(1))
		for slot := range auction.Slot(10) {
			require.NoError(t, d.Save(witnessOf("first", slot)))
		}
		require.NoError(t, d.Close())
		if m.shell("rm -r data; mv aside data"); ranSince {
			runElsewhere()
		}
		_, found := m.start()
		require.Equal(t, ranSince && c.earlier, found.Doubt == "", found.Doubt)
	}
}

package datadir

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/membership"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/recovery"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// machine has a folder named data, and shared memory. A run that is not closed has crashed.
type machine struct {
	t            testing.TB
	root, memory string
}

func newMachine(t testing.TB) *machine {
	t.Helper()
	m := &machine{t: t, root: t.TempDir(), memory: t.TempDir()}
	require.NoError(t, os.Mkdir(m.data(), 0o700))
	return m
}

func (m *machine) data() string { return filepath.Join(m.root, "data") }

// marker opens the store of bids, which is only that file.
func (m *machine) marker() string {
	path := filepath.Join(m.data(), "bids")
	if _, err := os.Stat(path); err != nil {
		require.NoError(m.t, os.WriteFile(path, nil, 0o600))
	}
	return path
}

func (m *machine) reboot() { m.memory = m.t.TempDir() }

func (m *machine) start() (*Dir, Contents) {
	d, found, err := Open(m.data(), m.marker(), m.memory, []byte("relay"))
	require.NoError(m.t, err)
	return d, found
}

// shell leaves time for the kernel's coarse clock to move first.
func (m *machine) shell(script string) {
	time.Sleep(20 * time.Millisecond)
	command := exec.CommandContext(m.t.Context(), "sh", "-ec", script)
	command.Dir = m.root
	output, err := command.CombinedOutput()
	require.NoError(m.t, err, "%s", output)
}

func witnessOf(document string, slot auction.Slot) []membership.Record {
	return []membership.Record{{Document: []byte(document), Recovery: recovery.Record{Witness: true, Slot: slot}}}
}

func checkpointOf(floor auction.Slot) *message.Checkpoint {
	return &message.Checkpoint{Rosters: []roster.Fingerprint{1}, States: []*message.State{{VouchesFrom: floor}}}
}

func TestWhatEachKindOfStopLeaves(t *testing.T) {
	for name, c := range map[string]struct{ clean, reboot, resumes bool }{
		"a crash":                   {resumes: true},
		"a power loss":              {reboot: true},
		"a clean stop":              {clean: true, resumes: true},
		"a clean stop and a reboot": {clean: true, reboot: true}, // the disk may be a snapshot of that moment,
	} {
		t.Run(name, func(t *testing.T) {
			m := newMachine(t)
			d, _ := m.start()
			d.Checkpoint(checkpointOf(1))
			require.NoError(t, d.Save(witnessOf("first", 7)))
			d.Checkpoint(checkpointOf(2))
			if c.clean {
				require.NoError(t, d.Close())
			}
			if c.reboot {
				m.reboot()
			}
			for range 3 { // each of these runs is killed as it starts
				_, found := m.start()
				assert.Equal(t, witnessOf("first", 7), found.Records)
				require.Equal(t, c.resumes, found.Checkpoint != nil)
				if c.resumes {
					assert.EqualValues(t, 2, found.Checkpoint.States[0].VouchesFrom)
				}
			}
		})
	}
}

func TestACheckpointOutlivesAKillOnEitherSideOfTheNextSeal(t *testing.T) {
	for _, sealed := range []bool{false, true} {
		m := newMachine(t)
		d, _ := m.start()
		d.Checkpoint(checkpointOf(1))
		starting := d.memory.image
		starting.Next = "next"
		d.memory.inherit(starting)
		if d.run, d.memory = starting.Next, new(memory); sealed {
			require.NoError(t, d.seal(d.version))
		}
		_, found := m.start()
		assert.NotNil(t, found.Checkpoint, "sealed: %v", sealed)
	}
}

func TestARunWithOtherMemoryOutdatesTheCheckpoint(t *testing.T) {
	m := newMachine(t)
	d, _ := m.start()
	d.Checkpoint(checkpointOf(1))
	m.start()
	first := m.memory
	m.reboot()
	d, _ = m.start()
	d.Checkpoint(checkpointOf(2))
	m.memory = first
	_, found := m.start()
	assert.Nil(t, found.Checkpoint)
}

func TestASealOfTheThirdReleaseIsTrusted(t *testing.T) {
	m := newMachine(t)
	d, _ := m.start()
	require.NoError(t, d.Save(witnessOf("first", 7)))
	m.shell(`sed 's/"BidsMadeAt":.*/"Checkpoint":"AA=="}/' data/voter.json > old; mv old data/voter.json; grep Checkpoint data/voter.json`)
	m.reboot()
	_, found := m.start()
	assert.Equal(t, Contents{Records: witnessOf("first", 7)}, found)
}

func TestAFolderThatWasPutBackIsNoWitness(t *testing.T) {
	for name, c := range map[string]struct {
		backUp, restore string
		// needsMemory is set if the files themselves cannot show it.
		needsMemory bool
	}{
		"by cp":               {backUp: "cp -R data backup", restore: "rm -r data; cp -R backup data"},
		"with its times":      {backUp: "cp -a data backup", restore: "rm -r data; mv backup data"},
		"by tar":              {backUp: "tar cf backup data", restore: "rm -r data; tar xf backup"},
		"over the live files": {backUp: "cp -a data backup", restore: "cp -a backup/. data"},
		"from hard links":     {backUp: "mkdir backup; ln data/* backup", restore: "rm -r data; mv backup data"},
		"only its rosters":    {backUp: "cp -a data backup", restore: "cp -a backup/rosters.json data"},
		"only its seal":       {backUp: "cp -a data backup", restore: "cp -a backup/voter.json data"},
		"only its bids":       {backUp: "cp -a data backup", restore: "rm data/bids; cp -a backup/bids data"},
		"without its bids":    {backUp: "true", restore: "rm data/bids"},
		"without its seal":    {backUp: "true", restore: "rm data/voter.*"},
		"with a torn seal":    {backUp: "true", restore: "echo { > data/voter.json"},
		"by moving it back":   {backUp: "mv data backup; cp -a backup data", restore: "rm -r data; mv backup data", needsMemory: true},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMachine(t)
			d, _ := m.start()
			d.Checkpoint(checkpointOf(1))
			require.NoError(t, d.Save(witnessOf("first", 7)))
			m.shell(c.backUp)
			require.NoError(t, d.Save(witnessOf("second", 8)))
			require.NoError(t, d.Close())
			m.shell(c.restore)
			if !c.needsMemory {
				m.reboot()
			}
			for start := range 2 {
				_, found := m.start()
				require.Len(t, found.Records, 1)
				assert.False(t, found.Records[0].Recovery.Witness, "start %d", start)
				assert.Equal(t, strings.HasSuffix(name, "its bids"), found.Records[0].Recovery.LostBids)
				assert.Nil(t, found.Checkpoint)
				assert.Equal(t, start == 0, found.Doubt != "")
			}
		})
	}
}

// startWatched returns what was synced before the folder was sealed.
func (m *machine) startWatched() (synced []string) {
	var mu sync.Mutex
	lastRun, _ := ReadRun(m.data())
	files := vfs.WithLogging(vfs.Default, func(format string, args ...any) {
		mu.Lock()
		defer mu.Unlock()
		path, isSync := strings.CutPrefix(fmt.Sprintf(format, args...), "sync: "+m.root)
		if run, _ := ReadRun(m.data()); isSync && run == lastRun {
			synced = append(synced, path)
		}
	})
	_, _, err := open(files, m.data(), m.marker(), m.memory, []byte("relay"))
	require.NoError(m.t, err)
	return synced
}

func TestACopyIsSyncedBeforeItIsSealed(t *testing.T) {
	for name, restore := range map[string]string{
		"a backup":                    "cp -a data backup; rm -r data; mv backup data",
		"an earlier release's folder": "rm data/voter.*",
		"bids alone":                  "rm data/voter.* data/rosters.json; touch data/rosters.json",
	} {
		t.Run(name, func(t *testing.T) {
			m := newMachine(t)
			d, _ := m.start()
			require.NoError(t, d.Save(witnessOf("first", 7)))
			m.shell("mkdir volume; touch volume/table; ln -s ../volume data/ledger; " + restore)
			assert.Subset(t, m.startWatched(), []string{"", "/data", "/data/rosters.json", "/data/bids", "/data/ledger", "/data/ledger/table"})
		})
	}
}

func TestARestartOnItsOwnFolderDoesNotWaitToSyncItsHistory(t *testing.T) {
	m := newMachine(t)
	d, _ := m.start()
	require.NoError(t, d.Save(witnessOf("first", 7)))
	assert.Empty(t, m.startWatched())
}

func TestDamagedRostersCountAsNone(t *testing.T) {
	for _, damage := range []string{"true >", "head -c 4096 /dev/zero >", "printf '[{' >"} {
		m := newMachine(t)
		d, _ := m.start()
		require.NoError(t, d.Save(witnessOf("first", 7)))
		d.Checkpoint(checkpointOf(1))
		m.shell(damage + " data/rosters.json")
		d, found := m.start()
		assert.Equal(t, Contents{Doubt: "rosters.json is damaged"}, found, damage)

		require.NoError(t, d.Save(witnessOf("first", 8)))
		_, found = m.start()
		assert.Equal(t, Contents{Records: witnessOf("first", 8)}, found, damage)
	}
}

func TestRostersOfAnotherFormatAreRefused(t *testing.T) {
	m := newMachine(t)
	m.shell(`echo '{"Format":9}' > data/rosters.json`)
	_, _, err := Open(m.data(), m.marker(), m.memory, []byte("relay"))
	assert.ErrorContains(t, err, "delete this file")
}

func TestTakingABackupChangesNothing(t *testing.T) {
	m := newMachine(t)
	d, _ := m.start()
	require.NoError(t, d.Save(witnessOf("first", 7)))
	m.shell("cp -a data backup; tar cf backup.tar data")
	_, found := m.start()
	assert.Equal(t, witnessOf("first", 7), found.Records)
}

func TestACrashWhileTheRostersAreReplacedLeavesAWitness(t *testing.T) {
	for _, replaced := range []bool{false, true} {
		m := newMachine(t)
		d, _ := m.start()
		want := witnessOf("first", 7)
		require.NoError(t, d.Save(want))
		rosters, next, err := versionOf(witnessOf("second", 8))
		require.NoError(t, err)
		require.NoError(t, d.seal(d.version, next))
		if replaced {
			require.NoError(t, d.replace(rostersFile, rosters))
			want = witnessOf("second", 8)
		}
		_, found := m.start()
		assert.Equal(t, want, found.Records)
	}
}

func TestATornCheckpointIsNotResumedFrom(t *testing.T) {
	m := newMachine(t)
	d, _ := m.start()
	require.NoError(t, d.Save(witnessOf("first", 7)))
	d.Checkpoint(checkpointOf(1))
	_, err := d.memory.file.WriteAt([]byte{0xff}, int64(len(d.memory.buffer)-1))
	require.NoError(t, err)
	_, found := m.start()
	assert.Nil(t, found.Checkpoint)
	assert.Equal(t, witnessOf("first", 7), found.Records)
}

func TestMemoryThatOthersCouldWriteIsNotUsed(t *testing.T) {
	m := newMachine(t)
	d, _ := m.start()
	d.Checkpoint(checkpointOf(1))
	require.NoError(t, os.Chmod(filepath.Dir(d.memory.path), 0o777))
	_, found := m.start()
	assert.Nil(t, found.Checkpoint)
}

// BenchmarkCheckpoint compares what each vote costs with what it would if the checkpoint were synced, as Raft's state is.
func BenchmarkCheckpoint(b *testing.B) {
	checkpoint := checkpointOf(1)
	for range 3 {
		checkpoint.States[0].Openings = append(checkpoint.States[0].Openings, auction.Opening{Attributes: make([]byte, 3000)})
	}
	for name, volatile := range map[string]string{"shared memory": SharedMemory, "synced": b.TempDir()} {
		b.Run(name, func(b *testing.B) {
			m := newMachine(b)
			m.memory = volatile
			d, _ := m.start()
			for b.Loop() {
				if d.Checkpoint(checkpoint); volatile != SharedMemory {
					require.NoError(b, d.memory.file.Sync())
				}
			}
			require.NoError(b, os.Remove(d.memory.path))
		})
	}
}

func TestOnlyBidsThatAreReplacedUnderARunningVoterAreLost(t *testing.T) {
	for script, lost := range map[string]bool{"chmod -R u+w data": false, "rm data/bids": true} {
		m := newMachine(t)
		d, _ := m.start()
		m.shell(script)
		require.NoError(t, d.Save(witnessOf("first", 7)))
		require.NoError(t, d.Close())
		m.shell("true")
		_, found := m.start()
		assert.Equal(t, recovery.Record{Witness: !lost, Slot: 7, LostBids: lost}, found.Records[0].Recovery, script)
	}
}

package replicated

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/testbuild"
	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/records/replicated/replicatedtest"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed of TestSeededFaults")
	seeds     = flag.Uint64("seeds", 6, "how many seeds TestSeededFaults draws")
)

const faultyKeys = 24

// before has three voters and a follower in region 0, and a voter and a follower in each other.
// In after, those two regions have three voters each, of which relays 8 and 9 are new.
var (
	before = slices.Concat(replicatedtest.Members, []roster.Member{{ID: 6, Region: 1}, {ID: 7, Region: 2}})
	after  = slices.Concat(replicatedtest.Members, []roster.Member{
		{ID: 6, Region: 1, Voter: true}, {ID: 7, Region: 2, Voter: true}, {ID: 8, Region: 1, Voter: true}, {ID: 9, Region: 2, Voter: true},
	})
)

// machine is a relay that can be stopped and started.
type machine struct {
	disk, backup *vfs.MemFS
	doubted      bool
	full, cut    atomic.Bool
	view         View
	table        atomic.Pointer[Table]
	stop         func()
}

// storm is a network under faults, on a fake clock. The seed draws the faults and the requests, but not the order of goroutines.
type storm struct {
	*testing.T
	random   *rand.Rand
	links    *replicatedtest.Network
	machines []*machine

	mu sync.Mutex
	// offered and confirmed have each key's greatest value so far.
	offered, confirmed [faultyKeys]byte
	reads              int
}

// TestSeededFaults fails if a confirmed write is lost, or is later read as an older one.
func TestSeededFaults(t *testing.T) {
	if testbuild.Race() {
		// Go 1.26's race detector crashes if two threads fire a fake clock's overdue timers at once.
		threads := runtime.GOMAXPROCS(1)
		t.Cleanup(func() { runtime.GOMAXPROCS(threads) })
	}
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { newStorm(t, seed).run() })
		})
	}
}

func newStorm(t *testing.T, seed uint64) *storm {
	s := &storm{T: t, random: rand.New(rand.NewPCG(seed, 0)), links: replicatedtest.New(t, after)}
	s.links.Cross = s.cross
	first, err := roster.New(before)
	require.NoError(t, err)
	for id := range after {
		m := &machine{disk: vfs.NewCrashableMem(), view: View{Roster: first}}
		if id >= len(before) {
			m.view = View{Roster: s.links.Roster, Proposed: true, Elect: true}
		}
		s.machines = append(s.machines, m)
	}
	for id := range s.machines {
		s.start(id)
	}
	return s
}

// cross loses what a relay that is cut off sends or is sent, after as long as a caller might wait.
func (s *storm) cross(ctx context.Context, from, to roster.RelayID) error {
	delay := time.Duration(1+(from*7+to*3)%5) * time.Millisecond
	if after[from].Region != after[to].Region {
		delay *= 20
	}
	if !wait.For(ctx, delay) {
		return ctx.Err()
	}
	if s.machines[from].cut.Load() || s.machines[to].cut.Load() {
		wait.For(ctx, patience)
		return errors.New("cut off")
	}
	return nil
}

func (s *storm) start(id int) {
	m := s.machines[id]
	group := &Group{Doubted: m.doubted}
	group.SetView(m.view)
	table := open(s.T, s.links, roster.RelayID(id), func(c *Config) {
		c.Dir, c.Group, c.Options = "/table", group, &pebble.Options{FS: m.disk, MemTableSize: 256 << 10}
		c.Writable = func() bool { return !m.full.Load() }
	})
	var running sync.WaitGroup
	running.Go(func() { table.Run(table.life) })
	m.table.Store(table)
	m.doubted, m.stop = false, func() {
		s.links.SetDown(true, id)
		require.NoError(s, table.Close())
		running.Wait()
		m.disk, m.stop = m.disk.CrashClone(vfs.CrashCloneCfg{}), nil
	}
	s.links.SetDown(false, id)
}

func (s *storm) run() {
	var requests sync.WaitGroup
	changeAt := 20 + s.random.IntN(40)
	for step := range 80 {
		switch step {
		case changeAt - 10:
			s.announceChange()
		case changeAt:
			s.change()
		default:
			s.fault()
		}
		for range 6 {
			table, key := s.machines[s.random.IntN(len(s.machines))].table.Load(), s.random.Uint32N(faultyKeys)
			if s.random.IntN(3) == 0 {
				requests.Go(func() { s.write(table, key) })
			} else {
				requests.Go(func() { s.read(table, key) })
			}
			time.Sleep(time.Duration(s.random.IntN(150)) * time.Millisecond)
		}
	}
	requests.Wait()
	s.heal()
	time.Sleep(20 * time.Second)
	require.True(s, s.repaired())
	for id, m := range s.machines {
		for key, want := range s.confirmed {
			held, err := m.table.Load().stored(record(uint32(key), 0)[:4])
			require.NoError(s, err)
			require.GreaterOrEqual(s, valueOf(held), want, "key %d at relay %d", key, id)
		}
	}
	require.Positive(s, s.reads, "no read had a write to find")
	for _, m := range s.machines {
		m.stop()
	}
	time.Sleep(2 * callTimeout)
}

func valueOf(record []byte) byte {
	if record == nil {
		return 0
	}
	return record[4]
}

func (s *storm) write(table *Table, key uint32) {
	s.mu.Lock()
	s.offered[key]++
	written := record(key, s.offered[key])
	s.mu.Unlock()
	if _, err := table.Put(s.Context(), list(written)); err != nil {
		return
	}
	s.mu.Lock()
	s.confirmed[key] = max(s.confirmed[key], valueOf(written))
	s.mu.Unlock()
}

// read confirms one key and those after it, as for a list of proposers.
func (s *storm) read(table *Table, from uint32) {
	var keys [][]byte
	for key := from; key < faultyKeys; key++ {
		keys = append(keys, record(key, 0)[:4])
	}
	s.mu.Lock()
	want := s.confirmed
	s.mu.Unlock()
	if table.Confirm(s.Context(), keys, 0) != nil {
		return
	}
	for _, key := range keys {
		got, _ := table.Get(key)
		assert.GreaterOrEqual(s, valueOf(got), want[key[3]], "key %d at relay %d", key[3], table.config.Self)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(bytes.Trim(want[from:], "\x00")) > 0 {
		s.reads++
	}
}

// repaired is the operator's licence to wipe or restore one relay.
func (s *storm) repaired() bool {
	return !slices.ContainsFunc(s.machines, func(m *machine) bool {
		return !m.view.Proposed && m.table.Load().config.Group.Pending() > 0
	})
}

func (s *storm) fault() {
	id := s.random.IntN(len(s.machines))
	m := s.machines[id]
	switch draw := s.random.IntN(12); {
	case m.stop == nil:
		s.start(id)
	case draw < 2:
		m.cut.Store(!m.cut.Load())
	case draw < 5:
		m.full.Store(!m.full.Load())
	case draw < 6:
		m.stop()
		m.backup = m.disk.CrashClone(vfs.CrashCloneCfg{})
	case draw < 7:
		s.heal()
	case s.repaired():
		m.stop()
		if m.disk = vfs.NewCrashableMem(); m.backup != nil && draw%2 == 0 {
			m.disk, m.doubted = m.backup.CrashClone(vfs.CrashCloneCfg{}), true
		}
		s.start(id)
	}
}

func (s *storm) heal() {
	for id, m := range s.machines {
		m.cut.Store(false)
		if m.full.Store(false); m.stop == nil {
			s.start(id)
		}
	}
}

// announceChange has the new relays learn of the roster in force, and the followers of their coming seats.
func (s *storm) announceChange() {
	for _, m := range s.machines[len(replicatedtest.Members):] {
		m.view = View{Roster: s.machines[0].view.Roster, Elect: true}
		m.table.Load().config.Group.SetView(m.view)
	}
}

// change needs the voters to be up, as a handover does. Relays make the change at slightly different times.
func (s *storm) change() {
	s.heal()
	for _, id := range s.random.Perm(len(s.machines)) {
		m := s.machines[id]
		m.view = View{Roster: s.links.Roster, Serial: 1}
		m.table.Load().config.Group.SetView(m.view)
		time.Sleep(time.Duration(s.random.IntN(20)) * time.Millisecond)
	}
}

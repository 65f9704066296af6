package repairer

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/repair"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/payload/store"
	"github.com/tollgate-relay/tollgate/internal/payload/store/storetest"
)

// restart closes a relay's store, which seals its packs as it is opened again.
func (c *cluster) restart(r *relay, files vfs.FS) {
	r.stop()
	require.NoError(c.t, r.disk.Close())
	c.start(r.id, files)
}

// failingReads has reads of the files whose paths contain part fail, until the flag is cleared.
func failingReads(files vfs.FS, part string) (vfs.FS, *atomic.Bool) {
	failing := new(atomic.Bool)
	failing.Store(true)
	return errorfs.Wrap(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if failing.Load() && op.Kind == errorfs.OpFileReadAt && strings.Contains(op.Path, part) {
			return syscall.EIO
		}
		return nil
	})), failing
}

func sealedCluster(t *testing.T) *cluster {
	c := newCluster(t, 40)
	c.restart(c.relays[0], c.relays[0].files)
	time.Sleep(5 * time.Second)
	return c
}

func TestPacksWhoseReadsFailAreRestored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := sealedCluster(t)
		files, _ := failingReads(c.relays[0].files, "/packs/")
		c.restart(c.relays[0], files)
		c.settle()
		c.requireTwoCopies()
	})
}

func TestALastCopyOutlivesReadsThatFailForAWhile(t *testing.T) {
	for _, part := range []string{"/packs/", ".sst"} {
		synctest.Test(t, func(t *testing.T) {
			c := sealedCluster(t)
			c.relays[1].stop()
			files, failing := failingReads(c.relays[0].files, part)
			failing.Store(false)
			c.relays[0].stop()
			require.NoError(t, c.relays[0].disk.Close())
			c.startWith(0, files, func() { failing.Store(true) })
			c.start(1, vfs.NewMem())
			time.Sleep(30 * time.Second)
			assert.Positive(t, c.relays[1].Pending(), part)
			failing.Store(false)
			c.settle()
			c.requireTwoCopies()
		})
	}
}

func TestAnAuditNoticesAMissingPackBeforeTheScrub(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := sealedCluster(t)
		require.NoError(t, c.relays[0].files.RemoveAll(storetest.Dir+"/packs"))
		c.restart(c.relays[2], c.relays[2].files)
		c.settle()
		c.requireTwoCopies()
	})
}

func TestARunningVoterNoticesThatItsPacksHaveGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := sealedCluster(t)
		require.NoError(t, c.relays[0].files.RemoveAll(storetest.Dir+"/packs"))
		time.Sleep(20 * time.Second)
		require.Positive(t, c.relays[0].disk.Losses().Times)
		c.requireTwoCopies()
	})
}

func TestARestoredFolderIsPendingUntilItHasBeenRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		builder := storetest.NewBuilder(2)
		for range 4 {
			b := builder.Block(50, builder.Pieces(1, scrubBytesPerSecond/2))
			for _, r := range c.relays {
				require.NoError(t, r.disk.Put(b.Bid, b.Payload, noon))
			}
		}
		require.NoError(t, c.relays[0].disk.MarkUnchecked())
		c.restart(c.relays[0], c.relays[0].files)
		time.Sleep(1500 * time.Millisecond)
		assert.Equal(t, 1, c.relays[0].Pending())
		c.settle()
		c.restart(c.relays[0], c.relays[0].files)
		assert.False(t, c.relays[0].disk.Unchecked())
	})
}

func TestWhatOneRelayDeletesIsPendingAtOnceAndRestored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 40)
		require.NoError(t, c.relays[0].disk.DeleteBefore(50))
		assert.Positive(t, c.relays[0].Pending())
		c.settle()
		c.requireTwoCopies()
	})
}

// The other holder's disk is lost just as one relay's retention reaches the bids.
func TestRetentionDeletesNoLastCopyThatOthersWouldKeep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 40)
		c.start(1, vfs.NewMem())
		for start := time.Now(); c.relays[0].disk.KeepsFrom() < 50; time.Sleep(250 * time.Millisecond) {
			require.Less(t, time.Since(start), time.Minute)
			require.NoError(t, c.relays[0].Expire(50))
		}
		c.settle()
		c.requireTwoCopies()
	})
}

func TestRetentionWaitsForAnAuditOnlyWhileTheDiskHasRoom(t *testing.T) {
	for reserve, keepsFrom := range map[uint64]auction.Slot{1: 0, 1 << 62: 50} {
		disk, err := store.Open(t.TempDir(), store.Options{Reserve: reserve})
		require.NoError(t, err)
		cutOff := New(Config{Term: repair.Term{Roster: threeVoters(t)}, Network: &relay{cluster: new(cluster)}, Store: disk, Closed: lastClosed})
		require.NoError(t, cutOff.Expire(50))
		assert.Equal(t, keepsFrom, disk.KeepsFrom())
		require.NoError(t, disk.Close())
	}
}

func TestRelaysWithOneRetentionRestoreNothingThatTheyDelete(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, b := newCluster(t, 0), storetest.NewBuilder(2).Block(1)
		for _, r := range c.relays {
			require.NoError(t, r.disk.DeleteBefore(1))
			if r.id < 2 {
				require.NoError(t, r.disk.Put(b.Bid, b.Payload, noon))
			}
		}
		require.NoError(t, c.relays[0].disk.DeleteBefore(2))
		c.settle()
		_, err := c.relays[2].disk.Record(b.Ref())
		assert.ErrorIs(t, err, store.ErrNotFound)
	})
}

func TestARestartDoesNotPassARefilledDiskOffAsIntact(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		c.start(1, vfs.NewMem())
		c.settle()
		time.Sleep(2 * time.Second)
		c.restart(c.relays[1], c.relays[1].files)
		c.relays[1].apply(func(m *repair.Machine, _ time.Duration) { assert.Equal(t, lastClosed(), m.WholeFrom()) })
	})
}

func TestAStartThatEndsBeforeRepairRunsLeavesTheDiskInDoubt(t *testing.T) {
	disk := storetest.Open(t, store.Options{FS: vfs.NewMem()})
	config := Config{Term: repair.Term{Roster: threeVoters(t)}, Network: &relay{cluster: new(cluster)}, Store: disk, Closed: lastClosed}
	require.NoError(t, New(config).Doubt())
	assert.Equal(t, repair.Refilling, New(config).machine.WholeFrom())
}

// The wiped relay's file has it as a follower, though it has had a seat since slot 50.
func TestARefillUnderAnOutdatedRosterDoesNotCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		seated := c.roster
		var err error
		c.roster, err = roster.New([]roster.Member{{ID: 0, Voter: true}, {ID: 1, Region: 1}, {ID: 2, Region: 2, Voter: true}, {ID: 3, Region: 1, Voter: true}})
		require.NoError(t, err)
		c.relays[0].stop()
		c.handlers.Delete(roster.RelayID(0))
		c.start(1, vfs.NewMem())
		time.Sleep(time.Second)
		require.True(t, c.relays[1].Progress().Whole)
		c.relays[1].Follow(repair.Term{Roster: seated, From: 50, Home: 2})
		time.Sleep(2 * repair.GoneAfter)
		assert.False(t, c.relays[1].Progress().Whole, "only the silent voter has the bid")
	})
}

// If relay 1's disk is a snapshot, the silent relay 0 has the last copy of what they saved since.
func TestADiskThatMayBeASnapshotLetsNoAuditDoWithoutASilentVoter(t *testing.T) {
	for lasts, whole := range map[time.Duration]bool{verdictPatience / 2: true, time.Hour: false} {
		synctest.Test(t, func(t *testing.T) {
			c := newCluster(t, 1)
			time.Sleep(2 * time.Second) // for the end of the first refill to be recorded
			c.relays[0].stop()
			c.handlers.Delete(roster.RelayID(0))
			for _, r := range c.relays[1:] {
				c.restart(r, r.files)
			}
			c.relays[1].mayBePutBack.Store(true)
			defer time.AfterFunc(lasts, func() { c.relays[1].mayBePutBack.Store(false) }).Stop()
			time.Sleep(4 * verdictPatience)
			assert.Equal(t, whole, c.relays[2].Progress().Whole, lasts)
		})
	}
}

func TestWhatAFullDiskDeletesUnauditedCountsAsLost(t *testing.T) {
	for _, atStart := range []bool{false, true} {
		dir, b := t.TempDir(), storetest.NewBuilder(2).Block(1)
		disk, err := store.Open(dir, store.Options{Reserve: 1})
		require.NoError(t, err)
		require.NoError(t, errors.Join(disk.Put(b.Bid, b.Payload, noon), disk.Close()))

		full := store.Options{Reserve: 1 << 62}
		if atStart {
			full.KeepFrom = 50
		}
		disk, err = store.Open(dir, full)
		require.NoError(t, err)
		cutOff := New(Config{Term: repair.Term{Roster: threeVoters(t)}, Network: &relay{cluster: new(cluster)}, Store: disk, Closed: lastClosed})
		require.NoError(t, cutOff.Expire(50))
		assert.Equal(t, repair.Refilling, cutOff.machine.WholeFrom())
		assert.Equal(t, repair.Refilling, disk.WholeFrom())
		require.NoError(t, disk.Close())
	}
}

func TestADiskWhoseIndexHasGoneHasLostBids(t *testing.T) {
	for _, removed := range []string{"", "index", "index/*"} {
		dir := t.TempDir()
		disk, err := store.Open(dir, store.Options{})
		require.NoError(t, err)
		require.NoError(t, disk.Close())
		if removed != "" {
			paths, err := filepath.Glob(filepath.Join(dir, removed))
			require.NotEmpty(t, paths, err)
			for _, path := range paths {
				require.NoError(t, os.RemoveAll(path))
			}
		}
		disk, err = store.Open(dir, store.Options{})
		require.NoError(t, err)
		assert.Equal(t, removed != "", disk.WholeFrom() == repair.Refilling, removed)
		require.NoError(t, disk.Close())
	}
}

func TestAWaiverEndsForARelayThatHasSpokenSince(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, gone := newCluster(t, 1), []roster.RelayID{0}
		c.relays[0].stop()
		c.handlers.Delete(roster.RelayID(0))
		time.Sleep(time.Minute)
		require.Equal(t, gone, c.relays[1].Waive(time.Second, gone))

		given := time.Now()
		c.restart(c.relays[0], c.relays[0].files)
		c.settle()
		c.relays[1].Follow(repair.Term{Roster: c.roster, From: 200, Home: 2})
		assert.Empty(t, c.relays[1].Waive(time.Since(given), gone))
	})
}

func TestAStartScrubsTheOpenAuction(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 0)
		r, open := c.relays[0], storetest.NewBuilder(2).Block(lastClosed()+1)
		for _, holder := range c.relays[:2] {
			require.NoError(t, holder.disk.Put(open.Bid, open.Payload, noon))
		}
		c.restart(r, r.files)
		time.Sleep(5 * time.Second)
		folder := storetest.Dir + "/packs/0/"
		names, err := r.files.List(folder)
		require.NoError(t, err)
		pack, err := r.files.OpenReadWrite(folder+names[0], vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = pack.WriteAt([]byte("damage"), 10)
		require.NoError(t, errors.Join(err, pack.Close()))

		c.restart(c.relays[0], r.files)
		time.Sleep(5 * time.Second)
		c.settle()
		c.blocks = append(c.blocks, open)
		c.requireTwoCopies()
	})
}

func TestARefillSaysWhichSlotsItLeftOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 40)
		for _, r := range c.relays {
			require.NoError(t, r.disk.DeleteBefore(1))
		}
		c.start(0, vfs.NewMem())
		c.settle()
		time.Sleep(2 * time.Second)
		require.NotEmpty(t, c.relays[0].disk.Lacks([]auction.Ref{c.blocks[39].Ref()}), "slot 1 is about to go")
		require.EqualValues(t, 2, c.relays[0].disk.Bookmark(store.Missed))
	})
}

func TestCopiesCountAgainOnceReadsThatFailedEverywhereWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := sealedCluster(t)
		var faults []*atomic.Bool
		for _, r := range c.relays {
			files, failing := failingReads(r.files, ".pack")
			failing.Store(false)
			c.restart(r, files)
			faults = append(faults, failing)
		}
		time.Sleep(10 * time.Second)
		for i, r := range c.relays {
			faults[i].Store(true)
			_, err := r.disk.Inventory(0, 1<<40, 1000)
			require.NoError(t, err)
		}
		time.Sleep(4 * time.Second)
		require.Positive(t, c.relays[0].Pending())
		for _, failing := range faults {
			failing.Store(false)
		}
		time.Sleep(30 * time.Second)
		for _, r := range c.relays {
			require.Zero(t, r.Pending())
		}
		c.requireTwoCopies()
	})
}

package repairer

import (
	"context"
	"io"
	"log/slog"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/pace"
	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/repair"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/payload/archive"
	"github.com/tollgate-relay/tollgate/internal/payload/store"
	"github.com/tollgate-relay/tollgate/internal/payload/store/storetest"
)

type fullShelf struct {
	archive.Shelf
	mended atomic.Bool
}

func (s *fullShelf) Put(ctx context.Context, name string, size int64, content io.Reader, md5 []byte) error {
	if !s.mended.Load() {
		return syscall.ENOSPC
	}
	return s.Shelf.Put(ctx, name, size, content, md5)
}

// retain has a relay archive and delete the slots before 50, until it is stopped.
func (r *relay) retain(t *testing.T, shelf archive.Shelf) {
	filler := archive.NewFiller(archive.Config{Shelf: shelf, Store: r.disk, Closed: lastClosed, Pace: pace.New(1e10, nil), Logger: slog.New(slog.DiscardHandler)})
	r.apply(func(*repair.Machine, time.Duration) {
		r.config.Archive = filler
	})
	ctx, cancel := context.WithCancel(t.Context())
	go filler.Run(ctx)
	go func() {
		for range wait.Every(ctx, 250*time.Millisecond) {
			assert.NoError(t, r.Expire(50))
		}
	}()
	stop := r.stop
	r.stop = func() { cancel(); stop(); synctest.Wait() }
	t.Cleanup(r.stop)
}

// prompt is an archive that has everything.
type prompt struct{}

func (prompt) Secure(before auction.Slot) auction.Slot { return before }
func (prompt) Show(before auction.Slot) auction.Slot   { return before }

func TestWipesLoseNoBidThatWaitsForTheArchive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, shelf := (&cluster{t: t}).fill(0), &fullShelf{Shelf: archive.Folder(t.TempDir())}
		for slot := range auction.Slot(3) {
			b := storetest.NewBuilder(1).Block(10 + slot)
			c.blocks = append(c.blocks, b)
			for _, r := range c.relays[:2] {
				require.NoError(t, r.disk.Put(b.Bid, b.Payload, noon))
			}
		}
		for _, r := range c.relays {
			r.retain(t, shelf)
		}
		for _, id := range c.roster.AllVoters() {
			time.Sleep(5 * time.Second)
			c.start(id, vfs.NewMem())
			c.relays[id].MakeWay(time.Second) // retention comes before the refill
			c.relays[id].retain(t, shelf)
			c.settle()
			c.requireTwoCopies()
		}
		shelf.mended.Store(true)
		time.Sleep(10 * time.Second)
		for _, r := range c.relays {
			_, left, err := r.disk.NextSlot(0)
			require.False(t, left, err)
		}
		for _, b := range c.blocks {
			_, _, err := archive.NewReader(shelf, [32]byte{}).Get(b.Ref())
			require.NoError(t, err)
		}
	})
}

func TestAFollowerDisownsNoSlotThatItMayBeGivenToArchive(t *testing.T) {
	members, err := roster.New([]roster.Member{{ID: 0}, {ID: 1, Voter: true}, {ID: 2, Region: 1, Voter: true}, {ID: 3, Region: 2, Voter: true}})
	require.NoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		follower := New(Config{Term: repair.Term{Roster: members}, Network: &relay{cluster: new(cluster)}, Store: storetest.Open(t, store.Options{}), Closed: lastClosed})
		follower.config.Archive = prompt{}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		follower.Run(ctx)
		require.True(t, follower.Progress().Whole)
		require.NoError(t, follower.Expire(50))
		require.Zero(t, follower.config.Store.VouchesFrom())
	})
}

// disownedBeside returns how far relay 2 disowns, while the others' bid of slot 10 waits for their archive.
func disownedBeside(t *testing.T, own ...storetest.Block) auction.Slot {
	c, b := (&cluster{t: t}).fill(0), storetest.NewBuilder(1).Block(10)
	for _, r := range c.relays[:2] {
		require.NoError(t, r.disk.Put(b.Bid, b.Payload, noon))
		r.retain(t, &fullShelf{Shelf: archive.Folder(t.TempDir())})
	}
	for _, b := range own {
		require.NoError(t, c.relays[2].disk.Put(b.Bid, b.Payload, noon))
	}
	c.relays[2].retain(t, archive.Folder(t.TempDir()))
	time.Sleep(10 * time.Second)
	return c.relays[2].disk.VouchesFrom()
}

func TestAVoterWithNothingToArchiveDisownsNoSlotThatWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { require.Less(t, disownedBeside(t), auction.Slot(10)) })
}

func TestAVoterWhoseUploadsAreAheadDisownsNoSlotThatWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.EqualValues(t, 9, disownedBeside(t, storetest.NewBuilder(2).Block(30)))
	})
}

func TestOneVotersArchiveFillsNoOtherDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 2)
		c.relays[0].retain(t, &fullShelf{Shelf: archive.Folder(t.TempDir())})
		for _, r := range c.relays[1:] {
			r.retain(t, archive.Folder(t.TempDir()))
		}
		time.Sleep(10 * time.Second)
		require.Zero(t, c.relays[0].disk.KeepsFrom())
		require.EqualValues(t, 50, c.relays[1].disk.KeepsFrom())
	})
}

func TestAFullDiskDisownsNoMoreThanFreesIt(t *testing.T) {
	disk, err := store.Open(t.TempDir(), store.Options{Reserve: 1 << 62})
	require.NoError(t, err)
	defer disk.Close()
	full := New(Config{Term: repair.Term{Roster: threeVoters(t)}, Network: &relay{cluster: new(cluster)}, Store: disk, Closed: lastClosed})
	full.config.Archive = prompt{}
	require.NoError(t, full.Expire(50))
	require.Zero(t, disk.VouchesFrom())
}

func TestRetentionDoesWithoutAVoterUntilItReturnsWithALastCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, b, shelf := newCluster(t, 0), storetest.NewBuilder(1).Block(10), &fullShelf{Shelf: archive.Folder(t.TempDir())}
		away := c.relays[2]
		away.stop()
		c.handlers.Delete(away.id)
		require.NoError(t, away.disk.Put(b.Bid, b.Payload, noon))
		require.NoError(t, c.relays[0].Doubt()) // it was the other holder
		for _, r := range c.relays[:2] {
			r.retain(t, shelf)
		}
		time.Sleep(repair.GoneAfter + 20*time.Second)
		require.EqualValues(t, 50, c.relays[1].disk.KeepsFrom())

		c.restart(away, away.files)
		c.relays[2].retain(t, shelf)
		c.settle()
		c.blocks = append(c.blocks, b)
		c.requireTwoCopies()
	})
}

func TestAVoterNotesALapseOnlyOfBidsThatItCouldNotPassOn(t *testing.T) {
	for expiring, lapsed := range map[int]uint64{1: 0, 2: 50} {
		synctest.Test(t, func(t *testing.T) {
			c := newCluster(t, 2)
			for c.relays[0].disk.KeepsFrom() < 50 {
				for _, r := range c.relays[:expiring] {
					require.NoError(t, r.Expire(50))
				}
				time.Sleep(250 * time.Millisecond)
			}
			require.Equal(t, lapsed, c.relays[0].disk.Bookmark(store.Lapsed))
		})
	}
}

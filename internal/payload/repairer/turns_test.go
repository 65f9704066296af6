package repairer

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/repair"
	"github.com/tollgate-relay/tollgate/internal/core/timetable"
	"github.com/tollgate-relay/tollgate/internal/payload/store/storetest"
)

// bidWithoutABreak has every relay see one burst, until the test ends.
func (c *cluster) bidWithoutABreak() {
	for _, r := range c.relays {
		r.Yield(timetable.BurstPause)
		go func() {
			for c.t.Context().Err() == nil {
				r.Yield(timetable.BurstPause)
				time.Sleep(100 * time.Millisecond)
			}
		}()
	}
	c.t.Cleanup(func() { time.Sleep(time.Second) })
}

// shortOfCopies has 20 MB that are on one disk, though none has been lost, and links of 1 MB/s.
func shortOfCopies(t *testing.T) *cluster {
	c := (&cluster{t: t, linkBits: 8_000_000}).fill(0)
	time.Sleep(2 * time.Second) // for the disks to record that they are whole
	c.save(40, 500_000, 0)
	c.restart(c.relays[1], c.relays[1].files)
	return c
}

func TestALastCopyGetsAnotherAtOnceUnderUnbrokenBidding(t *testing.T) {
	for _, mayBePutBack := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c := newCluster(t, 100)
			c.start(1, vfs.NewMem())
			c.relays[1].mayBePutBack.Store(mayBePutBack)
			c.bidWithoutABreak()
			time.Sleep(time.Second)
			c.requireTwoCopies()
		})
	}
}

func TestALastCopyWaitsForABlocksDelivery(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		c.start(1, vfs.NewMem())
		c.relays[0].MakeWay(time.Second)
		time.Sleep(time.Second)
		require.False(t, c.isRestored(c.blocks[0]))
		time.Sleep(100 * time.Millisecond)
		c.requireTwoCopies()
	})
}

func TestALastCopyDoesNotQueueBehindCopiesThatAreHeldBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := shortOfCopies(t)
		time.Sleep(2 * time.Second)
		c.bidWithoutABreak()
		time.Sleep(time.Second)
		last := storetest.NewBuilder(9).Block(0)
		require.NoError(t, c.relays[0].disk.Put(last.Bid, last.Payload, noon))
		c.relays[2].fetcher.order(repair.Copy{Auditor: 1, Order: repair.Order{Refs: []auction.Ref{last.Ref()}, Risk: repair.LastCopy}})
		time.Sleep(time.Second)
		require.True(t, c.isRestored(last))
	})
}

func TestRetentionAndOtherCopiesGoOnUnderUnbrokenBidding(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 0)
		c.save(3, 1000, 0)
		c.bidWithoutABreak()
		for start := time.Now(); c.relays[0].disk.KeepsFrom() < 50; time.Sleep(250 * time.Millisecond) {
			require.Less(t, time.Since(start), 12*time.Second)
			require.NoError(t, c.relays[0].Expire(50))
		}
		c.requireTwoCopies()
	})
}

package repairer

import (
	"bytes"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/payload/store"
	"github.com/tollgate-relay/tollgate/internal/payload/store/storetest"
)

// save puts two bids that share a blob on some relays, for each of some slots.
func (c *cluster) save(slots auction.Slot, blobSize int, holders ...roster.RelayID) {
	builder := storetest.NewBuilder(3)
	for slot := range slots {
		blob := builder.Pieces(1, blobSize)
		for range 2 {
			b := builder.Block(slot, blob)
			c.blocks = append(c.blocks, b)
			for _, id := range holders {
				require.NoError(c.t, c.relays[id].disk.Put(b.Bid, b.Payload, noon))
			}
		}
	}
}

func (c *cluster) isRestored(b storetest.Block) bool {
	return slices.ContainsFunc(c.relays[1:], func(r *relay) bool { return len(r.disk.Lacks([]auction.Ref{b.Ref()})) == 0 })
}

// refilling has 20 MB to restore, over links of 1 MB/s.
func refilling(t *testing.T) *cluster {
	c := (&cluster{t: t, linkBits: 8_000_000}).fill(0)
	c.save(40, 500_000, 0, 1)
	c.start(1, vfs.NewMem())
	return c
}

// The clock is fake, so these speeds do not depend on the machine.
func TestARefillGoesNewestFirstAtItsLinksPaceAndSaysWhatIsLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, start := refilling(t), time.Now()
		time.Sleep(time.Second)
		for c.relays[1].Pending(); time.Since(start) < 5*time.Second; c.relays[1].Pending() {
			time.Sleep(time.Second)
		}
		assert.True(t, c.isRestored(c.blocks[79]))
		assert.False(t, slices.ContainsFunc(c.blocks[:40], c.isRestored))
		left, _ := c.relays[1].Outlook()
		c.settle()
		c.requireTwoCopies()
		// The one holder's share of its link carries them in 28.5 s.
		assert.InDelta(t, 30.5, time.Since(start).Seconds(), 2)
		assert.InEpsilon(t, time.Since(start).Seconds()-5, left.Seconds(), 0.5)
		assert.Less(t, c.sent.Load(), int64(21_000_000), "a blob was sent twice")
	})
}

// A builder's read-back waits in the same queue, and is refused after 3 s.
func TestAHolderThatTwoVotersFetchFromKeepsItsLinksQueueShort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := refilling(t)
		c.settle()
		c.requireTwoCopies()
		assert.Less(t, c.relays[0].out.longestWait(), 300*time.Millisecond)
	})
}

// refillingFromTwo has just wiped relay 0, which shared so many bids with each of the others.
func refillingFromTwo(t *testing.T, linkBits int64, bids auction.Slot, bytes int) *cluster {
	c := (&cluster{t: t, linkBits: linkBits}).fill(0)
	c.save(bids, bytes, 0, 1)
	c.save(bids, bytes+1, 0, 2)
	c.start(0, vfs.NewMem())
	return c
}

// Live bids wait in the same queue.
func TestHoldersThatCatchUpTogetherKeepTheFetchersQueueShort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := refillingFromTwo(t, 40_000_000, 4, 4_000_000)
		time.Sleep(1500 * time.Millisecond)
		c.relays[1].MakeWay(2 * time.Second)
		c.relays[2].MakeWay(2 * time.Second)
		c.settle()
		c.requireTwoCopies()
		assert.Less(t, c.in[0].longestWait(), 100*time.Millisecond, "which is four parts")
	})
}

func TestAParcelStaysOnOfferWhileAnotherHolderHasTheFloor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := refillingFromTwo(t, 1_000_000, 2, 3_000_000)
		time.Sleep(110 * time.Second) // for three parcels in a row, of 34 each
		c.requireTwoCopies()
		assert.Less(t, c.sent.Load(), int64(12_100_000), "a parcel was begun again")
	})
}

func TestAParcelKeepsItsPlaceForAsLongAsItsHolderIsBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := (&cluster{t: t, linkBits: 1_000_000}).fill(0)
		c.save(16, 500_000, 0, 1)
		require.True(t, c.relays[0].giver.memory.TryAcquire(parcelMemory-1_100_000), "leaving room for two")
		c.start(1, vfs.NewMem())
		time.Sleep(96 * time.Second) // the link needs 91
		c.requireTwoCopies()
		assert.Less(t, c.sent.Load(), int64(8_400_000), "a parcel was given up, or sent twice")
	})
}

func TestAParcelWaitsForACoreAtEachEndButNotForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 0)
		c.save(1, 1000, 0, 1)
		c.start(1, vfs.NewMem())
		for _, r := range c.relays {
			for range cap(r.cores) {
				r.cores.take()
			}
		}
		time.Sleep(2*corePatience - time.Millisecond)
		assert.False(t, c.isRestored(c.blocks[0]))
		c.settle()
		c.requireTwoCopies()
	})
}

func TestABurstStopsTheCopiesOfBidsAtNoRiskWithinARoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := shortOfCopies(t)
		time.Sleep(2 * time.Second)
		for _, r := range c.relays {
			r.Yield(4 * time.Second)
		}
		time.Sleep(100 * time.Millisecond)
		before := c.sent.Load()
		time.Sleep(3800 * time.Millisecond)
		assert.Less(t, c.sent.Load()-before, int64(partSize/2))
		c.settle()
		c.requireTwoCopies()
		assert.Less(t, c.sent.Load(), int64(21_000_000), "it began a parcel again")
	})
}

func TestARefillOutlivesARestartOfEitherEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := refilling(t)
		for _, r := range c.relays {
			time.Sleep(2 * time.Second)
			c.restart(r, r.files)
		}
		c.settle()
		c.requireTwoCopies()
	})
}

func TestASlotOfSeveralParcelsIsRestored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, builder := newCluster(t, 0), storetest.NewBuilder(1)
		for range 3 {
			b := builder.Block(5, builder.Pieces(1, fullParcel/2))
			c.blocks = append(c.blocks, b)
			require.NoError(t, c.relays[0].disk.Put(b.Bid, b.Payload, noon))
		}
		c.start(1, vfs.NewMem())
		c.settle()
		c.requireTwoCopies()
	})
}

// No run lasts long enough to scrub its way from the newest slot to the oldest.
func TestAFlippedBitInAProvedRangeIsMendedDespiteRestarts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &cluster{t: t}
		c.later.Store(1000)
		c.fill(0)
		c.save(3*recentSlots, 8000, 0, 1)
		files, folder := c.relays[0].files, storetest.Dir+"/packs/0/"
		c.restart(c.relays[2], c.relays[2].files)
		c.settle()
		time.Sleep(2 * time.Second) // for the packs to be sealed

		names, err := files.List(folder)
		require.NoError(t, err)
		pack, err := files.OpenReadWrite(folder+slices.Min(names), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = pack.WriteAt([]byte{c.blocks[0].Payload[0].Data[0] ^ 1}, 4)
		require.NoError(t, err)
		require.NoError(t, pack.Close())

		for range 5 {
			c.restart(c.relays[0], files)
			time.Sleep(450 * time.Millisecond)
		}
		c.relays[0].stop()
		_, _, err = c.relays[0].disk.Get(c.blocks[0].Ref())
		require.NotErrorIs(t, err, store.ErrCorrupt, "the scrub has not found it")
		c.restart(c.relays[0], files)
		c.settle()
		c.requireTwoCopies()
	})
}

func FuzzParcel(f *testing.F) {
	b := storetest.NewBuilder(1).Block(7)
	f.Add(wrap(slices.Values([]store.Copy{{Record: store.Record{Bid: b.Bid, ReceivedAt: noon}, Payload: b.Payload}})))
	f.Fuzz(func(t *testing.T, data []byte) {
		if copies, err := unwrap(data); err == nil {
			again := wrap(slices.Values(copies))
			copies, err = unwrap(again)
			require.NoError(t, err)
			require.True(t, bytes.Equal(again, wrap(slices.Values(copies))))
		}
	})
}

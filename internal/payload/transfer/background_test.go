package transfer

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/placement"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/peer/transport"
)

func TestNothingUrgentWaitsForPiecesThatWereSentInTheBackground(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		from, to, b := w.start(neighbour), w.start(holder), successive(1)[0]
		from.Add(b.Bid, b.Payload)
		w.setFate(func([]byte) (time.Duration, bool) { return time.Second, false })
		from.Send(placement.At(holder), b.Ref(), []byte("read-back"), transport.Background, nil)
		whole := w.run(0)
		from.Send(placement.At(holder), b.Ref(), []byte("again"), transport.Background, nil)
		assert.Less(t, w.run(0), whole/10)
		w.setFate(nil)
		from.send(holder, b, "signed block")
		w.run(oneWay)
		assert.Equal(t, []string{"signed block"}, to.arrivals())
		w.run(time.Minute)
	})
}

// slowDisk takes a tenth of a second for a read.
type slowDisk struct{ Disk }

func (d slowDisk) Get(ref auction.Ref) (*auction.Bid, payload.Payload, error) {
	time.Sleep(100 * time.Millisecond)
	return d.Disk.Get(ref)
}

func TestNothingUrgentWaitsForTheBackgroundsReads(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		from, to, blocks := w.start(neighbour), w.start(holder), successive(11)
		from.Endpoint.disk = slowDisk{from.disk}
		for _, b := range blocks {
			require.NoError(t, from.disk.Put(b.Bid, b.Payload, time.Now()))
		}
		for _, b := range blocks[1:] {
			from.Send(placement.At(holder), b.Ref(), []byte("read-back"), transport.Background, nil)
		}
		synctest.Wait()
		from.Send(placement.At(holder), blocks[0].Ref(), []byte("signed block"), transport.Urgent, nil)
		w.run(100*time.Millisecond + oneWay)
		assert.Contains(t, to.arrivals(), "signed block")
		w.run(time.Minute)
	})
}

// slowArchive has one bid at hand, and takes five seconds for any other.
type slowArchive struct {
	Disk
	near  auction.Ref
	reads atomic.Int32
}

func (a *slowArchive) IsDistant(ref auction.Ref) bool { return ref != a.near }

func (a *slowArchive) Get(ref auction.Ref) (*auction.Bid, payload.Payload, error) {
	if a.reads.Add(1); a.IsDistant(ref) {
		time.Sleep(5 * time.Second)
	}
	return a.Disk.Get(ref)
}

func TestNoReadOfTheDiskWaitsForTheArchive(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		from, to, blocks := w.start(neighbour), w.start(holder), successive(5)
		archive := &slowArchive{Disk: from.disk, near: blocks[0].Ref()}
		from.Endpoint.disk = archive
		for _, b := range blocks {
			require.NoError(t, from.disk.Put(b.Bid, b.Payload, time.Now()))
		}
		for i := range 8 {
			from.Send(placement.At(holder), blocks[1+i%4].Ref(), []byte("archived"), transport.Background, nil)
		}
		from.Send(placement.At(holder), archive.near, []byte("recent"), transport.Background, nil)
		w.run(oneWay)
		assert.Equal(t, []string{"recent"}, to.arrivals())
		w.run(time.Minute)
		assert.Contains(t, to.arrivals(), "archived")
		assert.EqualValues(t, len(blocks), archive.reads.Load())
	})
}

package transport

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/peer/udp"
)

// wire joins two transports on a fake clock, and lets a test choose which packets are lost.
type wire struct {
	ends  [2]*Transport
	delay time.Duration
	lose  func(from, nth int) bool
	sent  [2]int
	// largest is the size of the largest packet that gets through.
	largest int
	got     chan []byte // by end 1
}

type wireEnd struct {
	*wire
	from   int
	flight chan inFlight
}

type inFlight struct {
	packet []byte
	due    time.Time
}

func (e wireEnd) Write(runs ...udp.Run) int {
	for _, run := range runs {
		for packet := range run.Packets() {
			e.flight <- inFlight{bytes.Clone(packet), time.Now().Add(e.delay)}
		}
	}
	return 0
}

func (e wireEnd) carry(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case f := <-e.flight:
			time.Sleep(time.Until(f.due))
			if e.sent[e.from]++; !e.lose(e.from, e.sent[e.from]) && len(f.packet) <= e.largest {
				e.ends[1-e.from].receivePacket(f.packet, time.Now())
			}
		}
	}
}

// onWire runs test with the two ends in one region if delay is under a millisecond.
func onWire(t *testing.T, delay time.Duration, test func(*testing.T, *wire)) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t)
		_, s := b.greet(1)
		b.alice.peer(1).adopt(s)
		require.True(t, b.deliver(b.say(s, "")))
		w := &wire{ends: [2]*Transport{b.alice, b.bob}, delay: delay, largest: udp.MaxRun, lose: func(int, int) bool { return false }, got: make(chan []byte, 100)}
		b.bob.Handle(Payloads, func(_ roster.RelayID, msg []byte) { w.got <- msg })
		for i, end := range w.ends {
			p, out := end.peer(roster.RelayID(1-i)), wireEnd{w, i, make(chan inFlight, 10_000)}
			p.far = delay >= time.Millisecond
			p.bulk.path = newPath(p.far)
			end.control.writer, end.bulk.writer = out, out
			go end.control.run(t.Context())
			go end.bulk.run(t.Context())
			go out.carry(t.Context())
		}
		test(t, w)
		settle()
		require.Empty(t, w.got, "a message came twice")
		b.alice.bulk.mu.Lock()
		defer b.alice.bulk.mu.Unlock()
		require.Empty(t, b.alice.bulk.active)
	})
}

func settle() {
	time.Sleep(time.Second)
	synctest.Wait()
}

// cross returns how long a bulk message of so many full shards took to arrive.
func (w *wire) cross(t *testing.T, shards int) time.Duration {
	start, msg := time.Now(), bytes.Repeat([]byte{1, 2, 3, 4}, shards*maxShardSize/4)
	w.ends[0].SendBulk(1, Payloads, [][]byte{msg}, Urgent)
	require.True(t, bytes.Equal(msg, <-w.got))
	return time.Since(start)
}

const farDelay, nearDelay = 75 * time.Millisecond, 300 * time.Microsecond

func TestAnyOneLostPacketCostsAFarMessageNoTime(t *testing.T) {
	for lost := 1; lost <= 12; lost++ {
		onWire(t, farDelay, func(t *testing.T, w *wire) {
			w.lose = func(from, nth int) bool { return from == 0 && nth == lost }
			w.ends[0].SendUrgent(1, Payloads, []byte("small"))
			start := time.Now()
			require.Equal(t, "small", string(<-w.got))
			require.Equal(t, farDelay, time.Since(start))
			require.Equal(t, farDelay, w.cross(t, 5))
		})
	}
}

func TestRepairsTakeOneRoundTrip(t *testing.T) {
	for name, c := range map[string]struct {
		delay       time.Duration
		first, last int
		within      time.Duration
	}{
		"near, the middle":  {nearDelay, 10, 12, 3 * nearDelay},
		"near, the end":     {nearDelay, 30, 40, 3*nearDelay + reportDelay},
		"near, all":         {nearDelay, 1, 40, 3*nearDelay + 3*reportDelay},
		"far, a long burst": {farDelay, 2, 30, 3*farDelay + time.Millisecond},
		"far, the end":      {farDelay, 20, 48, 3*farDelay + 2*reportDelay},
	} {
		t.Run(name, func(t *testing.T) {
			onWire(t, c.delay, func(t *testing.T, w *wire) {
				w.lose = func(from, nth int) bool { return from == 0 && nth >= c.first && nth <= c.last }
				require.LessOrEqual(t, w.cross(t, 40), c.within)
				settle()
				require.EqualValues(t, 1, w.ends[0].Stats().BulkRepairs)
			})
		})
	}
}

func TestASeriesSharesOneReport(t *testing.T) {
	onWire(t, nearDelay, func(t *testing.T, w *wire) {
		for range 12 {
			require.Equal(t, nearDelay, w.cross(t, 24))
		}
		settle()
		require.Equal(t, [2]int{12 * 24, 1}, w.sent)
		require.EqualValues(t, 12, w.ends[0].Stats().BulkDelivered)
	})
}

func TestAReportRidesOnAControlPacket(t *testing.T) {
	onWire(t, nearDelay, func(t *testing.T, w *wire) {
		w.cross(t, 3)
		w.ends[1].Send(0, Protocol, []byte("held"))
		settle()
		require.Equal(t, [2]int{3, 1}, w.sent)
	})
}

func TestALostReportCostsOneProbe(t *testing.T) {
	onWire(t, nearDelay, func(t *testing.T, w *wire) {
		w.lose = func(from, nth int) bool { return from == 1 && nth == 1 }
		w.cross(t, 3)
		settle()
		require.Equal(t, [2]int{4, 2}, w.sent)
		require.EqualValues(t, 1, w.ends[0].Stats().BulkDelivered)
	})
}

func TestNoMoreOfACancelledSeriesIsSent(t *testing.T) {
	onWire(t, nearDelay, func(t *testing.T, w *wire) {
		const chunks, shards = 100, 96
		ctx, cancel := context.WithCancel(t.Context())
		for range chunks {
			w.ends[0].SendBulkContext(ctx, 1, Repair, slices.Repeat([][]byte{make([]byte, maxShardSize)}, shards), Urgent)
		}
		time.Sleep(time.Millisecond)
		synctest.Wait()
		cancel()
		before := w.ends[0].Stats().BulkPacketsSent
		require.Less(t, before, uint64(chunks*shards/4))
		w.cross(t, 1)
		settle()
		require.Equal(t, before+1, w.ends[0].Stats().BulkPacketsSent)
	})
}

func TestABusyReceiverIsSentNothingTwice(t *testing.T) {
	onWire(t, nearDelay, func(t *testing.T, w *wire) {
		w.lose = func(from, nth int) bool {
			if from == 0 && nth == 20 {
				w.ends[1].readingBulk.Store(true)
				time.Sleep(5 * reportDelay)
				w.ends[1].readingBulk.Store(false)
			}
			return false
		}
		w.cross(t, 40)
		settle()
		require.Zero(t, w.ends[0].Stats().BulkRepairs)
	})
}

func TestASenderHearsWhenItsMessageIsConfirmedOrGivenUp(t *testing.T) {
	onWire(t, farDelay, func(t *testing.T, w *wire) {
		w.lose = func(from, nth int) bool { return from == 0 && nth > 1 }
		await := func(to roster.RelayID) time.Duration {
			start, over := time.Now(), make(chan struct{})
			w.ends[0].SendBulkThen(to, Repair, [][]byte{{1}}, Urgent, func() { close(over) })
			<-over
			return time.Since(start)
		}
		require.Equal(t, 2*farDelay+reportDelay, await(1))
		require.InDelta(t, bulkPatience, await(1), float64(expiryInterval))
		require.Zero(t, await(9))
	})
}

func TestABacklogOfBidsEndsWhenTheyAreStale(t *testing.T) {
	onWire(t, farDelay, func(t *testing.T, w *wire) {
		const chunk = 16 << 10
		w.ends[0].bulk.mu.Lock()
		w.ends[0].bulk.ceiling = 10 * chunk
		w.ends[0].bulk.mu.Unlock()
		for range 100 {
			w.ends[0].SendBulk(1, Payloads, [][]byte{make([]byte, chunk)}, Normal)
		}
		time.Sleep(BidLife + farDelay)
		synctest.Wait()
		require.Greater(t, len(w.got), 10)
		for range len(w.got) { // onWire checks that no more come
			<-w.got
		}
	})
}

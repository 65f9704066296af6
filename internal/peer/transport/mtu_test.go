package transport

import (
	"bytes"
	"net"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBulkFollowsThePathsLargestPacket(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux says what it sends in one piece")
	}
	onWire(t, 20*time.Millisecond, func(t *testing.T, w *wire) {
		w.ends[0].peer(1).addr.Store(&net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 1}) // for its route only
		msg := bytes.Repeat([]byte{1, 2, 3, 4, 5}, 100_000)
		// The first message after a change is what sets off the search.
		shardSize := func(largest int) int {
			w.largest = largest
			var before uint64
			for range 2 {
				before = w.ends[0].Stats().BulkPacketsSent
				w.ends[0].SendBulk(1, Payloads, [][]byte{msg}, Normal)
				settle()
				require.Len(t, w.got, 1)
				require.Equal(t, msg, <-w.got)
			}
			return len(msg) / int(w.ends[0].Stats().BulkPacketsSent-before)
		}

		require.Greater(t, shardSize(9000), 6000)
		base := shardSize(1472)
		require.Less(t, base, BasePacketSize, "a black hole was not left")
		time.Sleep(raiseInterval)
		require.Greater(t, shardSize(1472), base)
	})
}

func TestProbesThatAreTooLargeCostLittleAndRaiseNoParity(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux says what it sends in one piece")
	}
	onWire(t, 20*time.Millisecond, func(t *testing.T, w *wire) {
		sender, msg := w.ends[0], make([]byte, 64<<10)
		sender.peer(1).addr.Store(&net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 1}) // for its route only
		w.largest = 1472
		for range 3 {
			sender.SendBulk(1, Payloads, [][]byte{msg}, Normal)
			settle()
			require.Equal(t, msg, <-w.got)
		}
		path := sender.bulk.pathTo(sender.peer(1))
		require.Positive(t, path.scattered.total)
		require.Zero(t, path.scattered.lost+path.inRuns.lost)
		require.Less(t, int(sender.Stats().BytesSent), 5*len(msg))
	})
}

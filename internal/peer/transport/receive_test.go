package transport

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/peer/udp"
)

func TestBulkWaitsOnlyForABacklogOfControl(t *testing.T) {
	for packets, waits := range map[int]bool{backlog - 1: false, backlog: true} {
		b := newBench(t)
		_, s := b.greet(1)
		var runs []udp.Run
		for range packets {
			packet := b.say(s, "gossip")
			runs = append(runs, udp.Run{Data: packet, PacketSize: len(packet)})
		}
		var (
			bulk    sync.WaitGroup
			handled atomic.Int64
			// endedAt has how many messages had been handled when each batch ended.
			endedAt = make(chan int64, 2)
		)
		b.bob.AfterBatch(func() bool { endedAt <- handled.Load(); return false })
		b.bob.Handle(Protocol, func(roster.RelayID, []byte) {
			if handled.Add(1) > 1 {
				return
			}
			if bulk.Go(func() { b.bob.receiveBulkRuns(nil) }); !waits {
				bulk.Wait()
			}
			for len(endedAt) == 0 && !b.bob.readingBulk.Load() {
				runtime.Gosched()
			}
		})
		b.bob.receiveControlRuns(runs)
		bulk.Wait()
		require.Equal(t, waits, <-endedAt == int64(packets))
		require.EqualValues(t, packets, <-endedAt)
	}
}

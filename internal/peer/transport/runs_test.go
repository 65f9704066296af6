package transport

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/peer/udp"
)

// fullQueue drops some runs whole, as a queue on the sending machine does.
type fullQueue struct {
	packetWriter
	drop          func(nth int) bool
	runs, longest int
}

func (q *fullQueue) Write(runs ...udp.Run) int {
	for _, run := range runs {
		if q.runs, q.longest = q.runs+1, max(q.longest, len(run.Data)/run.PacketSize); !q.drop(q.runs) {
			q.packetWriter.Write(run)
		}
	}
	return 0
}

func (w *wire) dropRuns(drop func(nth int) bool) *fullQueue {
	q := &fullQueue{packetWriter: w.ends[0].bulk.writer, drop: drop}
	w.ends[0].bulk.writer, w.largest = q, BasePacketSize
	return q
}

func TestAnyOneLostRunCostsAFarMessageNoRoundTrip(t *testing.T) {
	for _, shards := range []int{3, 48} {
		for lost := 1; lost <= 16; lost++ {
			onWire(t, farDelay, func(t *testing.T, w *wire) {
				q := w.dropRuns(func(nth int) bool { return nth == lost })
				w.ends[0].peer(1).bulk.path.scattered.total = 10 * lossMemory
				require.Less(t, w.cross(t, shards), 2*farDelay)
				settle()
				require.Greater(t, q.longest, 1)
			})
		}
	}
}

func TestParityGrowsWhereRunsAreLostWhole(t *testing.T) {
	onWire(t, farDelay, func(t *testing.T, w *wire) {
		random := rand.New(rand.NewPCG(1, 2))
		w.dropRuns(func(int) bool { return random.IntN(100) == 0 })
		const learning, messages = 30, 1000
		for n := range messages {
			if took := w.cross(t, 48); n > learning {
				require.Less(t, took, 2*farDelay, "message %d", n)
			}
		}
	})
}

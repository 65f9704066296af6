package transport

import (
	"bytes"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestShardsMayComeInAnyOrderAndTwice(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 20 {
		msg := make([]byte, random.IntN(400_000))
		_, _ = rand.NewChaCha8([32]byte{}).Read(msg)
		x := &transfer{source: newSource(Payloads, [][]byte{msg}, 0)}
		x.restart()
		ids := x.take(nil, math.MaxInt, losses{packets: 0.1}, time.Time{})
		ids = append(ids, ids...)
		random.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })

		var cutter sharder
		r, from, arrivals := newAssembler(bulkClass), new(inbox), 0
		for _, id := range ids {
			h, shard, ok := parseShard(cutter.appendFrame(nil, frameShard, x.source, id, 0))
			require.True(t, ok)
			if got, progress := r.add(from, h, shard, time.Time{}); progress == nowWhole {
				require.True(t, bytes.Equal(msg, got))
				arrivals++
			}
		}
		require.Equal(t, 1, arrivals)
	}
}

func TestAFullAssemblerMakesSendersWaitUntilAbandonedMessagesExpire(t *testing.T) {
	r, from, now := newAssembler(bulkClass), new(inbox), time.Unix(1, 0)
	admitted := func(id uint32) bool {
		r.add(from, shardHeader{kind: frameProbe, envelope: envelope{id: id, size: MaxMessageSize}}, nil, now)
		return len(r.appendGaps(nil, from, id)) > 0
	}
	for id := range uint32(5) {
		require.True(t, admitted(id))
	}
	require.False(t, admitted(5))
	now = now.Add(2 * r.limits.patience)
	require.True(t, admitted(5))
}

func TestAFullQueueShedsTheLeastUrgentMessageThatHasNotBegun(t *testing.T) {
	var q bulkQueue
	for i, urgency := range []Urgency{Urgent, Background, Background, Background} {
		x := &transfer{source: newSource(Payloads, nil, 0), errand: errand{urgency: urgency}, order: uint64(i)}
		x.restart()
		q.add(x)
	}
	q.transfers[1].take(nil, 1, losses{}, time.Time{})
	for _, want := range [][]uint64{{0, 1, 3}, {0, 1}, {0}} {
		q.shed()
		var left []uint64
		for _, x := range q.transfers {
			left = append(left, x.order)
		}
		require.Equal(t, want, left)
	}
}

func TestWindowAgreesWithASet(t *testing.T) {
	var w window
	random, seen, highest := rand.New(rand.NewPCG(1, 2)), map[uint64]bool{}, uint64(10_000)
	require.True(t, w.add(highest))
	seen[highest] = true
	for i := range 50_000 {
		n := highest + 10 - random.Uint64N(5000)
		if i%1000 == 0 {
			n = highest + random.Uint64N(8000)
		}
		require.Equal(t, !seen[n] && n+windowSize > highest, w.add(n))
		seen[n], highest = true, max(highest, n)
	}
}

func TestWindowFollowsIDsThatWrap(t *testing.T) {
	var w window
	for _, id := range []uint32{math.MaxUint32 - 1, 1, math.MaxUint32, 0} {
		require.True(t, w.add(w.widen(id)))
		require.True(t, w.seen(w.widen(id)))
	}
}

package transport

import (
	"context"
	"time"

	"github.com/tollgate-relay/tollgate/internal/peer/erasure"
)

const (
	bulkRisk     = 0.001 // accepted chance that a message needs a round of repair
	bulkPatience = 5 * time.Second
	maxRounds    = 32
	firstReprobe = 10 * time.Millisecond
	lastReprobe  = 200 * time.Millisecond
)

// transfer is one bulk message on its way. It goes in rounds: shards, then probes until one is
// answered. The first round has every data shard, and later ones what the answer asked for.
type transfer struct {
	*source
	wantedBy   context.Context
	urgency    Urgency
	order      uint64
	round      uint8
	wanted     []gap     // blocks of this round that are not yet in shards
	shards     []shardID // of the block being sent
	parityUsed []int     // rows of each block
	probeAt    time.Time
	probeGap   time.Duration
	advanced   time.Time // when it last got anywhere
}

// restart makes the transfer begin again, for a peer that has none of it.
func (x *transfer) restart() {
	x.wanted, x.shards, x.parityUsed = make([]gap, x.blocks), nil, make([]int, x.blocks)
	for block := range x.wanted {
		x.wanted[block].block = uint8(block)
		for i := range x.shardsIn(block) {
			x.wanted[block].shards.add(i)
		}
	}
	x.round++
}

func (x *transfer) sending() bool { return len(x.wanted) > 0 || len(x.shards) > 0 }

func (x *transfer) before(other *transfer) bool {
	if x.urgency != other.urgency {
		return x.urgency < other.urgency
	}
	return x.order < other.order
}

func (x *transfer) hopeless(now time.Time) bool {
	return now.Sub(x.advanced) > bulkPatience || x.round > maxRounds
}

// take appends the next shards to dst, until that has limit.
func (x *transfer) take(dst []shardID, limit int, loss float64, now time.Time) []shardID {
	for len(dst) < limit && x.sending() {
		if len(x.shards) == 0 {
			x.planBlock(loss)
		}
		n := min(limit-len(dst), len(x.shards))
		dst, x.shards = append(dst, x.shards[:n]...), x.shards[n:]
	}
	x.advanced, x.probeAt, x.probeGap = now, now, firstReprobe
	return dst
}

// planBlock lists the next block's wanted shards, and enough unused parity to see them through.
func (x *transfer) planBlock(loss float64) {
	g := x.wanted[0]
	block := int(g.block)
	x.wanted = x.wanted[1:]
	parity := erasure.ParityFor(g.shards.count(), loss, bulkRisk/float64(x.blocks))
	x.shards = make([]shardID, 0, g.shards.count()+parity)
	for i := range x.shardsIn(block) {
		if g.shards.has(i) {
			x.shards = append(x.shards, shardID{g.block, uint8(i)})
		}
	}
	for range parity {
		x.shards = append(x.shards, parityShard(block, x.parityUsed[block]))
		x.parityUsed[block]++
	}
}

// probed sets the time of the next probe. The first few come quickly, so a lost one costs little.
func (x *transfer) probed(now time.Time) {
	x.probeGap = max(x.probeGap, firstReprobe)
	x.probeAt, x.probeGap = now.Add(x.probeGap), min(4*x.probeGap, lastReprobe)
}

// repair begins the round that a report asks for, unless that was already done.
func (x *transfer) repair(r report, now time.Time) bool {
	if x.sending() || r.round != x.round {
		return false
	}
	for _, g := range r.gaps {
		if int(g.block) < x.blocks {
			x.wanted = append(x.wanted, g)
		}
	}
	if !x.sending() {
		return false
	}
	x.round++
	x.advanced = now
	return true
}

// begun reports whether a shard or a probe has left, since either sets probeGap.
func (x *transfer) begun() bool { return x.probeGap > 0 }

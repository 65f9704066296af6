package transport

import (
	"context"
	"time"

	"github.com/tollgate-relay/tollgate/internal/peer/erasure"
)

const (
	// The accepted chance of a repair grows with a message's size, so that a payload
	// runs about the same risk, 0.1% for 1.5 MB, in many messages as in one.
	riskPerShard, leastRisk = 1e-6, 5e-5

	bulkPatience = 5 * time.Second
	maxRounds    = 32
	firstReprobe = 10 * time.Millisecond
	lastReprobe  = 200 * time.Millisecond
)

// losses are the shares of packets, and of whole runs, that a path is expected to lose.
type losses struct{ packets, runs float64 }

func (l losses) parityFor(shards int) int {
	risk := max(riskPerShard*float64(shards), leastRisk)
	return min(erasure.ParityFor(shards, l.packets, risk)+farRun*erasure.ParityFor(ceilDiv(shards, farRun), l.runs, risk), erasure.MaxShards)
}

// errand is what a bulk message's sender asked for.
type errand struct {
	wantedBy context.Context
	urgency  Urgency
	over     func()
	// staleAt is zero for a message that is worth having however late.
	staleAt time.Time
}

func newErrand(ctx context.Context, ch Channel, urgency Urgency, over func()) errand {
	e := errand{wantedBy: ctx, urgency: urgency, over: over}
	if ch == Payloads && urgency == Normal {
		e.staleAt = time.Now().Add(BidLife)
	}
	return e
}

func (e errand) end() {
	if e.over != nil {
		go e.over()
	}
}

// transfer is one bulk message on its way. It goes in rounds: the first has every data shard,
// and later ones what a report asked for. It is probed if no report confirms it in time.
type transfer struct {
	*source
	errand
	order      uint64
	round      int
	wanted     []gap     // blocks of this round that are not yet in shards
	shards     []shardID // of the block being sent
	parity     int       // shards of that block
	parityUsed []int     // rows of each block
	// The counter and the time of the last packet sent.
	lastPacket uint32
	lastSent   stamp
	probeAt    time.Time
	probeGap   time.Duration
	advanced   time.Time // when it last got anywhere
	// lacking is how many shards the last report asked for, and barrenRounds how often in a row that has not fallen.
	lacking, barrenRounds int
}

// restart makes the transfer begin again, for a peer that has none of it.
func (x *transfer) restart() {
	x.wanted, x.shards, x.parityUsed = make([]gap, x.blocks), nil, make([]int, x.blocks)
	for block := range x.wanted {
		x.wanted[block].Block = uint8(block)
		for i := range x.shardsIn(block) {
			x.wanted[block].Shards.add(i)
		}
	}
	x.lacking, x.barrenRounds = x.layout.shards, 0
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
	return now.Sub(x.advanced) > bulkPatience || x.round > maxRounds || !x.staleAt.IsZero() && now.After(x.staleAt)
}

// take appends the next shards to dst, until that has limit.
func (x *transfer) take(dst []shardID, limit int, lost losses, now time.Time) []shardID {
	for len(dst) < limit && x.sending() {
		if len(x.shards) == 0 {
			x.planBlock(lost)
		}
		n := min(limit-len(dst), len(x.shards))
		dst, x.shards = append(dst, x.shards[:n]...), x.shards[n:]
	}
	x.advanced, x.probeGap = now, firstReprobe
	return dst
}

// planBlock lists the next block's wanted shards, and enough unused parity to see them through.
func (x *transfer) planBlock(lost losses) {
	g := x.wanted[0]
	block := int(g.Block)
	x.wanted = x.wanted[1:]
	x.parity = lost.parityFor(g.Shards.count())
	x.shards = make([]shardID, 0, g.Shards.count()+x.parity)
	for i := range x.shardsIn(block) {
		if g.Shards.has(i) {
			x.shards = append(x.shards, shardID{g.Block, uint8(i)})
		}
	}
	for range x.parity {
		x.shards = append(x.shards, parityShard(block, x.parityUsed[block]))
		x.parityUsed[block]++
	}
}

// probed sets the time of the next probe. The first few come quickly, so a lost one costs little.
func (x *transfer) probed(now time.Time) {
	x.probeGap = max(x.probeGap, firstReprobe)
	x.probeAt, x.probeGap = now.Add(x.probeGap), min(4*x.probeGap, lastReprobe)
}

// repair begins the round that a report asks for, unless the shards may still have been on their way.
func (x *transfer) repair(r *report, now time.Time) bool {
	overtaken := int32(r.Tally.Sent-x.lastPacket) >= 0
	overdue := !r.Behind && (r.Echo+r.Held).since(x.lastSent) >= reportDelay
	if x.sending() || !overtaken && !overdue {
		return false
	}
	lacking := 0
	for _, g := range r.Gaps {
		if g.Message == x.id && int(g.Block) < x.blocks {
			x.wanted, lacking = append(x.wanted, g), lacking+g.Shards.count()
		}
	}
	if !x.sending() {
		return false
	}
	if x.barrenRounds++; lacking != x.lacking {
		x.lacking, x.barrenRounds = lacking, 0
	}
	x.round++
	x.advanced = now
	return true
}

// begun reports whether a shard or a probe has left, since either sets probeGap.
func (x *transfer) begun() bool { return x.probeGap > 0 }

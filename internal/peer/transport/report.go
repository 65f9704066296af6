package transport

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/codec"
	"github.com/tollgate-relay/tollgate/internal/base/heap"
	"github.com/tollgate-relay/tollgate/internal/peer/udp"
)

const (
	// reportDelay is how long a report may wait to ride on a control packet.
	reportDelay = 10 * time.Millisecond
	// lackingFor is how long after its last packet an unfinished message is still reported.
	lackingFor = 5 * reportDelay / 2
	// These keep a report to about one packet.
	maxDone, maxGaps = 64, 40
	// longGap is more packets in a row than random loss ever takes.
	longGap  = 8
	stallGap = 10 * time.Millisecond
)

// report is all that a receiver says about a peer's bulk messages. It travels as a control message.
type report struct {
	Tally tally
	// Echo is when the newest packet was sent, and Held is how many microseconds ago it came.
	Echo, Held stamp
	// Done has the messages that became whole since the last report.
	Done []uint32
	Gaps []gap
	// Behind is set if packets have come that were not yet read, so that silence shows no loss.
	Behind bool
}

// tally is a receiver's running totals for a peer's bulk traffic. They wrap.
type tally struct {
	Sent     uint32 // the highest packet counter seen
	Received uint32
	InBursts uint32 // packets lost in long gaps
	InRuns   uint32 // packets lost in shorter gaps, of at least a run
	Bytes    uint32
	Busy     uint32 // microseconds between shards of one message
}

// gap names data shards that would complete a block.
type gap struct {
	Message uint32
	Block   uint8
	Shards  shardSet
}

// meter is the receiver's half of a path: it keeps the tally.
type meter struct {
	tally   tally
	message uint32 // of the last packet
	echo    stamp
	arrived time.Time
}

// count adds a packet, and reports whether any were skipped before it.
func (m *meter) count(counter uint64, h shardHeader, size int, now time.Time) (skipped bool) {
	ahead := int32(uint32(counter) - m.tally.Sent)
	if m.arrived.IsZero() {
		ahead = 1
	}
	if ahead > 0 {
		m.tally.Sent, m.echo = uint32(counter), h.sent
	}
	if ahead > longGap {
		m.tally.InBursts += uint32(ahead - 1)
	} else if ahead > farRun {
		m.tally.InRuns += uint32(ahead - 1)
	}
	// Only the gaps within a message say how fast the link is. Others say how little was sent.
	if gap := now.Sub(m.arrived); h.kind != frameProbe && h.id == m.message && gap > 0 && gap < stallGap {
		m.tally.Busy += uint32(gap.Microseconds())
	}
	m.message, m.arrived = h.id, now
	m.tally.Received++
	m.tally.Bytes += uint32(size)
	return ahead > 1
}

// reporter gathers what the next report to a peer will say.
type reporter struct {
	meter
	done       []uint32
	unfinished []heardOf
	// owed is set while timer runs, and due once the report is worth a packet of its own.
	owed, due bool
	timer     *time.Timer
}

type heardOf struct {
	message uint32
	at      time.Time
}

// note records what a packet did for its message.
func (r *reporter) note(message uint32, whole bool, now time.Time) {
	r.unfinished = slices.DeleteFunc(r.unfinished, func(h heardOf) bool { return h.message == message })
	switch {
	case whole && len(r.done) < 2*maxDone: // past either limit, the sender will probe
		r.done = append(r.done, message)
	case !whole && len(r.unfinished) < maxGaps:
		r.unfinished = append(r.unfinished, heardOf{message, now})
	}
}

// oweReport notes a bulk packet. Its sender hears at once only if it may have to send something again.
func (t *Transport) oweReport(a *arrival, h shardHeader, progress progress) {
	p, r := a.peer, &a.inbox.reporter
	p.mu.Lock()
	skipped := r.count(a.counter, h, len(a.frame)+sealOverhead, a.at)
	if progress != wasWhole || h.kind == frameProbe {
		r.note(h.id, progress != unfinished, a.at)
	}
	urgent := h.kind == frameProbe || h.kind == frameLastShard && progress == unfinished || skipped && !p.far || len(r.done) == maxDone
	if !r.owed {
		t.scheduleReport(p, r)
	}
	p.mu.Unlock()
	if urgent {
		t.reportNow(p, r)
	}
}

// scheduleReport starts the wait for a ride. The caller holds p.mu.
func (t *Transport) scheduleReport(p *peer, r *reporter) {
	if r.owed = true; r.timer == nil {
		r.timer = time.AfterFunc(reportDelay, func() {
			heap.GrowStack()
			t.Gather(func() { t.reportNow(p, r) })
		})
	} else {
		r.timer.Reset(reportDelay)
	}
}

func (t *Transport) reportNow(p *peer, r *reporter) {
	p.mu.Lock()
	r.due = r.owed
	due := r.due
	p.mu.Unlock()
	if due {
		t.control.resume(p)
	}
}

// takeReport returns the report that is owed to p, if it is due or has a ride.
func (t *Transport) takeReport(p *peer, ride bool, now time.Time) []byte {
	p.mu.Lock()
	from := p.inbox
	if from == nil || !from.reporter.owed || !ride && !from.reporter.due {
		p.mu.Unlock()
		return nil
	}
	r := &from.reporter
	out := report{Tally: r.tally, Echo: r.echo, Held: stamp(max(now.Sub(r.arrived), 0).Microseconds()), Done: r.done}
	unfinished := slices.Clone(r.unfinished)
	r.unfinished = slices.DeleteFunc(r.unfinished, func(h heardOf) bool { return now.Sub(h.at) > lackingFor-reportDelay })
	if r.done, r.owed, r.due = nil, false, false; len(r.unfinished) > 0 {
		t.scheduleReport(p, r)
	} else {
		r.timer.Stop()
	}
	p.mu.Unlock()
	out.Behind = len(unfinished) > 0 && (udp.HasUnread(t.sockets.conns[bulkClass]) || t.readingBulk.Load())
	// The gaps are read last, so that they name no shard which the tally has counted.
	for _, h := range unfinished {
		out.Gaps = t.assemblers[bulkClass].appendGaps(out.Gaps, from, h.message)
	}
	return codec.Marshal(&out)
}

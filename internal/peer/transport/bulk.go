package transport

import (
	"context"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/peer/udp"
)

const (
	// maxQueuedBytes counts a payload once for each peer that it is going to, though they share its memory.
	maxQueuedBytes = 256 << 20
	maxBurstShards = udp.MaxRun/MaxPacketSize - 1 // leaves room for a probe
	burstTime      = time.Millisecond
	expiryInterval = 250 * time.Millisecond
)

// burst is what one system call sends: shards of one message, a probe, or both.
type burst struct {
	peer    *peer
	session *session
	source  *source
	shards  []shardID
	probe   bool
	round   uint8
}

// bulkSender sends bulk messages one after another, by urgency and then by age. A peer whose own
// pace, silence or missing session holds its messages back is passed over.
type bulkSender struct {
	t       *Transport
	ceiling float64 // bytes a second
	wake    wait.Signal

	mu     sync.Mutex // never held while coding, sealing or writing
	active map[*peer]struct{}
	order  uint64
	pacer  pacer

	// Used only by run.
	writer  *udp.Writer
	buffer  []byte
	shards  []shardID
	sharder sharder
}

func newBulkSender(t *Transport, bitsPerSecond int64) *bulkSender {
	return &bulkSender{
		t: t, ceiling: float64(bitsPerSecond) / 8, wake: wait.NewSignal(), active: map[*peer]struct{}{},
		writer: udp.NewWriter(t.sockets[bulkLane]),
		buffer: make([]byte, 0, udp.MaxRun), shards: make([]shardID, 0, maxBurstShards),
	}
}

func (b *bulkSender) enqueue(ctx context.Context, p *peer, src *source, urgency Urgency) {
	x := &transfer{wantedBy: ctx, source: src, urgency: urgency, advanced: time.Now()}
	x.restart()
	b.mu.Lock()
	defer b.mu.Unlock()
	b.order++
	x.order, x.id = b.order, p.messageIDs[bulkLane].Add(1)
	p.bulk.add(x)
	b.active[p] = struct{}{}
	for p.bulk.overfull() {
		b.t.counters.bulkDropped.Add(p.bulk.shed())
	}
	for longest, total := b.backlog(); total > maxQueuedBytes; longest, total = b.backlog() {
		b.t.counters.bulkDropped.Add(longest.shed())
	}
	b.wake.Raise()
}

func (b *bulkSender) backlog() (longest *bulkQueue, total int) {
	for p := range b.active {
		total += p.bulk.bytes
		if longest == nil || p.bulk.bytes > longest.bytes {
			longest = &p.bulk
		}
	}
	return longest, total
}

// resume follows a handshake. A peer that restarted has lost whatever it was sent.
func (b *bulkSender) resume(p *peer, restarted bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	p.bulk.unanswered = time.Time{}
	if restarted {
		p.bulk.path = newPath(p.far)
		for _, x := range p.bulk.transfers {
			x.restart()
		}
	}
	b.wake.Raise()
}

func (b *bulkSender) expectedLoss(p *peer) float64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return p.bulk.path.loss()
}

func (b *bulkSender) onReport(p *peer, r report, now time.Time) {
	roundTrip := time.Duration(max(int32(b.t.stamp(now)-r.echo), 1)) * time.Microsecond
	b.mu.Lock()
	defer b.mu.Unlock()
	q := &p.bulk
	if q.silent(now) {
		b.wake.Raise()
	}
	q.unanswered = time.Time{}
	q.path.observe(r.tally, roundTrip, now, b.ceiling)
	switch r.progress {
	case complete:
		b.t.counters.bulkDelivered.Add(q.remove(func(x *transfer) bool { return x.id == r.id }))
	case lacking:
		for _, x := range q.transfers {
			if x.id == r.id && x.repair(r, now) {
				b.t.counters.bulkRepairs.Add(1)
				b.wake.Raise()
			}
		}
	case arriving:
	}
}

func (b *bulkSender) run(ctx context.Context) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for ctx.Err() == nil {
		next, wakeAt := b.schedule(time.Now())
		if next.peer != nil {
			b.send(next)
			continue
		}
		if wakeAt.IsZero() {
			timer.Stop()
		} else {
			timer.Reset(time.Until(wakeAt))
		}
		select {
		case <-ctx.Done():
		case <-b.wake:
		case <-timer.C:
		}
	}
}

// schedule returns a burst to send now, or else when to ask again, which is zero when idle.
func (b *bulkSender) schedule(now time.Time) (next burst, wakeAt time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.expire(now)
	if len(b.active) == 0 {
		return burst{}, time.Time{}
	}
	wakeAt = now.Add(expiryInterval)
	ready := func(at time.Time) bool {
		wakeAt = earlier(wakeAt, at)
		return !at.After(now)
	}
	var first *transfer
	for p := range b.active {
		s := b.t.sessionFor(p, now)
		if s == nil {
			continue
		}
		send, probe := p.bulk.next(now)
		if probe != nil && ready(probe.probeAt) {
			probe.probed(now)
			return burst{peer: p, session: s, source: probe.source, probe: true, round: probe.round}, now
		}
		if send != nil && ready(later(b.pacer.next, p.bulk.pacer.next)) && (first == nil || send.before(first)) {
			first, next = send, burst{peer: p, session: s}
		}
	}
	if first != nil {
		b.fill(&next, first, now)
	}
	return next, wakeAt
}

func (b *bulkSender) expire(now time.Time) {
	for p := range b.active {
		p.bulk.remove(func(x *transfer) bool { return x.wantedBy.Err() != nil })
		b.t.counters.bulkDropped.Add(p.bulk.remove(func(x *transfer) bool { return x.hopeless(now) }))
		if len(p.bulk.transfers) == 0 {
			delete(b.active, p)
		}
	}
}

// fill takes as many of a transfer's shards as the peer's rate allows in one go, and pays for them.
func (b *bulkSender) fill(next *burst, x *transfer, now time.Time) {
	q := &next.peer.bulk
	rate := q.path.rate(now, b.ceiling)
	limit := min(max(int(rate*burstTime.Seconds())/MaxPacketSize, 1), maxBurstShards)
	next.source, next.round = x.source, x.round
	next.shards = x.take(b.shards[:0], limit, q.path.loss(), now)
	if next.probe = !x.sending(); next.probe {
		x.probed(now)
	}
	bytes := len(next.shards) * x.packetSize()
	q.pacer.spend(bytes, rate, now)
	b.pacer.spend(bytes, b.ceiling, now)
	if q.unanswered.IsZero() {
		q.unanswered = now
	}
}

func (b *bulkSender) send(next burst) {
	p, s, sent := next.peer, next.session, b.t.stamp(time.Now())
	buffer, packets := b.buffer[:0], len(next.shards)
	for _, id := range next.shards {
		start := len(buffer)
		buffer = b.t.beginPacket(buffer, p, s, bulkLane)
		buffer = s.seal(b.sharder.appendFrame(buffer, next.source, id, sent), start)
	}
	if next.probe {
		start := len(buffer)
		probe := shardHeader{kind: frameProbe, envelope: next.source.envelope, shardID: shardID{index: next.round}, sent: sent}
		buffer = s.seal(probe.append(b.t.beginPacket(buffer, p, s, bulkLane)), start)
		packets++
	}
	b.t.counters.bulkPacketsSent.Add(uint64(packets))
	b.t.counters.sent(p, len(buffer))
	refused := b.writer.Write(udp.Run{Data: buffer, PacketSize: next.source.packetSize(), Addr: p.addr.Load()})
	b.t.counters.sendErrors.Add(uint64(refused))
}

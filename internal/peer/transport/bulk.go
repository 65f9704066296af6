package transport

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/peer/udp"
)

const (
	// maxQueuedBytes counts a payload once for each peer that it is going to, though they share its memory.
	maxQueuedBytes = 256 << 20
	maxBurstShards = udp.MaxRun / BasePacketSize
	burstTime      = time.Millisecond
	expiryInterval = 250 * time.Millisecond
	// expiryGap keeps a long queue from being searched for each burst.
	expiryGap = 5 * time.Millisecond
	// farRun is the most packets for another region that cross the kernel as one.
	farRun = 4
)

// burst is what one system call sends: shards of one message, or with none a probe.
type burst struct {
	peer    *peer
	session *session
	source  *source
	shards  []shardID
	last    bool // of the message's round
	// run is how many of its packets may cross the kernel as one.
	run  int
	sent stamp
}

// bulkSender sends bulk messages one after another, by urgency and then by age. A peer whose own
// pace, silence or missing session holds its messages back is passed over.
type bulkSender struct {
	t       *Transport
	ceiling float64 // bytes a second
	wake    wait.Signal
	timer   *time.Timer // set under mu

	mu      sync.Mutex // never held while coding, sealing or writing
	active  map[*peer]struct{}
	order   uint64
	pacer   pacer
	expired time.Time

	// Used only by run.
	writer  packetWriter
	buffer  []byte
	shards  []shardID
	runs    []udp.Run
	sharder sharder
}

func newBulkSender(t *Transport, bitsPerSecond int64) *bulkSender {
	return &bulkSender{
		t: t, ceiling: float64(bitsPerSecond) / 8, wake: wait.NewSignal(), timer: time.NewTimer(0), active: map[*peer]struct{}{},
		writer: t.sockets.writers[bulkClass],
		buffer: make([]byte, 0, udp.MaxRun), shards: make([]shardID, 0, maxBurstShards),
	}
}

func (b *bulkSender) enqueue(p *peer, src *source, e errand) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if src.size >= worthSizing {
		b.probeSizes(p, time.Now())
		src.cutFor(p.bulk.path.mtu.confirmed)
	}
	b.add(p, src, e)
}

func (b *bulkSender) add(p *peer, src *source, e errand) {
	x := &transfer{source: src, errand: e, advanced: time.Now()}
	x.restart()
	b.order++
	x.order, x.id = b.order, p.messageIDs[bulkClass].Add(1)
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

// pathTo returns a copy of what is known of the link to a peer.
func (b *bulkSender) pathTo(p *peer) path {
	b.mu.Lock()
	defer b.mu.Unlock()
	p.bulk.path.lossPrior = p.inboundLoss()
	return p.bulk.path
}

func (b *bulkSender) onReport(p *peer, r *report, now time.Time) {
	roundTrip := max(b.t.stamp(now).since(r.Echo+r.Held), time.Microsecond)
	b.mu.Lock()
	defer b.mu.Unlock()
	q := &p.bulk
	if q.silent(now) {
		b.wake.Raise()
	}
	q.unanswered = time.Time{}
	before := q.path.last
	if q.path.observe(r.Tally, roundTrip, now, b.ceiling); q.path.cutAt.Equal(now) {
		b.t.log.Debug("sending more slowly", "peer", p.ID, "mbit", int(q.path.cutRate*8/1e6), "round_trip", roundTrip,
			"packets", r.Tally.Sent-before.Sent, "arrived", r.Tally.Received-before.Received)
	}
	arrived := func(x *transfer) bool { return slices.Contains(r.Done, x.id) }
	b.settleSizes(p, arrived)
	b.t.counters.bulkDelivered.Add(q.remove(arrived))
	for _, x := range q.transfers {
		if x.repair(r, now) {
			if x.channel != probeChannel {
				b.t.counters.bulkRepairs.Add(1)
				b.t.log.Debug("sending again", "peer", p.ID, "packets", x.lacking)
			}
			b.wake.Raise()
		}
	}
	if len(q.transfers) == 0 {
		delete(b.active, p)
	}
	if len(b.active) == 0 {
		b.timer.Stop()
	}
}

func (b *bulkSender) run(ctx context.Context) {
	for ctx.Err() == nil {
		if next := b.schedule(time.Now()); next.peer != nil {
			b.send(next)
			continue
		}
		select {
		case <-ctx.Done():
		case <-b.wake:
		case <-b.timer.C:
		}
	}
}

// schedule returns a burst to send now, or else sets the timer, unless there is nothing to wait for.
func (b *bulkSender) schedule(now time.Time) (next burst) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if due(&b.expired, now, expiryGap) {
		b.expire(now)
	}
	if len(b.active) == 0 {
		b.timer.Stop()
		return burst{}
	}
	wakeAt := now.Add(expiryInterval)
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
			return burst{peer: p, session: s, source: probe.source, sent: b.t.stamp(now)}
		}
		if send != nil && ready(later(b.pacer.next, p.bulk.pacer.next)) && (first == nil || send.before(first)) {
			first, next = send, burst{peer: p, session: s}
		}
	}
	if first != nil {
		b.fill(&next, first, now)
	} else {
		b.timer.Reset(wakeAt.Sub(now))
	}
	return next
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
	limit := max(min(int(rate*burstTime.Seconds()), udp.MaxRun)/packetSizes[x.class], 1)
	q.path.lossPrior = next.peer.inboundLoss()
	lost := losses{q.path.loss(), q.path.runLoss()}
	if x.channel == probeChannel { // if it is too large, so is its parity
		lost, q.path.doubtful = losses{}, q.path.doubtful+1
	}
	next.shards = x.take(b.shards[:0], limit, lost, now)
	// A queue on this machine drops a run whole. Inside a region a repair is quick, and elsewhere parity must make it good.
	if next.run = len(next.shards); next.peer.far {
		next.run = min(farRun, x.parity)
	}
	next.source, next.last, next.sent = x.source, !x.sending(), b.t.stamp(now)
	x.lastPacket, x.lastSent = uint32(next.peer.counters[bulkClass].Load())+uint32(len(next.shards)), next.sent
	x.probeAt = now.Add(q.path.roundTrip*5/4 + 2*reportDelay)
	bytes := len(next.shards) * x.packetSize()
	q.pacer.spend(bytes, rate, now)
	b.pacer.spend(bytes, b.ceiling, now)
	if q.unanswered.IsZero() {
		q.unanswered = now
	}
}

func (b *bulkSender) send(next burst) {
	p, s, buffer := next.peer, next.session, b.buffer[:0]
	for i, id := range next.shards {
		start, kind := len(buffer), frameShard
		if next.last && i == len(next.shards)-1 {
			kind = frameLastShard
		}
		buffer = b.t.beginPacket(buffer, p, s, bulkClass)
		buffer = s.seal(b.sharder.appendFrame(buffer, kind, next.source, id, next.sent), start)
	}
	if len(next.shards) == 0 {
		probe := shardHeader{kind: frameProbe, envelope: next.source.envelope, sent: next.sent}
		buffer = s.seal(probe.append(b.t.beginPacket(buffer, p, s, bulkClass)), 0)
	}
	b.t.counters.bulkPacketsSent.Add(uint64(max(len(next.shards), 1)))
	b.t.counters.sent(p, len(buffer))

	size := next.source.packetSize()
	b.runs = b.runs[:0]
	for run := range slices.Chunk(buffer, size*max(next.run, 1)) {
		b.runs = append(b.runs, udp.Run{Data: run, PacketSize: size, Addr: p.addr.Load()})
	}
	b.t.counters.sendErrors.Add(uint64(b.writer.Write(b.runs...)))
}

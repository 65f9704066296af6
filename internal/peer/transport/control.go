package transport

import (
	"context"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/peer/erasure"
	"github.com/tollgate-relay/tollgate/internal/peer/udp"
)

const (
	// MaxControlSize is the size of the largest message that Send does not hand to SendBulk.
	MaxControlSize = 16 * maxShardSize

	maxControlMessages = 1024 // queued for one peer
	maxControlBytes    = 1 << 20
	maxHeldMessages    = 64 // queued for a peer with no session
	maxHeldAge         = 2 * time.Second
	maxBatchSize       = MaxControlSize + messageHeaderSize
	// The accepted chances of losing a batch of several packets, and one with an urgent message.
	controlRisk, urgentRisk = 0.006, 0.002
	packetsPerWrite         = 40 // which fit in one run
)

type controlMessage struct {
	data   []byte // with its header
	urgent bool
	queued time.Time
}

// controlQueue is the control messages waiting for one peer.
type controlQueue struct {
	messages []controlMessage
	bytes    int
	listed   bool // in controlSender.ready
}

// trim drops the oldest messages until the queue is within its limits, and returns how many.
func (q *controlQueue) trim(limit int, now time.Time) (dropped uint64) {
	for len(q.messages) > 0 && (len(q.messages) > limit || q.bytes > maxControlBytes || now.Sub(q.messages[0].queued) > maxHeldAge) {
		q.bytes -= len(q.messages[0].data)
		q.messages[0] = controlMessage{}
		q.messages = q.messages[1:]
		dropped++
	}
	return dropped
}

// controlSender sends control messages as soon as its goroutine wakes, or a Gather ends. Those that
// were queued for one peer by then share packets.
type controlSender struct {
	t    *Transport
	wake wait.Signal

	mu    sync.Mutex
	ready []*peer
	// gathering counts the calls of Gather under way.
	gathering int

	sending sync.Mutex // guards the rest
	peers   []*peer
	writer  packetWriter
	buffer  []byte
	runs    []udp.Run
	batch   []byte
	sharder sharder
}

func newControlSender(t *Transport) *controlSender {
	return &controlSender{
		t: t, wake: wait.NewSignal(), writer: t.sockets.writers[controlClass],
		buffer: make([]byte, 0, packetsPerWrite*BasePacketSize),
	}
}

func (c *controlSender) enqueue(p *peer, m controlMessage) {
	c.mu.Lock()
	p.control.messages = append(p.control.messages, m)
	p.control.bytes += len(m.data)
	c.t.counters.controlDropped.Add(p.control.trim(maxControlMessages, m.queued))
	c.mu.Unlock()
	c.resume(p)
}

// resume has the peer's queue looked at.
func (c *controlSender) resume(p *peer) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !p.control.listed {
		p.control.listed = true
		c.ready = append(c.ready, p)
		if c.gathering == 0 {
			c.wake.Raise()
		}
	}
}

// Gather runs work, which must be quick, and then sends the control messages that were queued
// meanwhile. That saves waking a thread to send them.
func (t *Transport) Gather(work func()) {
	c := t.control
	c.mu.Lock()
	c.gathering++
	c.mu.Unlock()
	work()
	c.mu.Lock()
	c.gathering--
	queued := len(c.ready) > 0
	c.mu.Unlock()
	if queued {
		c.sendQueued()
	}
}

func (c *controlSender) run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.wake:
			c.sendQueued()
		}
	}
}

func (c *controlSender) sendQueued() {
	c.sending.Lock()
	defer c.sending.Unlock()
	c.mu.Lock()
	c.peers, c.ready = c.ready, c.peers[:0]
	c.mu.Unlock()
	now := time.Now()
	for _, p := range c.peers {
		s, messages := c.take(p, now)
		if s == nil {
			continue
		}
		if report := c.t.takeReport(p, len(messages) > 0, now); report != nil {
			if hop, header := c.t.detour(p.ID, reportChannel, plainControl); header != nil { // bulk may come by a link that works one way
				c.t.send(hop, forwardChannel, append(header, report...), false)
			} else {
				messages = append(messages, controlMessage{data: appendMessage(nil, reportChannel, report)})
			}
		}
		c.send(p, s, messages)
	}
	c.flush()
}

// take empties the peer's queue, if there is a session to send it on.
func (c *controlSender) take(p *peer, now time.Time) (*session, []controlMessage) {
	c.mu.Lock()
	defer c.mu.Unlock()
	q := &p.control
	q.listed = false
	s := c.t.sessionFor(p, now)
	if s == nil {
		c.t.counters.controlDropped.Add(q.trim(maxHeldMessages, now))
		return nil, nil
	}
	c.t.counters.controlDropped.Add(q.trim(maxControlMessages, now))
	messages := q.messages
	q.messages, q.bytes = nil, 0
	return s, messages
}

// send joins the messages into as few batches as it can.
func (c *controlSender) send(p *peer, s *session, messages []controlMessage) {
	for len(messages) > 0 {
		urgent := false
		for c.batch = c.batch[:0]; len(messages) > 0 && len(c.batch)+len(messages[0].data) <= maxBatchSize; messages = messages[1:] {
			c.batch, urgent = append(c.batch, messages[0].data...), urgent || messages[0].urgent
		}
		fits, parity := len(c.batch) < maxFrameSize, 0
		if urgent || !fits {
			parity = c.parityFor(p, layoutOf(len(c.batch), 0).shards, urgent)
		}
		if fits && parity == 0 {
			c.addPacket(p, s, func(dst []byte) []byte { return append(append(dst, frameMessages), c.batch...) })
		} else {
			c.sendShards(p, s, parity)
		}
	}
}

func (c *controlSender) parityFor(p *peer, shards int, urgent bool) int {
	path, risk := c.t.bulk.pathTo(p), controlRisk
	if urgent {
		risk = urgentRisk
	}
	return erasure.ParityFor(shards, path.loss(), risk)
}

// sendShards sends the batch with parity in place of any repair.
func (c *controlSender) sendShards(p *peer, s *session, parity int) {
	src := newSource(0, [][]byte{c.batch}, 0)
	src.id = p.messageIDs[controlClass].Add(1)
	for i := range src.shards + parity {
		id := shardID{index: uint8(i)}
		if i >= src.shards {
			id = parityShard(0, i-src.shards)
		}
		c.addPacket(p, s, func(dst []byte) []byte { return c.sharder.appendFrame(dst, frameShard, src, id, 0) })
	}
}

func (c *controlSender) addPacket(p *peer, s *session, appendFrame func([]byte) []byte) {
	if cap(c.buffer)-len(c.buffer) < BasePacketSize {
		c.flush()
	}
	start := len(c.buffer)
	c.buffer = s.seal(appendFrame(c.t.beginPacket(c.buffer, p, s, controlClass)), start)
	packet := c.buffer[start:]
	c.t.counters.controlPacketsSent.Add(1)
	c.t.counters.sent(p, len(packet))
	// The shards of a batch are of one size, so inside a region they cross the kernel together, as bulk does.
	addr := p.addr.Load()
	if last := len(c.runs) - 1; last >= 0 && !p.far && c.runs[last].Addr == addr && c.runs[last].PacketSize == len(packet) {
		c.runs[last].Data = c.buffer[start-len(c.runs[last].Data):]
	} else {
		c.runs = append(c.runs, udp.Run{Data: packet, PacketSize: len(packet), Addr: addr})
	}
}

func (c *controlSender) flush() {
	c.t.counters.sendErrors.Add(uint64(c.writer.Write(c.runs...)))
	c.buffer, c.runs = c.buffer[:0], c.runs[:0]
}

package transport

import (
	"bytes"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/codec"
	"github.com/tollgate-relay/tollgate/internal/peer/udp"
)

// arrival is an authentic packet, seen for the first time.
type arrival struct {
	peer    *peer
	session *session
	inbox   *inbox
	header
	frame []byte
	at    time.Time
}

// controlBatch is how many control packets are read at once. If there are backlog of them, the reader is behind.
const controlBatch, backlog = 128, 32

// maxReadAhead is how many batches may be read before any is answered.
const maxReadAhead = 64

// receiveControlRuns has the replies to a batch share packets. Bulk never holds them back like that.
// A queue in the socket is read to its end first, since nothing there can be dropped or go ahead.
func (t *Transport) receiveControlRuns(runs []udp.Run) {
	conn, more := t.sockets.conns[controlClass], false
	if len(runs) > 0 && !runs[0].Arrived.IsZero() {
		t.behind.Store(int64(max(time.Since(runs[0].Arrived), 0)))
	}
	if len(runs) >= backlog {
		t.controlBehind.Lock()
	}
	t.Gather(func() {
		t.receiveRuns(runs)
		if t.readAhead++; len(runs) < controlBatch || t.readAhead >= maxReadAhead || !udp.HasUnread(conn) {
			t.readAhead, more = 0, t.afterBatch()
		}
	})
	if len(runs) >= backlog {
		t.controlBehind.Unlock()
	}
	for more && !udp.HasUnread(conn) {
		t.Gather(func() { more = t.afterBatch() })
	}
}

// receiveBulkRuns leaves the cores to control packets while those are behind. Payloads
// that wait slow their senders down, while gossip that waits makes this relay refuse proposers.
func (t *Transport) receiveBulkRuns(runs []udp.Run) {
	t.readingBulk.Store(true)
	defer t.readingBulk.Store(false)
	t.controlBehind.Lock()
	t.controlBehind.Unlock() //nolint:staticcheck // it only waits
	t.receiveRuns(runs)
	for t.afterBatch() && !udp.HasUnread(t.sockets.conns[bulkClass]) { // the call is the work
	}
}

func (t *Transport) receiveRuns(runs []udp.Run) {
	var received, rejected uint64
	for _, run := range runs {
		now := time.Now()
		for packet := range run.Packets() {
			received++
			if !t.receivePacket(packet, now) {
				rejected++
			}
		}
	}
	t.counters.packetsReceived.Add(received)
	t.counters.packetsRejected.Add(rejected)
}

func (t *Transport) receivePacket(packet []byte, now time.Time) bool {
	if h, ok := parseHeader(packet); ok {
		a, authentic := t.open(h, packet, now)
		return authentic && t.receiveFrame(&a)
	}
	g, ok := parseGreeting(packet)
	if !ok {
		return false
	}
	g.noise = bytes.Clone(g.noise)
	select {
	case t.laneOf(t.peer(g.from)).greetings <- g:
		return true
	default:
		return false
	}
}

// open decrypts a packet in place, and refuses forgeries and replays.
func (t *Transport) open(h header, packet []byte, now time.Time) (a arrival, ok bool) {
	p := t.peer(h.from)
	if p == nil {
		return a, false
	}
	p.mu.Lock()
	s, _ := p.find(h.sessionID)
	p.mu.Unlock()
	a = arrival{peer: p, session: s, header: h, at: now}
	var err error
	if s != nil {
		a.frame, err = s.receive.Open(packet[headerSize:headerSize], packet[:headerSize], packet[headerSize:], nil)
	}
	if s == nil || err != nil {
		t.nudge(p, now)
		return a, false
	}
	fresh, confirmed, restarted := p.admit(&a)
	if confirmed {
		t.established(p, restarted)
	}
	return a, fresh
}

// admit records an authentic packet. The first on a candidate's keys confirms it as a session.
func (p *peer) admit(a *arrival) (fresh, confirmed, restarted bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	s, established := p.find(a.session.id)
	if s != a.session {
		return false, false, false // dropped while the packet was being decrypted
	}
	if !established {
		confirmed, restarted = true, p.adopt(s)
	}
	a.inbox = p.inbox
	seen := &a.inbox.packets[a.class]
	ahead := a.counter - seen.highest // huge for a late packet
	if !seen.add(a.counter) {
		return false, confirmed, restarted
	}
	if a.class == controlClass && ahead <= longGap {
		p.inbound.add(float64(ahead-1), float64(ahead), lossMemory)
		p.fromRegion.add(float64(ahead-1), float64(ahead))
	}
	if a.class == controlClass {
		p.tally.add(ahead)
	}
	p.heard = a.at
	return true, confirmed, restarted
}

func (t *Transport) receiveFrame(a *arrival) bool {
	if a.class == controlClass && a.frame[0] == frameMessages {
		return t.receiveMessages(a, bytes.Clone(a.frame[1:]))
	}
	h, shard, ok := parseShard(a.frame)
	if !ok {
		return false
	}
	msg, progress := t.assemblers[a.class].add(a.inbox, h, shard, a.at)
	if a.class == controlClass {
		return t.receiveMessages(a, msg)
	}
	if t.oweReport(a, h, progress); progress == nowWhole {
		t.handle(a.peer, h.channel, msg)
	}
	return true
}

func (t *Transport) receiveMessages(a *arrival, batch []byte) bool {
	for len(batch) > 0 {
		ch, msg, rest, ok := cutMessage(batch)
		if !ok {
			return false
		}
		batch = rest
		t.handle(a.peer, ch, slices.Clip(msg))
	}
	return true
}

func (t *Transport) handle(from *peer, ch Channel, msg []byte) {
	switch {
	case ch != Repair && ch != reportChannel && from.repairOnly.Load():
	case ch == forwardChannel:
		t.receiveForwarded(from.ID, msg)
	case ch == reportChannel:
		var r report
		if codec.Unmarshal(msg, &r) == nil {
			t.bulk.onReport(from, &r, time.Now())
		}
	case ch < channelCount && t.handlers[ch] != nil:
		t.handlers[ch](from.ID, msg)
	}
}

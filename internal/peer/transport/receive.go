package transport

import (
	"bytes"
	"context"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/roster"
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

// delivery is a whole bulk message waiting for its handler.
type delivery struct {
	from    roster.RelayID
	channel Channel
	msg     []byte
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
	case t.greetings <- g:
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
	if !a.inbox.packets[a.lane].add(a.counter) {
		return false, confirmed, restarted
	}
	p.heard = a.at
	return true, confirmed, restarted
}

func (t *Transport) receiveFrame(a *arrival) bool {
	switch {
	case a.lane == bulkLane:
		return t.receiveBulk(a)
	case a.frame[0] == frameMessages:
		return t.receiveMessages(a)
	case a.frame[0] == frameShard:
		return t.receiveControlShard(a)
	}
	r, ok := parseReport(a.frame)
	if ok {
		t.bulk.onReport(a.peer, r, a.at)
	}
	return ok
}

func (t *Transport) receiveMessages(a *arrival) bool {
	for body := a.frame[1:]; len(body) > 0; {
		ch, msg, rest, ok := cutMessage(body)
		if !ok {
			return false
		}
		t.handle(a.peer.ID, ch, bytes.Clone(msg))
		body = rest
	}
	return true
}

func (t *Transport) receiveControlShard(a *arrival) bool {
	h, shard, ok := parseShard(a.frame)
	if !ok {
		return false
	}
	if msg, whole := t.assemblers[controlLane].add(a.inbox, h, shard, a.at); whole {
		t.assemblers[controlLane].release(len(msg))
		t.handle(a.peer.ID, h.channel, msg)
	}
	return true
}

func (t *Transport) receiveBulk(a *arrival) bool {
	h, shard, ok := parseShard(a.frame)
	if !ok {
		return false
	}
	a.peer.mu.Lock()
	reportDue := a.inbox.meter.count(a.counter, h, len(a.frame)+sealOverhead, a.at)
	r := report{id: h.id, echo: h.sent, tally: a.inbox.meter.tally}
	a.peer.mu.Unlock()
	if h.kind == frameProbe {
		r.round = h.index
		r.progress, r.gaps = t.assemblers[bulkLane].status(a.inbox, h.envelope, a.at)
	} else if msg, whole := t.assemblers[bulkLane].add(a.inbox, h, shard, a.at); whole {
		r.progress = complete
		t.deliveries <- delivery{a.peer.ID, h.channel, msg} // has room for all that the assembler admits
	}
	if r.progress != arriving || reportDue {
		t.counters.bulkPacketsSent.Add(1)
		t.sendFrameNow(a.peer, a.session, r.append(nil))
	}
	return true
}

// deliverBulk runs the handlers of bulk messages, so that a slow one holds up no packet.
func (t *Transport) deliverBulk(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case d := <-t.deliveries:
			t.handle(d.from, d.channel, d.msg)
			t.assemblers[bulkLane].release(len(d.msg))
		}
	}
}

func (t *Transport) handle(from roster.RelayID, ch Channel, msg []byte) {
	if handler := t.handlers[ch]; handler != nil {
		handler(from, msg)
	}
}

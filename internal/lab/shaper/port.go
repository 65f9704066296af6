package shaper

import (
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/peer/udp"
)

const (
	// tick is the shortest time between two alarms of a port. It trades lateness for CPU.
	tick         = 200 * time.Microsecond
	maxHeldBytes = 128 << 20 // on their way to one relay
)

// port takes the packets for one relay, holds them until they are due, and passes them on.
type port struct {
	shaper *Shaper
	relay  Relay
	target *net.UDPAddr
	conn   *net.UDPConn
	alarm  *alarm
	close  func() error
	// in and out are the two directions of the relay's interface.
	in, out link

	mu          sync.Mutex
	random      *rand.Rand
	held        trains   // on their way to the interface
	entered     []*train // in its queue, in order
	heldBytes   int
	lastDue     map[roster.RelayID]time.Time // keeps each sender's packets in order
	alarmAt     time.Time                    // zero when the alarm is off
	writer      *udp.Writer
	stats       Stats
	socketDrops uint32
	lateness    histogram
	// Reused between calls.
	links []*link
	runs  []udp.Run
}

func openPort(s *Shaper, relay Relay, target *net.UDPAddr, seed uint64) (*port, error) {
	conn, err := udp.Listen(relay.Public)
	if err != nil {
		return nil, err
	}
	alarm, err := newAlarm()
	if err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	writer, outlet, err := openOutlet(target)
	if err != nil {
		return nil, errors.Join(err, conn.Close(), alarm.close())
	}
	udp.Coalesce(conn)
	udp.Observe(conn)
	return &port{
		shaper: s, relay: relay, target: target, conn: conn, alarm: alarm,
		close:   sync.OnceValue(func() error { return errors.Join(conn.Close(), alarm.close(), outlet.Close()) }),
		random:  rand.New(rand.NewPCG(seed, uint64(relay.ID))), //nolint:gosec // seeded on purpose
		lastDue: map[roster.RelayID]time.Time{},
		writer:  writer,
	}, nil
}

// openOutlet takes any port, since a relay pays no heed to a packet's source.
func openOutlet(target *net.UDPAddr) (*udp.Writer, io.Closer, error) {
	conn, err := udp.Listen(net.JoinHostPort(target.IP.String(), "0"))
	if err != nil {
		return nil, nil, err
	}
	return udp.Detach(conn)
}

func (p *port) receive(batch int) error {
	return udp.NewReader(p.conn, batch, udp.MaxRun).Each(func(runs []udp.Run) {
		p.mu.Lock()
		defer p.mu.Unlock()
		now := time.Now()
		for _, run := range runs {
			p.socketDrops = max(p.socketDrops, run.Dropped)
			p.admit(run, arrivalTime(run, now))
		}
		p.forward()
	})
}

// arrivalTime counts the wait in the socket's buffer as part of the link's delay, not on top of it.
func arrivalTime(run udp.Run, now time.Time) time.Time {
	if waited := now.Sub(run.Arrived); waited > 0 && waited < time.Second {
		return now.Add(-waited)
	}
	return now
}

// admit decides the fate of each packet of a run.
func (p *port) admit(run udp.Run, arrived time.Time) {
	packets := packetsIn(run)
	p.stats.Packets += packets
	sender := p.shaper.bySource[run.Addr.Port]
	if sender == nil {
		p.stats.Strangers += packets
		return
	}
	if sender.relay.Region != p.relay.Region {
		p.stats.CrossRegionBytes += uint64(len(run.Data))
	}
	var open bool
	switch p.links, open = p.shaper.route(append(p.links[:0], &sender.out), sender.relay, p.relay); {
	case !open:
		p.stats.Cut += packets
	case run.PacketSize+packetOverhead > mtu:
		p.stats.Oversized += packets
	case p.heldBytes > maxHeldBytes:
		p.stats.Overflow += packets
	default:
		p.hold(sender.relay.ID, run, arrived)
	}
}

func packetsIn(run udp.Run) uint64 {
	return uint64((len(run.Data) + run.PacketSize - 1) / max(run.PacketSize, 1))
}

// hold keeps the packets that survive the links. Those due within one tick stay together.
func (p *port) hold(from roster.RelayID, run udp.Run, arrived time.Time) {
	delay, lastDue := p.drawDelay(), p.lastDue[from]
	var current *train
	for packet := range run.Packets() {
		passed, ok := p.cross(len(packet), arrived)
		if !ok {
			continue
		}
		if due := passed.Add(delay); due.After(lastDue) {
			lastDue = due
		}
		if current == nil || lastDue.Sub(current.due) > tick {
			current = newTrain(lastDue, run.PacketSize, len(run.Data))
			p.held.add(current)
		}
		current.data = append(current.data, packet...)
		p.heldBytes += len(packet)
	}
	p.lastDue[from] = lastDue
}

func (p *port) drawDelay() (delay time.Duration) {
	for _, l := range p.links {
		delay += l.Delay + time.Duration(p.random.Float64()*float64(l.Jitter))
	}
	return delay
}

// cross returns when a packet is through every cap, unless it is dropped on the way.
func (p *port) cross(size int, at time.Time) (passed time.Time, ok bool) {
	for _, l := range p.links {
		if at, ok = l.transmit(size+packetOverhead, at); !ok {
			p.stats.Congested++
			return at, false
		}
		if p.random.Float64() < l.Loss {
			p.stats.Lost++
			return at, false
		}
	}
	return at, true
}

func (p *port) forwardOnTime() {
	p.alarm.each(func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.alarmAt = time.Time{}
		p.forward()
	})
}

// forward sends what is due, and sets the alarm for the rest.
func (p *port) forward() {
	now := time.Now()
	for next := p.held.takeDue(now); next != nil; next = p.held.takeDue(now) {
		p.enter(next)
	}
	p.runs = p.runs[:0]
	for _, next := range p.entered {
		late := now.Sub(next.due)
		if late < 0 {
			p.wakeIn(max(-late, tick), now)
			break
		}
		p.lateness.add(late)
		p.stats.LatenessMax = max(p.stats.LatenessMax, late)
		p.runs = append(p.runs, udp.Run{Data: next.data, PacketSize: next.packetSize, Addr: p.target})
	}
	if wait, some := p.held.untilNext(now); some {
		p.wakeIn(max(wait, tick), now)
	}
	p.stats.Overflow += uint64(p.writer.Write(p.runs...))
	for _, sent := range p.entered[:len(p.runs)] {
		p.release(sent)
	}
	p.entered = slices.Delete(p.entered, 0, len(p.runs))
}

// enter puts a train in the queue of the relay's interface. It joins that
// as it arrives, and not when it was sent, since other links are shorter.
func (p *port) enter(arrived *train) {
	packets := packetsIn(udp.Run{Data: arrived.data, PacketSize: arrived.packetSize})
	var fits bool
	if arrived.due, fits = p.in.transmit(len(arrived.data)+int(packets)*packetOverhead, arrived.due); fits {
		p.entered = append(p.entered, arrived)
	} else {
		p.stats.Congested += packets
		p.release(arrived)
	}
}

func (p *port) release(t *train) {
	p.heldBytes -= len(t.data)
	t.recycle()
}

func (p *port) wakeIn(wait time.Duration, now time.Time) {
	if at := now.Add(wait); p.alarmAt.IsZero() || at.Before(p.alarmAt) {
		p.alarmAt = at
		p.alarm.set(wait)
	}
}

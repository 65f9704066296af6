// Package transport carries messages between relays over encrypted UDP, on links that are long and
// lose packets. Control messages leave at once and are never repeated. Bulk messages are paced,
// carry parity and are repaired on request. docs/dev/transport.md has the wire format and the limits.
package transport

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/flynn/noise"
	"golang.org/x/sync/errgroup"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/core/level"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/peer/udp"
)

// Transport is one relay's port and its sessions with its peers.
type Transport struct {
	self      identity
	region    roster.Region
	log       *slog.Logger
	born      time.Time
	sockets   sockets
	handlers  [channelCount]func(from roster.RelayID, msg []byte)
	onRestart func(roster.RelayID)

	peersMu      sync.Mutex // serialises changes to peers
	peers        atomic.Pointer[map[roster.RelayID]*peer]
	peersChanged wait.Signal
	fromRegions  map[roster.Region]*regionLoss // guarded by peersMu
	closed       chan struct{}
	closing      sync.Once

	control      *controlSender
	bulk         *bulkSender
	assemblers   [classCount]*assembler
	first, crowd lane
	counters     counters
	// readingBulk is set while a batch of bulk packets is being handled.
	readingBulk atomic.Bool
	// controlBehind is held while a batch of control packets is handled that has left others waiting.
	controlBehind sync.Mutex
	afterBatch    func() (more bool)
	// readAhead counts the batches of control packets since the last afterBatch.
	readAhead int
	behind    atomic.Int64
}

// Listen binds the port. Nothing is sent or received until Run.
func Listen(config Config) (*Transport, error) {
	if config.BulkBitsPerSecond < 0 {
		return nil, fmt.Errorf("the bulk rate is %d bit/s, and cannot be negative", config.BulkBitsPerSecond)
	}
	public := PublicKey(config.PrivateKey)
	t := &Transport{
		self:         identity{config.Self, noise.DHKey{Private: config.PrivateKey[:], Public: public[:]}, config.Network, cmp.Or(config.Versions, level.Supported())},
		region:       config.Region,
		log:          cmp.Or(config.Logger, slog.New(slog.DiscardHandler)),
		peersChanged: wait.NewSignal(),
		fromRegions:  map[roster.Region]*regionLoss{},
		born:         time.Now(),
		assemblers:   [classCount]*assembler{newAssembler(controlClass), newAssembler(bulkClass)},
		first:        newLane(),
		crowd:        newLane(),
		closed:       make(chan struct{}),
		afterBatch:   func() bool { return false },
	}
	var err error
	if t.sockets, err = openSockets(config.Listen, t.log); err != nil {
		return nil, fmt.Errorf("listening for peers: %w", err)
	}
	t.control = newControlSender(t)
	t.bulk = newBulkSender(t, cmp.Or(config.BulkBitsPerSecond, DefaultBulkBitsPerSecond))
	t.peers.Store(&map[roster.RelayID]*peer{})
	t.SetPeers(config.Peers)
	return t, nil
}

// Addr returns the address that the transport is bound to.
func (t *Transport) Addr() netip.AddrPort {
	addr, _ := t.sockets.conns[controlClass].LocalAddr().(*net.UDPAddr)
	return addr.AddrPort()
}

// Handle sets a channel's handler, before Run. The message belongs to the handler. Handlers run on
// the two goroutines that read packets, one for control and one for bulk, so they must not wait.
func (t *Transport) Handle(ch Channel, handler func(from roster.RelayID, msg []byte)) {
	t.handlers[ch] = handler
}

// AfterBatch sets, before Run, a function to call once the handlers have had all the packets that were read together.
// While it reports that it has more to do it is called again, and new packets are read in between.
func (t *Transport) AfterBatch(finish func() (more bool)) { t.afterBatch = finish }

// Behind returns how long the latest control packet waited to be read, where the system tells.
func (t *Transport) Behind() time.Duration { return time.Duration(t.behind.Load()) }

// HandleRestart sets, before Run, a quick function to call when a peer turns out to have restarted.
func (t *Transport) HandleRestart(handler func(roster.RelayID)) { t.onRestart = handler }

// Run sends and receives until ctx ends, then closes the port and returns nil.
func (t *Transport) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return udp.NewReader(t.sockets.conns[bulkClass], 8, udp.MaxRun).Each(t.receiveBulkRuns) })
	if t.sockets.split() {
		group.Go(func() error {
			return udp.NewReader(t.sockets.conns[controlClass], controlBatch, BasePacketSize).Each(t.receiveControlRuns)
		})
	}
	for _, loop := range []func(context.Context){t.control.run, t.bulk.run, t.greet, t.keepWarm} {
		group.Go(func() error { loop(ctx); return nil })
	}

	<-ctx.Done()
	closeErr := t.Close()
	return cmp.Or(group.Wait(), closeErr)
}

// Close releases the port. Run does so too, and closing it twice is harmless.
func (t *Transport) Close() (err error) {
	t.closing.Do(func() {
		close(t.closed)
		err = t.sockets.close()
	})
	return err
}

// SetPeers replaces the set of peers. One whose entry is unchanged keeps its session.
func (t *Transport) SetPeers(peers []Peer) {
	t.peersMu.Lock()
	defer t.peersMu.Unlock()
	table := make(map[roster.RelayID]*peer, len(peers))
	for _, config := range peers {
		if config.ID == t.self.id {
			continue
		}
		p := t.peer(config.ID)
		if p == nil || p.Key != config.Key || p.Address != config.Address || p.Region != config.Region {
			if t.fromRegions[config.Region] == nil {
				t.fromRegions[config.Region] = new(regionLoss)
			}
			p = newPeer(config, config.Region != t.region, t.fromRegions[config.Region])
		}
		p.Warm = config.Warm
		p.first.Store(config.First)
		p.repairOnly.Store(config.RepairOnly)
		table[p.ID] = p
	}
	t.peers.Store(&table)
	t.peersChanged.Raise()
}

// Send queues a copy of a control message. It never blocks. The message arrives once or not at
// all, in any order. One over MaxControlSize goes as urgent bulk. One for a relay that is not a
// peer, such as this one, is dropped.
func (t *Transport) Send(to roster.RelayID, ch Channel, msg []byte) { t.send(to, ch, msg, false) }

// SendUrgent is Send for a message whose loss would cost a round trip. On a link
// that loses packets it goes with parity, however small it is.
func (t *Transport) SendUrgent(to roster.RelayID, ch Channel, msg []byte) { t.send(to, ch, msg, true) }

func (t *Transport) send(to roster.RelayID, ch Channel, msg []byte, urgent bool) {
	how := plainControl
	if urgent {
		how = urgentControl
	}
	if hop, header := t.detour(to, ch, how); header != nil {
		to, ch, msg = hop, forwardChannel, append(header, msg...)
	}
	switch p := t.peer(to); {
	case p == nil:
		t.counters.controlDropped.Add(1)
	case len(msg) > MaxControlSize:
		t.SendBulk(to, ch, [][]byte{bytes.Clone(msg)}, Urgent)
	default:
		t.control.enqueue(p, controlMessage{appendMessage(make([]byte, 0, messageHeaderSize+len(msg)), ch, msg), urgent, time.Now()})
	}
}

// SendBulk queues the concatenation of parts, whose bytes must never change afterwards. It never
// blocks. The message is repaired until it arrives or has got nowhere for five seconds, and one
// that needs a repair is overtaken by later ones.
func (t *Transport) SendBulk(to roster.RelayID, ch Channel, parts [][]byte, urgency Urgency) {
	t.SendBulkContext(context.Background(), to, ch, parts, urgency)
}

// SendBulkContext is SendBulk for a message of which no more is sent once ctx ends.
func (t *Transport) SendBulkContext(ctx context.Context, to roster.RelayID, ch Channel, parts [][]byte, urgency Urgency) {
	t.sendBulk(to, ch, parts, newErrand(ctx, ch, urgency, nil))
}

// SendBulkThen is SendBulk, and unless over is nil runs it on a new goroutine once the message is confirmed or given up.
func (t *Transport) SendBulkThen(to roster.RelayID, ch Channel, parts [][]byte, urgency Urgency, over func()) {
	t.sendBulk(to, ch, parts, newErrand(context.Background(), ch, urgency, over))
}

func (t *Transport) sendBulk(to roster.RelayID, ch Channel, parts [][]byte, e errand) {
	if hop, header := t.detour(to, ch, manner(e.urgency)); header != nil {
		to, ch, parts = hop, forwardChannel, append([][]byte{header}, parts...)
	}
	p, src := t.peer(to), newSource(ch, parts, 0)
	if p == nil || src.size > MaxMessageSize {
		t.counters.bulkDropped.Add(1)
		e.end()
		return
	}
	t.counters.bulkBytesQueued.Add(uint64(src.size))
	t.bulk.enqueue(p, src, e)
}

// RoundTrip returns the time to a peer and back, which is a cautious guess until bulk has gone there.
func (t *Transport) RoundTrip(to roster.RelayID) time.Duration {
	if p := t.peer(to); p != nil {
		return t.bulk.pathTo(p).roundTrip
	}
	return 0
}

// HasPeer reports whether messages can be addressed to a relay.
func (t *Transport) HasPeer(id roster.RelayID) bool { return t.peer(id) != nil }

func (t *Transport) peer(id roster.RelayID) *peer { return (*t.peers.Load())[id] }

func (t *Transport) stamp(now time.Time) stamp { return stamp(now.Sub(t.born).Microseconds()) }

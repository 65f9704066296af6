// Package transport carries messages between relays over encrypted UDP, on links that are long and
// lose packets. Control messages leave at once and are never repeated. Bulk messages are paced,
// carry parity and are repaired on request. docs/transport.md has the wire format and the limits.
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
	closed       atomic.Bool

	control    *controlSender
	bulk       *bulkSender
	assemblers [laneCount]*assembler
	greetings  chan greeting
	deliveries chan delivery
	counters   counters
}

// Listen binds the port. Nothing is sent or received until Run.
func Listen(config Config) (*Transport, error) {
	if config.BulkBitsPerSecond < 0 {
		return nil, fmt.Errorf("the bulk rate is %d bit/s, and cannot be negative", config.BulkBitsPerSecond)
	}
	public := PublicKey(config.PrivateKey)
	t := &Transport{
		self:         identity{config.Self, noise.DHKey{Private: config.PrivateKey[:], Public: public[:]}, config.Network},
		region:       config.Region,
		log:          cmp.Or(config.Logger, slog.New(slog.DiscardHandler)),
		peersChanged: wait.NewSignal(),
		born:         time.Now(),
		assemblers:   [laneCount]*assembler{newAssembler(controlLane), newAssembler(bulkLane)},
		greetings:    make(chan greeting, greetingBacklog),
		deliveries:   make(chan delivery, laneLimits[bulkLane].bytes/laneLimits[bulkLane].overhead),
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
	addr, _ := t.sockets[controlLane].LocalAddr().(*net.UDPAddr)
	return addr.AddrPort()
}

// Handle sets a channel's handler, before Run. The message belongs to the handler. Control messages
// are handled on the goroutines that read packets, so their handlers must be quick. Bulk messages
// are handled one at a time on another goroutine, so calls may overlap.
func (t *Transport) Handle(ch Channel, handler func(from roster.RelayID, msg []byte)) {
	t.handlers[ch] = handler
}

// HandleRestart sets, before Run, a quick function to call when a peer turns out to have restarted.
func (t *Transport) HandleRestart(handler func(roster.RelayID)) { t.onRestart = handler }

// Run sends and receives until ctx ends, then closes the port and returns nil.
func (t *Transport) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, reader := range t.sockets.readers() {
		group.Go(func() error {
			return reader.Each(func(runs []udp.Run) { t.Gather(func() { t.receiveRuns(runs) }) })
		})
	}
	for _, loop := range []func(context.Context){t.control.run, t.bulk.run, t.answerGreetings, t.deliverBulk, t.keepWarm} {
		group.Go(func() error { loop(ctx); return nil })
	}

	<-ctx.Done()
	closeErr := t.Close()
	return cmp.Or(group.Wait(), closeErr)
}

// Close releases the port. Run does so too, and closing it twice is harmless.
func (t *Transport) Close() error {
	if t.closed.Swap(true) {
		return nil
	}
	return t.sockets.close()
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
			p = newPeer(config, config.Region != t.region)
		}
		p.Warm = config.Warm
		table[p.ID] = p
	}
	t.peers.Store(&table)
	t.peersChanged.Raise()
}

// Send queues a copy of a control message. It never blocks. The message arrives once or not at
// all, in any order. One over MaxControlSize goes as urgent bulk. One for a relay that is not a
// peer, such as this one, is dropped.
func (t *Transport) Send(to roster.RelayID, ch Channel, msg []byte) {
	switch p := t.peer(to); {
	case p == nil:
		t.counters.controlDropped.Add(1)
	case len(msg) > MaxControlSize:
		t.SendBulk(to, ch, [][]byte{bytes.Clone(msg)}, Urgent)
	default:
		t.control.enqueue(p, controlMessage{ch, bytes.Clone(msg), time.Now()})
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
	p, src := t.peer(to), newSource(ch, parts)
	if p == nil || src.size > MaxMessageSize {
		t.counters.bulkDropped.Add(1)
		return
	}
	t.bulk.enqueue(ctx, p, src, urgency)
}

// HasPeer reports whether messages can be addressed to a relay.
func (t *Transport) HasPeer(id roster.RelayID) bool { return t.peer(id) != nil }

func (t *Transport) peer(id roster.RelayID) *peer { return (*t.peers.Load())[id] }

func (t *Transport) stamp(now time.Time) stamp { return stamp(now.Sub(t.born).Microseconds()) }

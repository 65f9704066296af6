// Package node is one relay's protocol as a pure state machine.
//
// A Node has no sockets, files, goroutines or clock. Step takes an event and the
// time, and returns what the caller must send, store and answer: see events.go and
// effects.go. Through package membership, relay drives it for real and sim from a seed.
//
// Start with package window, which holds the auctions. To follow a bid, read admit.go,
// turn.go, launch.go, custody.go and vote.go. To follow a proposer, read packages headers
// and delivery. What makes their answers
// safe is in packages gossip, recovery and handover.
package node

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/admission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/delivery"
	"github.com/tollgate-relay/tollgate/internal/core/gossip"
	"github.com/tollgate-relay/tollgate/internal/core/headers"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/membership/handover"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/netclock"
	"github.com/tollgate-relay/tollgate/internal/core/recovery"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/window"
)

// Config is what a Node is told when its relay starts.
type Config struct {
	Roster       *roster.Roster
	Self         roster.RelayID
	SlotDuration time.Duration
	// CloseAt, if set, is how long after its slot starts an auction takes bids.
	CloseAt *time.Duration
	// LaunchBytesPerSecond paces the new payload bytes that a region launches.
	LaunchBytesPerSecond int
	// ChainSlot is the slot that the beacon nodes said was on sale.
	ChainSlot auction.Slot
	// Saved is what the disk holds. DiskCurrent is set if the machine's memory confirms that it has not been put back.
	Saved       Durable
	DiskCurrent bool
	// Seed must differ from one start to the next.
	Seed uint64
}

// Time is a reading of a relay's two clocks.
type Time struct {
	// Mono counts from any origin at a steady rate, through pauses and suspends.
	Mono time.Duration
	// Wall is the time since the chain's genesis. It may be wrong, and may jump.
	Wall time.Duration
}

// Node is not safe for concurrent use.
type Node struct {
	*host.Host
	config Config

	window   *window.Window
	clock    *netclock.Clock
	gossip   *gossip.Gossip
	headers  *headers.Server
	recovery *recovery.Recovery
	handover *handover.Handover
	// Whether the disk takes payloads and a beacon node takes blocks.
	writable, feedConnected bool

	sources   *admission.Sources
	early     []*admission.Waiting
	uploading map[host.RequestID]*admission.Waiting
	launches  []*launch
	duties    []*duty
	lots      []*lot
	records   map[auction.Hash]*record
	delivery  *delivery.Deliverer
	counts    Counts
}

// New starts a node. It needs a Tick at once.
func New(config Config, now Time) *Node {
	h := host.New(config.Roster, config.Self, config.SlotDuration, config.Seed, now.Mono)
	n := &Node{
		config:    config,
		Host:      h,
		records:   map[auction.Hash]*record{},
		clock:     netclock.New(h.Self.Voter),
		writable:  true,
		sources:   admission.NewSources(),
		uploading: map[host.RequestID]*admission.Waiting{},
	}
	if slot := config.ChainSlot; slot > 0 {
		n.clock.Expect(now.Mono, min(max(now.Wall, h.SlotStart(slot-1)), h.SlotStart(slot)))
	}
	n.recovery = recovery.New(h, recovering{n}, config.Saved.Recovery, config.ChainSlot)
	n.handover = handover.New(h, n.recovery, config.Saved.Paxos)
	n.window = window.New(h, n.windowMoved)
	n.gossip = gossip.New(h, n.window, n.clock, gossiped{n})
	n.headers = headers.New(h, n.window, n.gossip, n.foreign)
	n.delivery = delivery.New(h, n.window, forDelivery{n})
	return n
}

func (n *Node) tick() {
	n.Woke()
	n.gossip.Tick()
	n.recovery.Tick()
	n.handover.Tick()
	n.tickAdmission()
	n.tickLaunches()
	n.tickDuties()
	n.headers.Update()
	n.delivery.Tick()
}

func (n *Node) handle(from host.Route, m message.Message) {
	switch m := m.(type) {
	case *message.Pull:
		n.gossip.OnPull(from, m)
	case *message.State:
		n.gossip.OnState(from, m)
		n.headers.Update()
	case *message.Reorg:
		n.gossip.OnReorg(m)
	case *message.Stored:
		n.gossip.OnStored(m)
	case *message.Want:
		n.onWant(from, m)
	case *message.Turn:
		n.onTurn(m)
	case *message.Launch:
		n.onLaunch(from, m)
	case *message.Held:
		n.onHeld(from.Peer, m)
	case *message.Receipt:
		n.onReceipt(m)
	case *message.Vote:
		n.onVote(from, m)
	case *message.Prepare:
		n.handover.OnPrepare(from, m)
	case *message.Promise:
		n.handover.OnPromise(from, m)
	default:
		n.delivery.Receive(from, m)
	}
}

func (n *Node) handleCargo(from host.Route, m message.Message, cargo Cargo) {
	switch m := m.(type) {
	case *message.Copy:
		n.onCopy(from, m, cargo)
	default:
		n.delivery.ReceivePayload(from, m, cargo.Bid)
	}
}

func (n *Node) begin(now Time) { n.Begin(now.Mono, now.Wall, n.clock.Now(now.Mono, now.Wall)) }

func (n *Node) finish() []host.Effect { return n.Finish(n.handle) }

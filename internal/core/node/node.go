// Package node is one relay's protocol as a pure state machine.
//
// A Node has no sockets, files, goroutines or clock. Each exported method is an
// event: it takes the time, and returns what the caller must send, store and
// answer. Through package succession, relay drives it for real and sim from a seed.
//
// Start with window.go, which holds the state. To follow a bid, read admit.go,
// turn.go, launch.go, custody.go and vote.go. To follow a proposer, read serve.go,
// deliver.go, search.go, claim.go, publish.go and rejection.go. What makes their answers
// safe is in gossip.go, recovery.go, rollcall.go and handover.go. follow.go has what only followers need.
package node

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/admission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/freshness"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/netclock"
	"github.com/tollgate-relay/tollgate/internal/core/paxos"
	"github.com/tollgate-relay/tollgate/internal/core/peers"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/tips"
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
	// DiskSlot is the slot last saved by SaveSlot, as the disk has it now.
	DiskSlot auction.Slot
	// ChainSlot is the slot that the beacon nodes said was on sale.
	ChainSlot auction.Slot
	// Pact is the one last saved by SavePact, as the disk has it now.
	Pact paxos.Pact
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

// Ticket names a client's request. Each gets exactly one Answer.
type Ticket = admission.Ticket

const forever = time.Duration(math.MaxInt64)

// Node is not safe for concurrent use.
type Node struct {
	config Config
	roster *roster.Roster
	self   roster.Member
	random *rand.Rand
	boot   uint64

	// The clocks at the current event.
	now, wall, networkTime time.Duration

	window    window
	freshness *freshness.Table
	tips      *tips.Table
	peers     *peers.View
	clock     *netclock.Clock
	gossip    gossip
	recovery  recovery
	rollCall  rollCall
	handover  handover
	// Whether the disk takes payloads and a beacon node takes blocks.
	writable, feedConnected bool

	sources    *admission.Sources
	early      []*admission.Waiting
	uploading  map[Ticket]*admission.Waiting
	launches   []*launch
	duties     []*duty
	asks       []headerAsk
	searches   []*search
	deliveries []*delivery
	rejections []*rejection
	counts     Counts

	effects  []Effect
	loopback []message.Message
	wake     time.Duration
}

// New starts a node. It needs a Tick at once.
func New(config Config, now Time) *Node {
	self, _ := config.Roster.Member(config.Self)
	n := &Node{
		config:    config,
		roster:    config.Roster,
		self:      self,
		random:    rand.New(rand.NewPCG(config.Seed, uint64(config.Self))), //nolint:gosec // picks peers, and must replay from a seed
		boot:      config.Seed,
		window:    newWindow(),
		freshness: freshness.NewTable(config.Roster),
		tips:      tips.NewTable(config.Roster, config.Self),
		peers:     peers.NewView(config.Roster, self),
		clock:     netclock.New(self.Voter),
		recovery:  newRecovery(config.DiskSlot, now.Mono),
		rollCall:  newRollCall(config),
		handover:  newHandover(config.Pact),
		writable:  true,
		sources:   admission.NewSources(),
		uploading: map[Ticket]*admission.Waiting{},
		wake:      now.Mono,
	}
	n.gossip = n.newGossip(now.Mono)
	return n
}

// NextWake returns the monotonic time at which Tick is next due. Any event may move it.
func (n *Node) NextWake() time.Duration { return n.wake }

// Tick does whatever has fallen due.
func (n *Node) Tick(now Time) []Effect {
	n.begin(now)
	n.wake = forever
	n.peers.Refresh(n.abilities(), n.now)
	n.tickGossip()
	n.tickRecovery()
	n.tickHandover()
	n.tickAdmission()
	n.tickLaunches()
	n.tickDuties()
	n.tickServing()
	n.tickSearches()
	n.tickDeliveries()
	n.tickRejections()
	return n.finish()
}

// Receive handles a message from a peer.
func (n *Node) Receive(now Time, from roster.RelayID, m message.Message) []Effect {
	n.begin(now)
	n.unwrap(from, m, nil)
	return n.finish()
}

// Arrived handles a message that a peer shipped, now that its payload is in memory.
func (n *Node) Arrived(now Time, from roster.RelayID, m message.Message, cargo Cargo) []Effect {
	n.begin(now)
	n.unwrap(from, m, &cargo)
	return n.finish()
}

func (n *Node) handle(from route, m message.Message) {
	switch m := m.(type) {
	case *message.Pull:
		n.onPull(from, m)
	case *message.State:
		n.onState(from, m)
	case *message.Stored:
		n.onStored(m)
	case *message.Want:
		n.onWant(from, m)
	case *message.Turn:
		n.onTurn(m)
	case *message.Launch:
		n.onLaunch(from, m)
	case *message.Held:
		n.onHeld(from.peer, m)
	case *message.Receipt:
		n.onReceipt(m)
	case *message.Vote:
		n.onVote(from, m)
	case *message.Seek:
		n.emit(Lookup{Seek: *m, asker: from})
	case *message.Found:
		n.onFound(from, m)
	case *message.Fetch:
		n.ship(from, m.Ref, &message.Parcel{}, Urgent)
	case *message.Claim:
		n.onClaim(from, m)
	case *message.ClaimVote:
		n.onClaimVote(from, m)
	case *message.Published:
		n.onPublished(from.peer, m)
	case *message.Parley:
		n.onParley(from, m)
	case *message.Pledge:
		n.onPledge(from, m)
	}
}

func (n *Node) handleCargo(from route, m message.Message, cargo Cargo) {
	switch m := m.(type) {
	case *message.Copy:
		n.onCopy(from, m, cargo)
	case *message.Parcel:
		n.onParcel(cargo.Bid)
	case *message.PublishFor:
		n.submit(from, cargo.Bid, m.Root, m.Block)
	}
}

func (n *Node) begin(now Time) {
	n.now, n.wall, n.networkTime = now.Mono, now.Wall, n.clock.Now(now.Mono, now.Wall)
	clear(n.effects)
	n.effects = n.effects[:0]
}

// finish handles the messages that the node sent itself. Leaving them until now
// means that no handler ever runs in the middle of another.
func (n *Node) finish() []Effect {
	for i := 0; i < len(n.loopback); i++ { //nolint:intrange // handlers append to it
		n.handle(direct(n.self.ID), n.loopback[i])
	}
	clear(n.loopback)
	n.loopback = n.loopback[:0]
	return n.effects
}

func (n *Node) emit(effect Effect) { n.effects = append(n.effects, effect) }

func (n *Node) wakeAt(at time.Duration) { n.wake = min(n.wake, at) }

// due reports whether a timer has run out, and otherwise arranges a Tick for then.
func (n *Node) due(at time.Duration) bool {
	if n.now < at {
		n.wakeAt(at)
	}
	return n.now >= at
}

// after returns the time at which a new timer runs out, and arranges a Tick for then.
func (n *Node) after(wait time.Duration) time.Duration {
	n.wakeAt(n.now + wait)
	return n.now + wait
}

func (n *Node) stamp() message.Stamp { return message.Stamp{Boot: n.boot, At: n.now} }

func (n *Node) slotStart(slot auction.Slot) time.Duration {
	return time.Duration(min(slot, auction.Slot(forever/n.config.SlotDuration/2))) * n.config.SlotDuration
}

// slotOnSale returns the slot being auctioned at a wall time: the one after that in progress.
func (n *Node) slotOnSale(wall time.Duration) auction.Slot {
	if wall < 0 {
		return 0
	}
	return auction.Slot(wall/n.config.SlotDuration) + 1
}

// tooLate reports whether attesters have voted, so that a new block would be orphaned.
func (n *Node) tooLate(slot auction.Slot) bool {
	return n.networkTime > n.slotStart(slot)+n.config.SlotDuration/3
}

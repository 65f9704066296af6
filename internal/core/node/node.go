// Package node is one relay's protocol under one roster, as a pure state machine.
//
// A Node has no sockets, files, goroutines or clock. Step takes an event and the time, and
// returns what the caller must send, store and answer: see events.go. Through package
// membership, relay drives it for real and sim from a seed.
//
// The node builds its parts and routes events to them. Each is a package with its own state. A bid
// goes through admission, replication and gossip, and a proposer through headers and delivery. They
// share packages host and window, and vote only when recovery and handover allow it.
package node

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/admission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/collateral"
	"github.com/tollgate-relay/tollgate/internal/core/delivery"
	"github.com/tollgate-relay/tollgate/internal/core/gossip"
	"github.com/tollgate-relay/tollgate/internal/core/headers"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/lanes"
	"github.com/tollgate-relay/tollgate/internal/core/membership/handover"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/netclock"
	"github.com/tollgate-relay/tollgate/internal/core/notices"
	"github.com/tollgate-relay/tollgate/internal/core/opinions"
	"github.com/tollgate-relay/tollgate/internal/core/recovery"
	"github.com/tollgate-relay/tollgate/internal/core/replication"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/trust"
	"github.com/tollgate-relay/tollgate/internal/core/window"
)

// Config is what a Node is told when its relay starts.
type Config struct {
	Roster *roster.Roster
	Self   roster.RelayID
	// SlotDuration is the first slot's.
	SlotDuration time.Duration
	Retimings    auction.Retimings
	// AttestationsDue and PayloadDue, if set, replace the host's.
	AttestationsDue, PayloadDue func(auction.Slot) time.Duration
	// ParentRootOf does too.
	ParentRootOf func(auction.Opening) auction.Hash
	// Notices and TablesWhole are set together, or not at all.
	Notices     *notices.Board
	TablesWhole func(*roster.Roster) bool
	// HasBuilderKey, if set, says whether the relay can sign envelopes just now.
	HasBuilderKey func() bool
	// Grounds, if set, returns what is known against a bid. An offer has only its key and rank.
	Grounds func(auction.Bid) delivery.Grounds
	// TakesStake, if set, reports whether a bid's header is a debt. It must be safe for concurrent use.
	TakesStake func(*auction.Bid) bool
	// Covers, if set, reports whether a bid is within collateral that its builder may use.
	Covers func(*auction.Rank) bool
	// Lodged must be set with it: see delivery.Deliverer.
	Lodged func(*auction.Rank) trust.Lodging
	// Liens must be too. It returns those in force.
	Liens func() []auction.Pledge
	// CloseAt, if set, says how long after a slot starts its auctions take bids, or gives nil for no limit. It must not block.
	CloseAt func(auction.Slot) *time.Duration
	// BytesPerSecond is how fast payloads are expected to travel, which sets the patience for them.
	BytesPerSecond int
	// ChainSlot is the slot that the beacon nodes said was on sale.
	ChainSlot auction.Slot
	// Saved is what the disk holds.
	Saved Durable
	// Sales are the claims that earlier runs synced, and SalesLost is set if some may be missing.
	Sales     []delivery.KeptSale
	SalesLost bool
	// LaterInstalled says that the operator has installed a later version of the roster.
	LaterInstalled bool
	// FoundBy is the last slot from which voters that all have empty disks may begin by themselves.
	FoundBy auction.Slot
	// Marks are shared with the nodes of the relay's other rosters.
	Marks *recovery.Marks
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

	window      *window.Window
	clock       *netclock.Clock
	admission   *admission.Admission
	replication *replication.Replicator
	lanes       *lanes.Keeper
	collateral  *collateral.Keeper
	gossip      *gossip.Gossip
	headers     *headers.Server
	opinions    *opinions.Panel
	delivery    *delivery.Deliverer
	recovery    *recovery.Recovery
	handover    *handover.Handover
	// Whether the disk takes payloads and a beacon node takes blocks.
	writable bool
	// feed is what the relay's beacon nodes can do.
	feed message.Abilities
}

// Cadence says when slots start, by the schedule in force.
func (c *Config) Cadence() auction.Cadence { return c.Retimings.After(c.SlotDuration) }

// New starts a node. It needs a Tick at once.
func New(config Config, now Time) *Node {
	h := host.New(config.Roster, config.Self, config.SlotDuration, config.Seed, now.Mono)
	h.Cadence = config.Cadence
	if config.AttestationsDue != nil {
		h.AttestationsDue, h.PayloadDue = config.AttestationsDue, config.PayloadDue
	}
	if config.ParentRootOf != nil {
		h.ParentRootOf = config.ParentRootOf
	}
	if config.Notices != nil {
		h.Notices, h.TablesWhole = config.Notices, config.TablesWhole
	}
	n := &Node{Host: h, config: config, clock: netclock.New(h.Self.Voter), writable: true}
	if slot := config.ChainSlot; slot > 0 {
		n.clock.Expect(now.Mono, min(max(now.Wall, h.SlotStart(slot-1)), h.SlotStart(slot)))
	}
	n.recovery = recovery.New(h, recovering{n}, config.Saved.Recovery, config.Marks, config.ChainSlot)
	n.recovery.LaterInstalled, n.recovery.FoundBy = config.LaterInstalled, config.FoundBy
	n.window = window.New(h, n.windowMoved)
	n.collateral = collateral.New(h, n.window, forCollateral{n})
	n.handover = handover.New(h, n.recovery, n.collateral, config.Saved.Paxos)
	n.gossip = gossip.New(h, n.window, n.clock, gossiped{n})
	n.delivery = delivery.New(h, n.window, forDelivery{n})
	n.headers = headers.New(h, n.window, n.gossip, n.foreign, n.delivery.WhyNotDeliver)
	n.opinions = opinions.New(h, n.window, forOpinions{n}, config.TakesStake)
	n.headers.Notes, n.headers.Opinions = n.delivery, n.opinions
	n.replication = replication.New(h, n.window, n.gossip.Visibility, forReplication{n}, config.BytesPerSecond)
	n.lanes = lanes.New(h, n.window, forLanes{n})
	n.gossip.Visibility.Mark = n.lanes.Mark
	if n.delivery.Lodged = config.Lodged; config.ChainSlot > 0 {
		n.delivery.HeardChain(config.ChainSlot)
	}
	n.admission = admission.New(h, admission.Config{
		Window: n.window, Gossip: n.gossip, Replicator: n.replication, Lanes: n.lanes, Foreign: n.foreign, Claimed: n.delivery.Claimed, CloseAt: config.CloseAt,
		MayBePledged: n.mayBePledged, PledgeFailed: n.collateral.Failed,
		WhyNotTake: func(bid auction.Bid) *auction.Refusal { return n.grounds(&bid).WhyNotTake(&bid) },
	})
	n.delivery.Reload(config.Sales, config.Saved.Recovery.Slot)
	if config.SalesLost {
		n.recovery.LoseClaims()
	}
	return n
}

func (n *Node) tick() {
	n.Woke()
	n.gossip.Tick()
	n.recovery.Tick()
	n.handover.Tick()
	n.admission.Tick()
	n.replication.Tick()
	n.collateral.Tick()
	n.lanes.Tick()
	n.opinions.Tick()
	n.headers.Update()
	n.delivery.Tick()
}

func (n *Node) handle(from host.Route, m message.Message) {
	n.gossip.Visibility.Heard(from.Peer, m)
	switch m := m.(type) {
	case *message.Pull:
		n.gossip.OnPull(from, m)
	case *message.State:
		n.gossip.OnState(from, m)
		n.admission.Heard()
		n.headers.Update()
	case *message.Reorg:
		n.gossip.OnReorg(m)
	case *message.Said:
		n.gossip.OnSaid(m)
		n.admission.Heard()
		n.headers.Update()
	case *message.Raised:
		n.gossip.OnRaised(from, m)
	case *message.Stored:
		n.gossip.OnStored(m)
	case *message.Batches:
		n.gossip.MergeCuts(m)
	case *message.Claim:
		n.collateral.OnClaim(from, m)
	case *message.Prepare:
		n.handover.OnPrepare(from, m)
	case *message.Promise:
		n.handover.OnPromise(from, m)
	default:
		n.replication.Receive(from, m)
		n.lanes.Receive(from, m)
		n.admission.Receive(from, m)
		n.opinions.Receive(from, m)
		n.delivery.Receive(from, m)
	}
}

func (n *Node) handlePayload(from host.Route, m message.Message, bid *auction.Bid) {
	switch m := m.(type) {
	case *message.Copy:
		bid = bid.Sequenced(m.Sequence)
		if bid = bid.AsPledged(m.Pledged); bid.Pledged && !n.collateral.Takes(bid) || m.Staged && !n.collateral.Stages(bid) {
			return
		}
		bid = bid.Marked(m.Raises)
		n.delivery.Vouched(bid)
		n.replication.OnCopy(m, bid)
	default:
		n.delivery.ReceivePayload(from, m, bid)
	}
}

func (n *Node) begin(now Time) { n.Begin(now.Mono, now.Wall, n.clock.Now(now.Mono, now.Wall)) }

func (n *Node) finish() []host.Effect {
	effects := n.lanes.Withhold(n.Finish(n.handle))
	n.lanes.HeedNotices()
	return effects
}

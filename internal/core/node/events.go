package node

import (
	"fmt"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/admission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/collateral"
	"github.com/tollgate-relay/tollgate/internal/core/delivery"
	"github.com/tollgate-relay/tollgate/internal/core/headers"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/level"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/paxos"
	"github.com/tollgate-relay/tollgate/internal/core/replication"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// Event is one of the types in this file: something that has happened. During a roster
// change a relay runs two nodes, and an event goes to both unless it is a Request or a Result.
type Event any

// Request is an event from a client. It goes to the node whose roster serves its slot.
type Request interface {
	Asks() (host.RequestID, auction.Slot)
}

// Result is an event that goes only to the node whose effect it reports on.
type Result interface {
	AskedBy() roster.Fingerprint
}

// Step takes in an event, and returns what the caller must do about it.
func (n *Node) Step(now Time, event Event) []host.Effect {
	n.begin(now)
	switch e := event.(type) {
	case Tick:
		n.Peers.Woke(n.Now, n.NextWake())
		n.Peers.Regrade(n.SlotOnSale(n.NetworkTime - n.SlotDuration/6)) // between the last proposer and the next bids
		n.tick()
	case Received:
		n.unwrap(e.From, e.Message, e.Payload)
	case Observed:
		n.feed = abilitiesOf(e.View)
		if n.gossip.Observe(e.View); e.View.Publishes() {
			n.delivery.HeardChain(n.window.Newest())
		}
		n.outdateCheckpoint()

	case Offer:
		n.admission.Offer(admission.Offer(e))
	case Left:
		n.admission.Left(e.Request, e.Bytes, e.Kept)
	case Staged:
		e.Upload.Bid = n.delivery.Mark(e.Upload.Bid)
		n.staged(e)
	case Shipped:
		n.admission.Shipped(e.Bid, e.Bytes)
	case Validated:
		e.Upload.Bid = n.delivery.Mark(e.Upload.Bid)
		n.admission.Validated(e.Request, e.Upload, e.Refusal, e.Work)
	case Simulating:
		n.opinions.Running(e.Bid)
	case Simulated:
		n.opinions.Ran(e.Bid, e.Verdict)
	case Persisted:
		n.replication.Persisted(e.Persist, e.Synced)

	case Header:
		n.headers.Ask(e.Request, e.Query)

	case Served:
		n.delivery.Served(e.Bid, e.Gossiped)
	case Deliver:
		n.delivery.Deliver(e.Request, e.Block, e.Reveal, e.Transit)
	case Leaving:
		n.delivery.Leaving(e.To, e.Ref, e.Takes)
	case Signed:
		n.delivery.Signed(e.Slot, e.Proposer, e.Root)
	case Liened:
		n.collateral.Liened(e.Lien, e.Synced, e.SinceRefill)
	case Sighted:
		n.delivery.Sighted(e.Sighting)
	case Examined:
		n.delivery.Examined(e.Examine, e.Verdict)
	case ReadBack:
		n.delivery.ReadBack(e.Request, e.Slot, e.BlockHash, e.Builder, e.Nth)
	case SaleSynced:
		n.delivery.SaleSynced(e.Keep, e.Synced)
	case Kept:
		n.delivery.Kept(e.Sale)
	case LookedUp:
		n.delivery.LookedUp(e.Lookup, e.OnDisk, e.Staged, e.Delivered)
	case Published:
		n.delivery.Published(e.Publish, e.Verdict, e.Detail)

	case Resume:
		n.Level = e.Level
		n.gossip.Resume(e.Checkpoint)
		n.recovery.Resume(e.Checkpoint.VouchesFrom)
	case Waived:
		n.recovery.Waive(e.Gone)
	case NotInForce:
		n.recovery.NotInForceAt(e.At)
	case TakesOver:
		n.handover.SetFirst(e.From)
		n.Level = e.Level
	case Backed:
		n.handover.Back(e.Successor, e.Viable)
	case Replaced:
		n.handover.Merge(paxos.State{Chosen: e.By})

	case Saved:
		n.handover.Saved(e.Paxos)
		n.recovery.Saved(e.Recovery)
	case Writable:
		n.writable = bool(e)
	case Damaged:
		n.recovery.Damaged(e.Before)
	default:
		panic(fmt.Sprintf("node: %T is not an event", event))
	}
	return n.finish()
}

// Tick says that NextWake has come.
type Tick struct{}

// Received is a message from a peer.
type Received struct {
	From    roster.RelayID
	Message message.Message
	// Payload is the bid whose payload came with it, if any, and is now in memory.
	Payload *auction.Bid
}

// Observed is a new view from this relay's own beacon nodes.
type Observed struct{ View auction.FeedView }

// A bid's path.

// Offer is a builder's bid, of which nothing has been checked yet.
type Offer admission.Offer

func (e Offer) Asks() (host.RequestID, auction.Slot) { return e.Request, e.Key.Slot }

// Left says that some bytes of a bid have gone to its holders while it is uploaded.
type Left struct {
	Request host.RequestID
	Bytes   int
	// Kept in all have been uploaded, and may not leave yet.
	Kept int
}

// Shipped says how many bytes a metered SendPayload sent.
type Shipped struct {
	Bid   *auction.Bid
	Bytes int
}

// Staged says that a Validate has only its slow checks to wait for, and that the bid may be stored meanwhile.
type Staged struct {
	Request host.RequestID
	Upload  replication.Upload
	// Pledge says that only the simulation is left, and that the bid may be served meanwhile if collateral covers it. It may follow a Staged without.
	Pledge bool
}

// Validated reports how a Validate went: with an upload, or with a refusal.
type Validated struct {
	Request host.RequestID
	Upload  replication.Upload
	Refusal *auction.Refusal
	// Work is the time of a core that it took.
	Work time.Duration
}

// Persisted reports how a Persist went.
type Persisted struct {
	Persist replication.Persist
	Synced  bool
}

// Headers.

// Header is a query that the latest snapshot could not answer.
type Header struct {
	Request host.RequestID
	headers.Query
}

func (e Header) Asks() (host.RequestID, auction.Slot) { return e.Request, e.Key.Slot }

// Delivery.

// Served says that a bid's header has been given out, to a client that asked or else to the chain's gossip network.
type Served struct {
	Bid      *auction.Bid
	Gossiped bool
}

// Deliver publishes a signed block. If the answer is to reveal the payload, it
// waits until the block has had a head start, allowing Transit for the answer's journey.
type Deliver struct {
	Request host.RequestID
	Block   delivery.SignedBlock
	Reveal  bool
	Transit time.Duration
}

func (e Deliver) Asks() (host.RequestID, auction.Slot) { return e.Request, e.Block.Key.Slot }

// Leaving says how long the link needs for a payload that a relay awaits.
type Leaving struct {
	To    host.Route
	Ref   auction.Ref
	Takes time.Duration
}

// Signed is a block that bears its proposer's signature, and will not be delivered.
type Signed struct {
	Slot     auction.Slot
	Proposer auction.PublicKey
	Root     auction.Hash
}

// Liened reports how a Lien went.
type Liened struct {
	Lien   collateral.Lien
	Synced bool
	// SinceRefill is how long ago, as the write ended, a voter's list may last have been refilled from this relay's.
	SinceRefill time.Duration
}

// Sighted is one beacon node's answer to a Look.
type Sighted struct{ Sighting delivery.Sighting }

// SaleSynced completes a delivery.Keep. Both rosters' nodes may hear of it, as they share the disk.
type SaleSynced struct {
	Keep   delivery.Keep
	Synced bool
}

// Kept gives back what an earlier run's delivery.Keep has stored.
type Kept struct{ Sale delivery.KeptSale }

// ReadBack fetches a builder's own bid, from any slot.
type ReadBack struct {
	Request   host.RequestID
	Slot      auction.Slot
	BlockHash auction.Hash
	Builder   auction.PublicKey
	// Nth, if set, picks one of its bids for the block, from 1 for the best.
	Nth int
}

func (e ReadBack) Asks() (host.RequestID, auction.Slot) { return e.Request, e.Slot }

// LookedUp reports the bids that a Lookup found on disk.
type LookedUp struct {
	Lookup delivery.Lookup
	// OnDisk are marked valid, and Staged are not.
	OnDisk, Staged []*auction.Bid
	// Delivered is the ID of the bid that the records give for the block, if any.
	Delivered auction.Hash
}

func (e LookedUp) AskedBy() roster.Fingerprint { return e.Lookup.Roster }

// Published reports how a Publish went.
type Published struct {
	Publish delivery.Publish
	Verdict auction.Verdict
	Detail  string
}

func (e Published) AskedBy() roster.Fingerprint { return e.Publish.Roster }

// Examined reports what an Examine found.
type Examined struct {
	Examine delivery.Examine
	Verdict auction.Verdict
}

func (e Examined) AskedBy() roster.Fingerprint { return e.Examine.Roster }

// Recovery and membership.

// Resume is the last checkpoint of the run before. It comes before any other event.
type Resume struct {
	Checkpoint *message.State
	Level      level.Level
}

// Waived is an operator's word that some voters are gone for good.
type Waived struct{ Gone []roster.RelayID }

// NotInForce is proof that the node's roster had not taken over at a monotonic time.
type NotInForce struct{ At time.Duration }

// TakesOver says from which slot on bids are stored under the node's roster, and at which level.
type TakesOver struct {
	From  auction.Slot
	Level level.Level
}

// Backed says which successor the operator wants, if any, and whether a quorum of it is running.
type Backed struct {
	Successor paxos.Handover
	Viable    bool
}

// Replaced is news of a chosen handover that did not come by this roster's gossip.
type Replaced struct{ By paxos.Handover }

// The disk.

// Saved reports that what recovery and the handover asked to have saved is synced.
type Saved Durable

// Writable says whether the disk has room for payloads, so that peers pick other holders if not.
type Writable bool

// Damaged reports that the disk has lost bids during this run.
type Damaged struct {
	// Before, if set, is a slot from which on none was lost.
	Before auction.Slot
}

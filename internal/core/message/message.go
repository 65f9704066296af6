// Package message defines what relays say to each other. Any message may be
// lost, repeated, delayed or reordered. None is modified once sent.
package message

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/freshness"
	"github.com/tollgate-relay/tollgate/internal/core/paxos"
	"github.com/tollgate-relay/tollgate/internal/core/register"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/core/tips"
)

// Message is a pointer to one of the types listed in codec.go.
type Message any

// Stamp is the moment at which a question was asked, on the asker's monotonic
// clock. The answer echoes it, so that the asker knows how old the answer can be.
type Stamp struct {
	// Boot tells the asker's runs apart, since each has a clock of its own.
	Boot uint64
	At   time.Duration
}

// Via carries a message through a third relay when the direct link may be down.
type Via struct {
	From, To roster.RelayID
	Inner    Message
}

// Anti-entropy.

// Pull asks a peer for whatever the sender lacks.
type Pull struct {
	Asked       Stamp
	Auctions    []Known
	TipVersions []int64
}

// Known is what the sender of a Pull has of one auction.
type Known struct {
	Key      auction.Key
	Opened   bool
	Register register.Summary
}

// State answers a Pull. Merged whole, it makes the asker as fresh as the sender.
type State struct {
	Asked Stamp
	// VouchesFrom is the first slot for which the sender remembers all that it
	// has ever voted for.
	VouchesFrom auction.Slot
	// Newest is the highest slot that the sender has heard of, in this run or before.
	Newest    auction.Slot
	Openings  []auction.Opening
	Steps     []Stored
	Claims    []Claimed
	Pact      paxos.Pact
	Tips      []tips.Tip
	Freshness []freshness.Report

	// The rest are hints, which affect speed but never an answer.
	Abilities  Abilities
	Presence   []Presence
	RoundTrips []time.Duration
	Wall       time.Duration
	Network    time.Duration
}

// Abilities says which jobs a voter can do just now.
type Abilities uint8

// The jobs of a voter.
const (
	Answers Abilities = 1 << iota
	Holds
	Publishes
)

// Presence lists the abilities of one region's voters, in roster order.
type Presence struct {
	Voters [roster.MaxVotersPerRegion]Abilities
	Age    time.Duration
}

// Stored is a register's step: a bid that most regions hold.
type Stored struct {
	Bid     auction.Bid
	Reveal  time.Duration
	Holders []roster.RelayID
}

// A bid's path.

// Want tells the region's gate of the best bid waiting at the sender.
type Want struct {
	Key  auction.Key
	Rank auction.Rank
	// Restless asks for a Turn even if none is granted.
	Restless bool
}

// Turn answers a Want. If granted, it lets the receiver launch its best waiting
// bid. If not, it shows that the gate is alive and worth waiting for.
type Turn struct {
	Key     auction.Key
	Granted bool
}

// Launch announces a validated bid, and asks for a Vote.
type Launch struct {
	Asked    Stamp
	Bid      auction.Bid
	Receipts register.Receipts
	// Opening is set until a quorum is known to have it. The entry relay's feed
	// may be the only one on this fork, and no relay can check a proposer without it.
	Opening *auction.Opening
}

// Copy travels with a payload. The receiver passes it on to each of Leads, and
// each lead gets its region to hold it. With no leads, the receiver holds it
// for the sender.
type Copy struct {
	Entry roster.RelayID
	Leads []roster.RelayID
	Bytes int
}

// Held tells a lead whether the sender synced its copy.
type Held struct {
	ID     auction.Hash
	Synced bool
}

// Receipt says that a region holds a bid.
type Receipt struct {
	Slot    auction.Slot
	ID      auction.Hash
	Receipt register.Receipt
}

// Vote says that the sender's register is at least as high as a launched bid.
type Vote struct {
	Asked Stamp
	ID    auction.Hash
	// Stored is set if the sender knows that most regions hold that very bid.
	Stored bool
}

// Delivery.

// Seek asks a voter what it knows of a block.
type Seek struct {
	Asked     Stamp
	Slot      auction.Slot
	BlockHash auction.Hash
}

// Found answers a Seek.
type Found struct {
	Seek Seek
	// OnDisk are the bids that the sender holds, and HeardOf those it may not.
	OnDisk, HeardOf []auction.Bid
	// Sure is set if the sender has run on a sound disk since before the slot
	// opened, and so cannot have lost a copy.
	Sure bool
}

// Fetch asks a holder for a Parcel.
type Fetch struct {
	Ref auction.Ref
}

// Parcel travels with a payload that was asked for.
type Parcel struct{}

// Claim asks a voter to reserve a slot for one signed block.
type Claim struct {
	Asked Stamp
	Slot  auction.Slot
	Root  auction.Hash
	// Probe asks only what the voter has, and reserves nothing.
	Probe bool
}

// Claimed lists the signed blocks for which a slot has been reserved. More than
// one means that voters accepted different blocks, and none will get more votes.
type Claimed struct {
	Slot  auction.Slot
	Roots []auction.Hash
}

// ClaimVote answers a Claim.
type ClaimVote struct {
	Asked   Stamp
	Claimed Claimed
}

// PublishFor travels with a payload, and asks a peer to publish the claimed
// block through its own beacon nodes.
type PublishFor struct {
	Root  auction.Hash
	Block []byte
}

// Published answers a PublishFor.
type Published struct {
	Root    auction.Hash
	Verdict auction.Verdict
	Detail  string
}

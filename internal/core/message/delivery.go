package message

import (
	"bytes"
	"cmp"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

var _ = kinds.Add(&SignedBlock{}, &Locate{}, &Located{}, &Fetch{}, &Fetched{}, &Claim{}, &Claimed{}, &ClaimVote{}, &Serving{}, &Noted{}, &PublishFor{}, &Published{}, &Testimony{}, &Sending{})

// SignedBlock is a blinded block that bears the signature of its auction's proposer.
// As a message, it asks a holder of the payload to deliver the block too.
type SignedBlock struct {
	// Key is the auction whose attributes the block has, its beacon parent and proposer among them.
	Key       auction.Key
	Proposer  auction.PublicKey
	BlockHash auction.Hash
	Seal      auction.Hash
	// Root identifies the beacon block. Two blocks may wrap the same payload.
	Root auction.Hash
	// Bytes is the block itself, for beacon nodes.
	Bytes []byte
	// Worth, from Gloas on, has the values of the bids that are offered at just what the block's bid states.
	Worth auction.Span
}

// Locate asks a relay what it knows of the bids for a block.
type Locate struct {
	Asked     Stamp
	Slot      auction.Slot
	BlockHash auction.Hash
}

// Located answers a Locate.
type Located struct {
	Locate Locate
	// OnDisk are the valid bids that the sender holds as such, and HeardOf the others that it knows to be valid.
	OnDisk, HeardOf []auction.Bid
	// Staged are the copies that it holds unmarked, whose bids may have failed their checks.
	Staged []auction.Bid
	// Served are the IDs of the bids whose headers it gave out before the slot was claimed.
	Served []auction.Hash
	// Delivered is the ID of the bid that its records give for the block, if any.
	Delivered auction.Hash
	// Sure is set if the sender has run on a sound disk since before the slot
	// opened, and so cannot have lost a copy.
	Sure bool
	// Remembers is set if it has run since before the slot opened, so that HeardOf and Served are whole.
	Remembers bool
	// Direct is set if the question came over the asker's own link, whichever way this reply goes.
	Direct bool
	// Partial is set if the bid may be on the disk of a former voter alone, so that no voter's lack of it proves anything.
	Partial bool
	// WholeDisk is set if the sender has lost no copy that it took in the slot, though it may have restarted.
	WholeDisk bool
	// Settled is set if its records have a row for the block that no recording would better.
	Settled bool
	// Boot names its run, and InWindow is set while Served has all that this run gave out.
	Boot     uint64
	InWindow bool
	// Accepted is the ID of the bid that its beacon nodes broadcast, if any.
	Accepted auction.Hash
	// Offers are what the sender can testify of each bid. KeepsNotes is set if they lack nothing that its votes helped to decide.
	Offers     []Offer
	KeepsNotes bool
}

// Offer says how a bid entered, and who may have served it. Two for one bid merge field by field.
type Offer struct {
	Ref auction.Ref
	// Marked is set if an entry relay sent it with Bid.Raises, and Unmarked if one sent it without.
	Marked, Unmarked bool
	// Sequence is the highest that it was sent with, and a firm bid's is the highest of all. Zero is unknown.
	Sequence uint64
	// Servers sent a Serving before the slot was claimed.
	Servers []Server
}

// Server is one run of a relay.
type Server struct {
	Relay roster.RelayID
	Boot  uint64
}

// Serving tells a voter that the sender will give out the header of a marked bid.
type Serving struct {
	Asked Stamp
	Key   auction.Key
	Ref   auction.Ref
	Rank  auction.Rank
}

// Noted answers a Serving.
type Noted struct {
	Asked Stamp
	Ref   auction.Ref
	// BeatenFor is the longest ago that the sender can have voted for a better firm bid.
	BeatenFor time.Duration
}

// Fetch asks a holder for a payload.
type Fetch struct {
	Ref auction.Ref
	// ReadBack is set if it is for a builder, and so for no auction or proposer.
	ReadBack bool
}

// Sending answers a read-back's Fetch at once, since the payload may be long in coming. It answers a signed block's if the payload is large.
type Sending struct {
	Ref auction.Ref
	// Takes is set in the second case, and is how long the sender's link needs.
	Takes time.Duration `level:"9"`
}

// Fetched travels with a payload that was asked for.
type Fetched struct {
	ReadBack bool
}

// Claim asks a voter to reserve a proposer's slot for one signed block.
type Claim struct {
	Asked    Stamp
	Slot     auction.Slot
	Proposer auction.PublicKey
	Root     auction.Hash
	// Probe asks only what the voter has, and reserves nothing.
	Probe bool
	Sale  Sale
	// Pledges are the block's bids that the sender does not know to have passed.
	Pledges []auction.Pledge
}

// Sale says which bids a signed block is for.
type Sale struct {
	Root            auction.Hash
	Key             auction.Key
	BlockHash, Seal auction.Hash
	Worth           auction.Span
}

// Claimed lists the signed blocks for which a proposer's slot has been reserved. More than
// one means that voters accepted different blocks, and none will get more votes.
type Claimed struct {
	Slot     auction.Slot
	Proposer auction.PublicKey
	Roots    []auction.Hash
	// Published is set once a beacon node has validated and broadcast a block, which is then the only one listed.
	Published bool
	// Contested is set once the proposer is known to have signed two blocks.
	Contested bool
	// Imported are the blocks whose payloads a beacon node has executed and kept.
	Imported []auction.Hash
	// Suspects are the builders of a block that a quorum's beacon nodes have been given and not imported.
	Suspects []Suspect
	// Sales are those of Roots, until one is published and imported.
	Sales []Sale
	// Cleared is set once a node has found a fault in the suspects' block that is not theirs.
	Cleared bool
	// Signed has a block that the proposer has signed, while none is claimed and no second is known.
	Signed []auction.Hash `level:"9"`
}

// Suspect is a builder whose block may be invalid.
type Suspect struct {
	Builder         auction.PublicKey
	BlockHash, Root auction.Hash
}

// Compare orders suspects by builder, and then by block.
func (s Suspect) Compare(other Suspect) int {
	return cmp.Or(bytes.Compare(s.Builder[:], other.Builder[:]), s.BlockHash.Compare(other.BlockHash), s.Root.Compare(other.Root))
}

// ClaimVote answers a Claim.
type ClaimVote struct {
	Asked   Stamp
	Claimed Claimed
	// Pledges are those of the claim that it answers.
	Pledges []auction.Pledge
	// Kept is set if the claim's sale is on the voter's disk. If not, another vote follows once it is.
	Kept bool
}

// PublishFor asks a peer to publish a block through its own beacon nodes. For a claimed
// block it travels with the payload. Without one, it is for a Gloas block alone, or before Gloas asks only whether they have the block.
type PublishFor struct {
	Slot     auction.Slot
	Proposer auction.PublicKey
	Root     auction.Hash
	Block    []byte
	// By is the network time after which it must not.
	By time.Duration
	// Supported is set if the block is known to stay on the chain.
	Supported bool
}

// Published answers a PublishFor. The first success with a payload also goes to every voter.
type Published struct {
	Slot     auction.Slot
	Proposer auction.PublicKey
	Root     auction.Hash
	// Alone is set if the block went without its payload.
	Alone   bool
	Verdict auction.Verdict
	Detail  string
	// Accused is set if one of the sender's beacon nodes says that the proposer has signed another block.
	Accused bool `level:"9"`
}

// Testimony tells the voters what the sender's beacon nodes have made of a claimed block's payload.
type Testimony struct {
	Slot     auction.Slot
	Proposer auction.PublicKey
	Root     auction.Hash
	Verdict  auction.Verdict
	// Final is set if they were asked as the slot ended, or later.
	Final bool
}

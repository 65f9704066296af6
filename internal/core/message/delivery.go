package message

import "github.com/tollgate-relay/tollgate/internal/core/auction"

var _ = kinds.Add(&Seek{}, &Found{}, &Fetch{}, &Parcel{}, &Claim{}, &ClaimVote{}, &PublishFor{}, &Published{})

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

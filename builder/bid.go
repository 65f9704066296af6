// Package builder is the Go client for Tollgate's streaming API.
//
// A Client holds one authenticated connection to one relay. It offers each bid
// as a signed trace, uploads the payload only if the relay asks, and leaves out
// the transactions and blobs that it has already sent in the same slot, and the
// blobs that other builders have sent ahead.
//
//	client, err := builder.Dial(ctx, "https://0xRELAYKEY@relay.example", key)
//	...
//	answer, err := client.Submit(ctx, sszSubmission)
//	if err == nil && answer.Code == builder.Saved {
//		// The bid is on disk in a majority of regions.
//	}
//
// A Client does not reconnect. When Done is closed, dial again.
package builder

import (
	"encoding/binary"

	"github.com/tollgate-relay/tollgate/internal/chain/bls"
	ssz "github.com/tollgate-relay/tollgate/internal/chain/submission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ingest/stream"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

type (
	// Slot is a slot's number, a uint64.
	Slot = auction.Slot
	// Hash is a [32]byte digest.
	Hash = auction.Hash
	// PublicKey is a compressed BLS key, a [48]byte.
	PublicKey = auction.PublicKey
	// Value is an amount of wei, a big-endian [32]byte. Its method Big converts it.
	Value = auction.Value
	// SecretKey is the BLS key that signs a builder's bids. See ParseSecretKey.
	SecretKey = bls.SecretKey
	// Piece is a run of a submission's bytes, Data, with its SHA-256 hash, Name.
	Piece = payload.Piece
	// Code is a string that gives the stable cause of an answer.
	Code = auction.Code
)

// The codes that a healthy builder meets. docs/builder-api.md lists the rest,
// each of which names a fault in the bid.
const (
	// Saved is the only acknowledgement.
	Saved = stream.Saved
	// Outbid means that a better firm bid for the same slot and parent is stored.
	Outbid = auction.Outbid
	// Stored means that a bid with a Sequence is on disk as a saved one is, and is served until it is beaten or replaced.
	Stored = auction.Stored
	// Replaced and NotNeeded mean that such a bid was not stored, as a later or better one was ahead of it.
	// Like Stored and Outbid, they promise that its builder's earlier bids are gone within 400 ms.
	// A firm bid with no ParentRoot may get NotNeeded too.
	Replaced  = auction.Replaced
	NotNeeded = auction.NotNeeded
	// StaleSequence means that the relay had a higher Sequence already.
	StaleSequence = auction.StaleSequence
	// UnknownParent means that the relay has not yet heard of the bid's parent.
	UnknownParent = auction.UnknownParent
	// AbandonedParent means that a reorg has taken the parent off the chain.
	AbandonedParent = auction.AbandonedParent
	// PastSlot means that the slot is over.
	PastSlot = auction.PastSlot
	// AuctionClosed means that this relay takes no more bids for the slot.
	AuctionClosed = auction.AuctionClosed
	// Unavailable means that the relay cannot tell whether the bid is saved.
	Unavailable = auction.Unavailable
	// Overloaded means that a limit was reached and the bid was not taken.
	Overloaded = auction.Overloaded
)

// ParseSecretKey reads a BLS secret key in hex.
func ParseSecretKey(hex string) (*SecretKey, error) { return bls.ParseSecretKey(hex) }

// SignedTrace is a BidTrace in SSZ, followed by the builder's signature of it.
type SignedTrace [ssz.SignedTraceSize]byte

// Slot returns the slot that the bid is for.
func (t *SignedTrace) Slot() Slot { return Slot(binary.LittleEndian.Uint64(t[:8])) }

// Parent returns the hash of the parent's execution block.
func (t *SignedTrace) Parent() Hash { return Hash(t[8:40]) }

// BlockHash returns the hash of the bid's execution block.
func (t *SignedTrace) BlockHash() Hash { return Hash(t[40:72]) }

// Bid is a bid whose payload need not exist until the relay asks for it.
type Bid struct {
	// Trace must name the key that the client dialled as. Its signature may be all zero,
	// and the relay then takes it from the pieces.
	Trace SignedTrace
	// ParentRoot is the beacon block that the bid is built on. It may be left zero, but then
	// a beaten bid is answered later, and with NotNeeded unless Dialer.FindRoot finds it: see Answer.BeatenOn.
	ParentRoot Hash
	// RootSigned is set if the signature covers ParentRoot, as in the Gloas layout of helix and ultra sound.
	RootSigned bool
	// Trustless is set if the block pays the network's wallet, while Trace names the proposer: the bid type trustless-full.
	Trustless bool
	// Pessimistic keeps the bid from being served on the builder's collateral. Without Terms.Pessimistic, a listed builder's is answered Unavailable.
	Pessimistic bool
	// Sequence is zero for a firm bid. Any other ends the builder's bids with a lower one on the same slot
	// and parent, at every relay. Unix nanoseconds will do. It needs Terms.Replacing.
	Sequence uint64
	// Void is for a bid with a sequence whose block cannot be sent. It gets BadPayload, and ends only the earlier bids that are worth more. It needs Terms.Void.
	Void bool
	// Standby says that another relay has this firm bid too, and should be the one to upload it. See Standbys.
	Standby bool
	// Pieces returns the submission as Cut divides it. It is called at most
	// once, and holds up the connection's other uploads while it runs. The
	// pieces must not change afterwards.
	Pieces func() ([]Piece, error)
}

var recentBlobs ssz.RecentBlobs

// Cut divides a SubmitBlockRequest in SSZ into pieces, which may point into
// it. fork is "electra", "fulu", "gloas" or "heze".
func Cut(fork string, submission []byte) ([]Piece, error) {
	parsed, err := ssz.ParseFork(fork)
	if err != nil {
		return nil, err
	}
	return recentBlobs.SplitSSZ(parsed, submission)
}

// BidOf reads the start of a SubmitBlockRequest in SSZ. It leaves Trustless and Pieces to the caller.
func BidOf(submission []byte) (Bid, error) {
	signed, err := ssz.ReadSigned(submission)
	return Bid{Trace: signed.Trace, ParentRoot: signed.ParentRoot, RootSigned: signed.ParentRoot != Hash{}}, err
}

// TraceOf reads the signed trace at the start of a SubmitBlockRequest in SSZ.
func TraceOf(submission []byte) (SignedTrace, error) {
	bid, err := BidOf(submission)
	return bid.Trace, err
}

// Answer is the relay's last word on a bid.
type Answer struct {
	Code Code
	// Detail is for people. It may be empty, and its wording may change.
	Detail string
}

// BeatenOn returns the parent beacon root on which a bid that got NotNeeded would be outbid, if the relay has not seen the bid's own.
// A bid that is built on another should be sent again with its ParentRoot.
func (a Answer) BeatenOn() (root Hash, named bool) {
	return (&auction.Refusal{Code: a.Code, Detail: a.Detail}).BeatenOn()
}

// Terms say whether the relay takes Blobs ahead from the builder, whether it has the builder's
// consent to FirmBids or FirmBefore on record, and in Forks the first slot of each fork, by name.
type Terms = stream.Terms

// TopBid is the bid that a relay would serve for one slot and parent. Its
// fields are Time (a time.Time), Slot, BlockNumber (a uint64), BlockHash,
// Parent, Builder, FeeRecipient (a [20]byte), Value and Attributes, a Hash that
// tells apart the auctions on one slot and parent.
type TopBid = stream.TopBid

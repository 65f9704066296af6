package ingest

import (
	"context"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/submission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ingest/stream"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/payload/courier"
	"github.com/tollgate-relay/tollgate/internal/web"
)

// Backend is the relay behind the API. Its methods are called concurrently.
// A client sees the code and text of an *auction.Refusal; any other error is
// logged and answered as auction.Unavailable.
type Backend interface {
	Gateways
	Tops
	// Network describes the chain.
	Network() *eth.Network
	// Now returns the time as most voters have it.
	Now() time.Time
	// PublicKey is the key with which this relay signs headers.
	PublicKey() auction.PublicKey
	// AllowsBuilder reports whether the builder may open a stream.
	AllowsBuilder(auction.PublicKey) bool
	// ListsBuilder reports whether the builder has a place in the share kept for listed builders.
	ListsBuilder(auction.PublicKey) bool
	// IsLeaving reports whether the builder has been removed, but may still have a bid to lower.
	IsLeaving(auction.PublicKey) bool
	// ConsentsToFirmBids reports whether the builder is listed as accepting that it cannot cancel.
	ConsentsToFirmBids(auction.PublicKey) bool
	// FirmBefore returns how long before each slot it is listed as accepting that, or zero.
	FirmBefore(auction.PublicKey) time.Duration

	// Bid takes offers in without waiting for their answers. It keeps the
	// offers, but not the slice.
	Bid(context.Context, ...*Offer)
	// WhyUnheard returns the reason, if any, to turn a replaceable bid away before its signature is checked.
	WhyUnheard(*Offer) error
	// TurnedAway notes a bid that was refused before it could be offered. It has no Fetch or Answer.
	TurnedAway(*Offer, error)
	// Holding notes a bid that will be offered or turned away later. Neither it, done nor TurnedAway blocks.
	Holding(*Offer) (done func())
	// UsePieces lends the relay's table of pieces to a function, which must be quick.
	UsePieces(func(*courier.Table))
	// Blob gives the relay a head start on a blob that a listed builder means to bid with. The
	// piece has the right size and name, but its proofs have not been checked. Blob has a goroutine
	// to itself, and is called once for a blob and slot, whoever offers it, unless memory ran short.
	Blob(slot auction.Slot, builder auction.PublicKey, piece payload.Piece)
	// Transactions is Blob for some pieces that a listed builder says are transactions. They are not shared.
	Transactions(auction.Slot, auction.PublicKey, payload.Payload)
	// SavedBid returns a bid of the given builder, whom the API has
	// authenticated. Another builder's bid must be refused exactly as a missing
	// one is, with auction.UnknownBid. Nth, if set, picks one of several for the block, from 1 for the best.
	SavedBid(ctx context.Context, slot auction.Slot, blockHash auction.Hash, builder auction.PublicKey, nth int) (payload.Payload, error)
	// Verdicts says what became of a bid of the given builder, whom the API has authenticated at the asker's address.
	Verdicts(ctx context.Context, slot auction.Slot, blockHash auction.Hash, builder auction.PublicKey, asker string) (*stream.Verdicts, error)
	// ConfirmRegistrations makes sure that RegistrationFor is not behind a quorum for some duties, or refuses.
	ConfirmRegistrations(context.Context, []Duty) error
	// RegistrationFor returns a proposer's newest registration, or from Gloas on its preferences for the slot.
	RegistrationFor(auction.Slot, auction.PublicKey) (eth.Registration, bool)
	// PaymentTerms returns how a slot's proposer can be paid, or nil before Gloas.
	PaymentTerms(auction.Slot, auction.PublicKey) *eth.PaymentTerms
	// BidCaps says how much stake a slot's bid may take.
	BidCaps(auction.Slot) (eth.BidCaps, error)
	// Duties lists the proposers of this epoch and the next, registered or not. It refuses if it does not know them.
	Duties() ([]Duty, error)
}

// Offer is a bid whose payload has not been read and whose signature has not
// been checked.
//
// Fetch is called at most once, when the bid is granted an upload or to find its root, and has returned before
// Answer is called. It returns promptly when its context ends, and its errors are *auction.Refusal.
type Offer struct {
	Trace eth.SignedTrace
	// ParentRoot, unless zero, is the beacon block that the builder says it built on.
	ParentRoot auction.Hash
	// Sender is the remote address, and Network is the block that it is in.
	Sender  string
	Network uint64
	// Trustless is set for a trustless-full bid. The backend names the wallet in Trace.
	Trustless bool
	// Pessimistic is set if the bid must not stand on its builder's collateral.
	Pessimistic bool
	// Void is set if the sender has no block for it. It must be refused, but may lower earlier bids.
	Void bool
	// Authenticated is set if the sender has proved that it is the builder.
	Authenticated bool
	// MakesDeltas is set if the sender codes its access lists itself, when that gains anything.
	MakesDeltas bool
	// Sequence is zero for a firm bid.
	Sequence uint64
	// Standby is set if the sender has given the bid to a relay that is better placed.
	Standby bool
	// Throttle paces the check of the signature. It is nil if Authenticated.
	Throttle web.Throttle
	// Fetch reads the payload, or a delta of it, from the sender. Every piece's name is its hash.
	// Unless arrived is nil, Fetch gives it each piece as soon as it has been hashed. A stream's come in order, and
	// those that it skips have no data. A whole body's come in any order, and some of a JSON body's not at all.
	Fetch func(ctx context.Context, arrived func(payload.Piece)) (payload.Payload, error)
	// Unasked is set if the sender sends the payload whether or not it is wanted.
	Unasked bool
	// FindRoot, unless nil, asks the sender.
	FindRoot RootFinder
	// Foresight may be set before Fetch is called. Only a whole body has a use for it.
	Foresight *submission.Foresight
	// Answer is called exactly once: with nil if the bid is saved, or else with
	// the reason. It does not block, so it may be called under a lock.
	Answer func(error)

	// checkBy ends a replacement's wait for the check of its signature.
	checkBy time.Time
}

// Interruptible returns a way to answer an offer whose Fetch may be under way, which it ends first. Call it before Fetch.
func (o *Offer) Interruptible() (answer func(error)) {
	turn := make(chan struct{}, 1)
	fetch := o.Fetch
	unanswered, end := context.WithCancelCause(context.Background())
	o.Fetch = func(ctx context.Context, arrived func(payload.Piece)) (payload.Payload, error) {
		turn <- struct{}{}
		defer func() { <-turn }()
		if unanswered.Err() != nil {
			return nil, context.Cause(unanswered)
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(unanswered, cancel)()
		return fetch(ctx, arrived)
	}
	return func(refusal error) {
		end(refusal)
		turn <- struct{}{}
		defer func() { <-turn }()
		o.Answer(refusal)
	}
}

// SignedLast reports whether the signature is still to come, in the payload's frame,
// as it usually is in JSON. Trace.ID means nothing until then.
func (o *Offer) SignedLast() bool { return o.Trace.Signature == eth.Signature{} }

// FetchSigned is Fetch for an offer that is signed last. It fills in the signature.
func (o *Offer) FetchSigned(ctx context.Context, arrived func(payload.Piece)) (payload.Payload, error) {
	pieces, err := o.Fetch(ctx, arrived)
	if err != nil {
		return nil, err
	}
	if len(pieces) == 0 {
		return nil, auction.Refuse(auction.Malformed, "payload has no pieces")
	}
	framed, err := eth.TraceFromPrefix(pieces.Frame())
	o.Trace.Signature = framed.Signature
	return pieces, err
}

// Duty names the proposer of a slot.
type Duty struct {
	Slot     auction.Slot
	Index    uint64
	Proposer auction.PublicKey
}

package auction

import "fmt"

// Code is the stable, machine-readable cause of a refusal.
type Code string

// Refusals of a request that is wrong in itself.
const (
	Malformed         Code = "malformed"
	TooLarge          Code = "too_large"
	UnknownFork       Code = "unknown_fork"
	BadSignature      Code = "bad_signature"
	BadPayload        Code = "bad_payload"
	WrongAttributes   Code = "wrong_attributes"
	WrongFeeRecipient Code = "wrong_fee_recipient"
	WrongProposer     Code = "wrong_proposer"
	Unregistered      Code = "proposer_unregistered"
	BuilderNotAllowed Code = "builder_not_allowed"
	SimulationFailed  Code = "simulation_failed"
	UploadTimedOut    Code = "upload_timed_out"
)

// Refusals that follow from the state of the auction.
const (
	// Outbid means that a better firm bid for the same slot and parent is stored.
	Outbid          Code = "outbid"
	UnknownParent   Code = "unknown_parent"
	AbandonedParent Code = "abandoned_parent"
	PastSlot        Code = "past_slot"
	AuctionClosed   Code = "auction_closed"
	UnknownBid      Code = "unknown_bid"
	BlockMismatch   Code = "block_mismatch"
	Equivocation    Code = "equivocation"
	TooLate         Code = "too_late"
	BlockRejected   Code = "block_rejected"
	// Expired means that retention has deleted what was asked for.
	Expired Code = "expired"
)

// Answers that only a replaceable bid gets, but see UnneededOn.
const (
	// Stored takes the place of an acknowledgement, which only a firm bid gets.
	Stored Code = "stored"
	// Replaced and NotNeeded mean that the bid has ended its builder's earlier ones, and was not stored.
	Replaced        Code = "replaced"
	NotNeeded       Code = "not_needed"
	StaleSequence   Code = "stale_sequence"
	NoCancellations Code = "cancellations_disabled"
)

// Replaces reports whether a replaceable bid that gets this answer has ended its builder's earlier ones.
func (c Code) Replaces() bool { return c == Stored || c == Outbid || c == Replaced || c == NotNeeded }

// Passing refusals: the same request may succeed later or at another relay.
const (
	// Unavailable means that the relay cannot give an answer it is sure of. A
	// bid refused in this way may have been stored all the same.
	Unavailable Code = "unavailable"
	Overloaded  Code = "overloaded"
)

// Refusals that both builders and proposers get. They are made once, so that they allocate nothing.
var (
	SlotOver    = Refuse(PastSlot, "the slot is over")
	ParentGone  = Refuse(AbandonedParent, "a reorg has taken this parent off the chain")
	NoMajority  = Refuse(Unavailable, "this relay cannot reach a majority of regions")
	OtherRoster = Refuse(Unavailable, "this slot may belong to a roster that this relay does not run")
)

// Refusal is an error whose cause a client may be told.
type Refusal struct {
	Code   Code
	Detail string
	Cause  Cause
}

// Refuse builds a Refusal with a formatted detail.
func Refuse(code Code, format string, args ...any) *Refusal {
	return &Refusal{Code: code, Detail: fmt.Sprintf(format, args...)}
}

func (r *Refusal) Error() string { return r.Detail }

package history

import (
	"bytes"
	"cmp"
	"errors"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Outcome is how a request ended: one of the constants below, or the code of
// the relay's refusal (an auction.Code converts to it).
type Outcome string

const (
	// OK is an acknowledged bid, a served header, a delivered block or a bid read back.
	OK Outcome = "ok"
	// NoBid is a header request answered with "no bid" (HTTP 204).
	NoBid Outcome = "no_bid"
	// NoAnswer is a timeout or a broken connection.
	NoAnswer Outcome = "no_answer"
	// BadAnswer is a success whose content failed the client's own checks, such
	// as a header with a wrong signature. It is always a violation.
	BadAnswer Outcome = "bad_answer"

	// Outbid is the refusal of a bid that a stored one beats.
	Outbid = Outcome(auction.Outbid)
	// Stored takes the place of OK for a replaceable bid.
	Stored = Outcome(auction.Stored)
)

// Decided reports whether a bid was taken, and either stored or passed over.
func (o Outcome) Decided() bool { return o == OK || auction.Code(o).Replaces() }

// OutcomeOf maps nil to OK, an *auction.Refusal to its code and any other error to NoAnswer.
func OutcomeOf(err error) Outcome {
	if err == nil {
		return OK
	}
	if refusal, ok := errors.AsType[*auction.Refusal](err); ok {
		return Outcome(refusal.Code)
	}
	return NoAnswer
}

// Call is one request to one relay. Record it once, when it has ended, and also
// when it failed or was given up: the checker must know of everything sent.
type Call struct {
	// Relay is the relay's name in the Run.
	Relay string `json:"relay"`
	// Due is when the request should have left. Latencies count from it. Zero means Sent.
	Due Time `json:"due,omitzero"`
	// Sent is read just before the first byte leaves.
	Sent Time `json:"sent"`
	// Answered is read just after the whole answer has arrived, or on giving up.
	Answered Time    `json:"answered"`
	Outcome  Outcome `json:"outcome"`
	// Detail is the error's text. Leave it empty for OK and Outbid.
	Detail string `json:"detail,omitempty"`
}

// Request gives the call of any record that has one.
func (c *Call) Request() *Call { return c }

// Began returns the time from which the call's latency counts.
func (c *Call) Began() Time { return cmp.Or(c.Due, c.Sent) }

// Key names an auction.
type Key struct {
	Slot uint64 `json:"slot"`
	// Parent is the execution hash of the parent block.
	Parent Hash `json:"parent"`
}

// Rank is a bid's place in its auction.
type Rank struct {
	Value     Value `json:"value,omitzero"`
	BlockHash Hash  `json:"block_hash,omitzero"`
	// Builder is zero in a served header, which does not name its builder.
	Builder PublicKey `json:"builder,omitzero"`
}

// CompareHeader is positive if r wins on what a header shows: the higher value,
// then the lower block hash.
func (r *Rank) CompareHeader(other *Rank) int {
	if byValue := bytes.Compare(r.Value[:], other.Value[:]); byValue != 0 {
		return byValue
	}
	return bytes.Compare(other.BlockHash[:], r.BlockHash[:])
}

// Compare is CompareHeader, with the remaining ties going to the lower builder key.
func (r *Rank) Compare(other *Rank) int {
	return cmp.Or(r.CompareHeader(other), bytes.Compare(other.Builder[:], r.Builder[:]))
}

// Bid is one submission to one relay. The same bid sent to three relays is three records.
type Bid struct {
	Call
	Key
	Rank
	// Sequence is zero for a firm bid. Any other replaces those of its builder and Key that have a lower one.
	Sequence uint64 `json:"sequence,omitempty"`
	// Secured marks a bid that is within its builder's collateral, and so may be served before its block has been run.
	Secured bool `json:"secured,omitempty"`
	// Digest identifies the submission's bytes, by any function that ReadBack
	// uses too. It may be zero if the payload was never sent or is never read back.
	Digest Hash `json:"digest,omitzero"`
	// Content is the ContentOf the bid. Optional.
	Content Hash `json:"content,omitzero"`
	// WholeBody marks a bid sent to the standard endpoint rather than the stream.
	WholeBody bool `json:"whole_body,omitempty"`
	// Client is "header-first", or the encoding of a whole body. Optional.
	Client string `json:"client,omitempty"`
	// Bytes is the size of the payload. For a best-so-far bid, NewBytes is the part that
	// no earlier one of the slot had, and NewBlobs counts the blobs in that part. Optional.
	Bytes    int `json:"bytes,omitempty"`
	NewBytes int `json:"new_bytes,omitempty"`
	NewBlobs int `json:"new_blobs,omitempty"`
	// ListBytes is about the size of its access list, which those leave out. Optional.
	ListBytes int `json:"list_bytes,omitempty"`
	// Withheld marks a bid whose whole payload never left the builder, so that
	// this submission cannot have been stored.
	Withheld bool `json:"withheld,omitempty"`
	// Invalid says what was deliberately wrong, such as "bad_signature" or
	// "corrupt_payload". Such a bid must never be acknowledged, nor served unless it is SecuredInvalid.
	Invalid string `json:"invalid,omitempty"`
	// Hostile says how a valid bid was sent badly, such as "drip" or "stall".
	// It may win, but the relay owes it nothing and the figures leave it out.
	Hostile string `json:"hostile,omitempty"`
}

// Honest reports whether the bid was valid and sent in good faith, and not refused for its proposer's terms.
func (b *Bid) Honest() bool { return b.Invalid == "" && b.Hostile == "" && !b.Unwanted() }

// InvalidBlock is the flaw that only a simulator can find.
const InvalidBlock = "invalid_block"

// SecuredInvalid reports whether the bid may be served until its simulation fails.
func (b *Bid) SecuredInvalid() bool { return b.Secured && b.Invalid == InvalidBlock && !b.Withheld }

// AskKind says why a header was asked for.
type AskKind string

const (
	// SameDate asks every relay at once, in the burst, with one Date-Milliseconds.
	SameDate AskKind = "same_date"
	// NoDate asks every relay at once, in the burst, with no Date-Milliseconds.
	NoDate AskKind = "no_date"
	// Apart1ms asks every relay in the burst with dates spread over 1 ms.
	Apart1ms AskKind = "apart_1ms"
	// Apart5ms asks every relay in the burst with dates spread over 5 ms.
	Apart5ms AskKind = "apart_5ms"
	// Settled asks every relay at least 400 ms after the auction's last bid was answered.
	Settled AskKind = "settled"
	// Proposer is the proposer's own request.
	Proposer AskKind = "proposer"
	// Probe is any other request.
	Probe AskKind = "probe"
)

// Ask is one getHeader request, made with the slot's true proposer key. Key is
// what was asked for. The outcome is OK, NoBid, or a failure.
type Ask struct {
	Call
	Key
	Kind AskKind `json:"kind"`
	// Round groups the asks that are compared for agreement: those with the same
	// Key, Kind and Round. Processes that share a round must use the same number.
	Round int `json:"round,omitempty"`
	// Date is the Date-Milliseconds header, if one was sent.
	Date Time `json:"date,omitzero"`
	// Served is the value and block hash in the answer.
	Served Rank `json:"served,omitzero"`
	// ServedParent is the parent hash inside the answer, never copied from the request.
	ServedParent Hash `json:"served_parent,omitzero"`
	// Form says how it asked, if not plainly.
	Form string `json:"form,omitempty"`
	// Early is when an answered request left, if it asked to wait for a later moment. Date, Due and Sent
	// are then that moment, so that its answer must be as fresh and as prompt as one to a request sent then.
	Early Time `json:"early,omitzero"`
}

// Left returns when the request's first byte left.
func (a *Ask) Left() Time { return cmp.Or(a.Early, a.Sent) }

// Ping is a status request sent beside a header request in the burst. It shows
// what the machines and the network take when the relay has nothing to do.
type Ping struct{ Call }

// Top is one frame of a relay's top-bid stream. Watch every relay from inside
// its region, record every frame, and reconnect at once when a stream breaks.
type Top struct {
	Relay string `json:"relay"`
	// At is when the frame arrived, on the watcher's clock.
	At Time `json:"at"`
	Key
	Rank
}

// Block names a block by its slot and execution block hash.
type Block struct {
	Slot      uint64 `json:"slot"`
	BlockHash Hash   `json:"block_hash"`
	// Root is the beacon block's root. It is optional, and tells apart two
	// signed blocks with one payload.
	Root Hash `json:"root,omitzero"`
}

// Signing is a proposer signing a served header. Record one per distinct signed
// block, with a time read before the block is sent anywhere.
type Signing struct {
	At Time `json:"at"`
	Block
	Parent Hash `json:"parent"`
	// Relay served the header. It is empty for a bid from the gossip network.
	Relay string `json:"relay,omitempty"`
	// Invalid says what is deliberately wrong with the block, if anything.
	Invalid string `json:"invalid,omitempty"`
	// Forged marks a block that does not carry the slot's proposer's signature.
	Forged bool `json:"forged,omitempty"`
	// OnChain is when the beacon nodes heard of a Gloas block from its proposer, if they did.
	OnChain Time `json:"on_chain,omitempty"`
}

// Delivery is one attempt to hand a signed block to one relay. Record each retry.
type Delivery struct {
	Call
	Block
	// Reveal is true for the v1 endpoint, whose answer carries the payload.
	Reveal bool `json:"reveal,omitempty"`
	// Returned is the block hash of the payload in the answer, if there was one.
	Returned Hash `json:"returned,omitzero"`
	// Content is as in Bid, computed from the answer. Optional.
	Content Hash `json:"content,omitzero"`
}

// ReadBack is one attempt to read a saved bid from a relay. Record each retry.
type ReadBack struct {
	Call
	Slot      uint64    `json:"slot"`
	BlockHash Hash      `json:"block_hash"`
	Builder   PublicKey `json:"builder"`
	// Digest is as in Bid, computed from the bytes that came back.
	Digest Hash `json:"digest,omitzero"`
	// Stranger marks an attempt by someone other than the bid's builder.
	Stranger bool `json:"stranger,omitempty"`
}

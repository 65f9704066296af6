package stream

import "github.com/tollgate-relay/tollgate/internal/core/auction"

// VerdictsPath is where a listed builder asks what became of a bid. /{slot}/{block_hash} follows it.
const VerdictsPath = "/relay/v1/builder/verdicts"

// Verdicts is what all relays know of a builder's bids for one block. Its times are Unix milliseconds, by the voters' clocks.
type Verdicts struct {
	// Bids has an item for each time that the builder sent the block to a relay, oldest first.
	Bids []Verdict `json:"bids"`
	// Unattributed has the refused bids whose traces the builder signed, but which came from an address
	// that is not known to be its own. Whoever has seen a signed trace can send it again, with any payload.
	Unattributed []Verdict `json:"unattributed"`
	// Delivered is the bid that the network delivered in the slot, if the relay knows of one. It has no Value if that cannot be known.
	Delivered *Rival `json:"delivered,omitempty"`
	// Gaps is empty if the lists are complete.
	Gaps []Gap `json:"gaps"`
}

// Verdict is what one relay answered one bid.
type Verdict struct {
	Relay      string       `json:"relay"`
	Trace      VerdictTrace `json:"trace"`
	Code       auction.Code `json:"verdict"`
	Detail     string       `json:"message,omitempty"`
	ReceivedAt int64        `json:"received_at_ms"`
	AnsweredAt int64        `json:"answered_at_ms"`
	// Ranked is set if the relay can tell of the bid's auction. Otherwise BestAt and BeatenBy are unknown.
	Ranked bool `json:"ranked"`
	// BestAt is when the bid became the one served, if it did, and BeatenBy is the first better bid that did.
	BestAt   int64  `json:"best_at_ms,omitempty"`
	BeatenBy *Rival `json:"beaten_by,omitempty"`
}

// VerdictTrace is a bid's trace, as the data API writes one.
type VerdictTrace struct {
	Slot         auction.Slot `json:"slot,string"`
	ParentHash   string       `json:"parent_hash"`
	ParentRoot   string       `json:"parent_block_root,omitempty"`
	BlockHash    string       `json:"block_hash"`
	Builder      string       `json:"builder_pubkey"`
	Proposer     string       `json:"proposer_pubkey"`
	FeeRecipient string       `json:"proposer_fee_recipient"`
	GasLimit     uint64       `json:"gas_limit,string"`
	GasUsed      uint64       `json:"gas_used,string"`
	Value        string       `json:"value"`
}

// Rival is a part of what the top-bid feed and the data API publish of a bid. It may be the builder's own.
type Rival struct {
	ParentHash string `json:"parent_hash"`
	BlockHash  string `json:"block_hash"`
	Builder    string `json:"builder_pubkey"`
	Value      string `json:"value,omitempty"`
	BestAt     int64  `json:"best_at_ms,omitempty"`
}

// Gap says why a relay may have answered the bid and yet cannot tell of it.
type Gap struct {
	Relay  string `json:"relay"`
	Reason string `json:"reason"`
}

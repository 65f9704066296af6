package history

import "bytes"

// Debt is a block that took a bid from the network's stake.
type Debt struct {
	Block
	Parent Hash `json:"parent"`
	// Owed is what the stake pays the proposer, and Paid what the payload paid the network's wallet.
	Owed Value `json:"owed"`
	Paid Value `json:"paid"`
	// Dropped is set if the script had the chain go on without the payload, whether or not that was published.
	Dropped bool `json:"dropped,omitempty"`
	// Orphaned is set if a reorg took the block off the chain for good, and the debt with it.
	Orphaned bool `json:"orphaned,omitempty"`
}

// Repaid reports whether the block paid for itself.
func (d *Debt) Repaid() bool { return bytes.Compare(d.Paid[:], d.Owed[:]) >= 0 }

// Resume is an operator's word that stake may be bid again.
type Resume struct {
	Call
	// Missed is the latest slot whose missed payload it accepts.
	Missed uint64 `json:"missed"`
}

// Execution is a payload that a real engine has run as the chain's next.
type Execution struct {
	Slot      uint64 `json:"slot"`
	BlockHash Hash   `json:"block_hash"`
	Parent    Hash   `json:"parent"`
	GasUsed   uint64 `json:"gas_used"`
	// Rejected says why the block is invalid, if it is.
	Rejected string `json:"rejected,omitempty"`
	// The bid promised the validator Proposer so much from the stake, and so much in the block itself.
	Proposer  uint64 `json:"proposer"`
	FromStake Value  `json:"from_stake"`
	FromBlock Value  `json:"from_block"`
	// These are the balances after the block of the wallet, and of each proposer that has taken a bid. All start at zero.
	Wallet    Value            `json:"wallet"`
	Proposers map[uint64]Value `json:"proposers"`
}

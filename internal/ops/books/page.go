// Package books keeps the co-op's accounts, and makes statements of them.
//
// Once an epoch is final, one voter writes down what its blocks say of the network's money. That is a page, and every
// voter keeps it for good. A statement sets the relays' own rows against the pages, so it needs no node with old blocks.
package books

import (
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/stake"
)

// Page is one epoch. Its fields, and those of its parts, are a stored format.
type Page struct {
	First auction.Slot `cbor:"1,keyasint"`
	// Blocks and Parts are in order of slot.
	Blocks []Block `cbor:"2,keyasint"`
	Parts  []Part  `cbor:"3,keyasint"`
	// Relays are the names that the parts refer to.
	Relays []string `cbor:"4,keyasint"`
	// Builders are the network's, as of the final block that was the newest when the page was written.
	Builders []Builder    `cbor:"5,keyasint"`
	ReadAt   auction.Slot `cbor:"6,keyasint"`
	// Below leads on to the page before.
	Below Link `cbor:"7,keyasint"`
	// ByHistory is unset in v0.7.0's pages, which read the wallet that was agreed as they were written.
	ByHistory bool `cbor:"8,keyasint,omitzero"`
}

// Link is what a block says of its parent.
type Link struct {
	_             struct{} `cbor:",toarray"`
	Root, BuiltOn auction.Hash
}

// Block is one of the chain's.
type Block struct {
	Slot    auction.Slot `cbor:"1,keyasint"`
	Payload auction.Hash `cbor:"2,keyasint"`
	// Missed is set if the chain went on without the payload.
	Missed bool `cbor:"3,keyasint,omitzero"`
	// Ours is set if one of the network's builders signed its bid, which took Bid from the stake.
	Ours bool       `cbor:"4,keyasint,omitzero"`
	Bid  stake.Gwei `cbor:"5,keyasint,omitzero"`
	// Deposit is what it added to the network's stake.
	Deposit stake.Gwei `cbor:"6,keyasint,omitzero"`
	// Wallet is nil unless the wallet was read, and the payload changed it or took stake.
	Wallet *Movement `cbor:"7,keyasint,omitempty"`
	// Unchecked is set if no voter could read the wallet, so the payload may have changed it.
	Unchecked bool `cbor:"8,keyasint,omitzero"`
	// Several are the amounts in Deposit, if it has more than one.
	Several []stake.Gwei `cbor:"9,keyasint,omitempty"`
}

func (b *Block) deposits() []stake.Gwei {
	if len(b.Several) > 0 || b.Deposit == 0 {
		return slices.Clone(b.Several)
	}
	return []stake.Gwei{b.Deposit}
}

// Movement is what a payload did to the wallet.
type Movement struct {
	// Before and After are its balances, as big-endian wei.
	Before []byte `cbor:"1,keyasint"`
	After  []byte `cbor:"2,keyasint"`
	// Refill is the next block's Deposit, which stands in until that block's page is written.
	Refill stake.Gwei `cbor:"3,keyasint,omitzero"`
}

// Part has what a slot's record said of a sale, since that may expire.
type Part struct {
	Slot    auction.Slot `cbor:"1,keyasint"`
	Payload auction.Hash `cbor:"2,keyasint"`
	// FromStake is nil if the record did not say.
	FromStake *bool `cbor:"3,keyasint,omitzero"`
	TakenBy   []int `cbor:"4,keyasint,omitempty"`
	ServedBy  []int `cbor:"5,keyasint,omitempty"`
}

// Builder is one of the network's on-chain builders.
type Builder struct {
	Key     auction.PublicKey `cbor:"1,keyasint"`
	Balance stake.Gwei        `cbor:"2,keyasint"`
}

func (p *Page) encode() []byte {
	encoded, _ := cbor.Marshal(p) // it holds only plain data
	return encoded
}

func decodePage(encoded []byte) (p Page, err error) {
	err = cbor.Unmarshal(encoded, &p)
	return p, err
}

func total(builders []Builder) (sum stake.Gwei) {
	for _, b := range builders {
		sum += b.Balance
	}
	return sum
}

// Package stake bounds what the network can lose by bidding from its stake.
//
// A block that takes such a bid is a debt, which only its payload repays. Relays keep no count of
// the bids that they serve. Each reads the debts from the branch that an auction builds on, so no
// reorg, restart or partition makes two of them differ. A branch has one block a slot, and gets no
// stake after a missed payload. So it loses one bid at most each time that an operator resumes.
package stake

import (
	"errors"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Gwei is an amount in the beacon chain's unit.
type Gwei uint64

const (
	// Reserve is the part of a builder's balance that the chain never lets it bid.
	Reserve Gwei = 1e9
	// clearing payloads are taken to empty the chain's queue of builders' payments. Each pays out 15.
	clearing = 4
	// A missed payload's debt joins that queue within pendingEpochs, and no reorg is taken to be deeper.
	pendingEpochs = 2
	// MaxEpochs is how far back an audit reads.
	MaxEpochs = 32
)

// Refused is the code for a bid that the stake may not back.
const Refused auction.Code = "stake_refused"

// Block is what a beacon block says of its bid.
type Block struct {
	Slot   auction.Slot
	Parent auction.Hash
	// Payload is the execution block that it commits to, and BuiltOn the last one that counted before it.
	Payload, BuiltOn auction.Hash
	Builder          uint64
	Value            Gwei
	// Former is set if Builder was the network's in that slot, and the network has since moved to another.
	Former bool
	// Sale is set only if the builder is, or has been, the network's.
	Sale Sale
}

// Sale says whether the relays sold a block. They sell from the stake only those that pay the agreed
// wallet. Whoever else has the builder's key can spend the stake on a block that pays anybody.
type Sale uint8

// A block is Unknown until a row is found, or a quorum has none. It is Forged if no relay would have bid it from the stake.
const (
	Unknown Sale = iota
	Sold
	Unsold
	Forged
)

// Builder is the network's entry in the state after a block.
type Builder struct {
	Index   uint64
	Balance Gwei
	// Since is a slot before which it made no bid, and Began one before which no builder did.
	Since, Began auction.Slot
}

// Account is the builder's standing on one branch.
type Account struct {
	// Owed is the part of Balance that may be promised already. Takings are all that payloads have paid the agreed wallet.
	Balance, Owed, Takings Gwei
	// Book is the one that the audit began with, and what it found.
	Book Book

	// Awaited is the newest block, if that took the builder's bid. Nothing has been built on it yet.
	Awaited *Block
	// Settled is the slot before which every debt has been paid, and Unread the latest that the audit skipped.
	Settled, Unread auction.Slot
	// Stray is the latest slot, of those that the book has yet to settle, whose block took stake and was not the relays'.
	Stray  auction.Slot
	strays []auction.Slot
	// Pace is what the network has lately spent in a slot.
	Pace Gwei
}

// Audit reads the branch that ends in tip, back to where its debts are paid and the book takes over.
func Audit(book Book, builder Builder, tip auction.Hash, epoch auction.Slot, lookUp func(root auction.Hash) (Block, error)) (Account, error) {
	since := builder.Since
	if book.Audited > 0 { // an earlier builder may have sold blocks that the book has yet to settle
		since = builder.Began
	}
	blocks, cleared, err := readBranch(max(book.Audited, since), since, tip, epoch, lookUp)
	if err != nil {
		return Account{}, err
	}
	// Relays settle whole epochs, so that they seldom write, and write the same.
	a := Account{Balance: builder.Balance, Takings: book.Takings, Settled: (cleared - min(cleared, pendingEpochs*epoch)) / epoch * epoch}
	for _, b := range blocks {
		if (b.Former || b.Builder == builder.Index && b.Slot > builder.Since) && b.Value > 0 && b.Sale == Unknown && b.Slot > book.Audited {
			a.Settled = min(a.Settled, (b.Slot-1)/epoch*epoch) // or its takings would be left out for good
		}
	}
	found := Book{Audited: a.Settled, Takings: book.Takings}
	for i, b := range blocks {
		// An earlier builder's sales count too, or a change of key would drop those that the book has yet to settle.
		if i > 0 && b.Sale == Sold && blocks[i-1].BuiltOn == b.Payload && b.Slot > book.Audited {
			a.Takings += b.Value
			found.Takings += b.valueIf(b.Slot <= a.Settled)
		}
		// A bid of the relays' own has no row either, if they missed its payload.
		if b.Value > 0 && (b.Sale == Forged || b.Sale == Unsold && i > 0 && blocks[i-1].BuiltOn == b.Payload) {
			a.Stray, a.strays = max(a.Stray, b.Slot), append(a.strays, b.Slot)
		}
		switch {
		// A former builder owes for its own blocks. But its miss stops the stake, or each move could lose one bid more.
		case b.Former && i == 0:
			a.Awaited = &b
		case b.Former && blocks[i-1].BuiltOn != b.Payload:
			found.Missed = max(found.Missed, b.Slot)
		case b.Builder != builder.Index || b.Slot < builder.Since:
		case i == 0:
			a.Awaited, a.Owed = &b, b.Value
		case blocks[i-1].BuiltOn != b.Payload:
			found.Missed = max(found.Missed, b.Slot)
			a.Owed += b.valueIf(b.Slot >= a.Settled)
		default:
			a.Owed += b.valueIf(b.Slot > cleared)
		}
	}
	if oldest := blocks[len(blocks)-1].Slot; oldest > max(book.Audited, since) {
		a.Unread, found = oldest, Book{Missed: found.Missed}
	}
	a.Book, a.Pace = book.Merge(found), paceOf(blocks, builder)
	return a, nil
}

// readBranch returns blocks, newest first, and the slot up to which delivered payloads' debts are paid.
// It reads back to audited if that is near enough, and never past since.
func readBranch(audited, since auction.Slot, root auction.Hash, epoch auction.Slot, lookUp func(auction.Hash) (Block, error)) (blocks []Block, cleared auction.Slot, err error) {
	for payloads := 0; ; {
		b, err := lookUp(root)
		if err != nil {
			return nil, 0, err
		}
		switch child := len(blocks) - 1; {
		case child < 0:
		case blocks[child].Slot <= b.Slot:
			return nil, 0, errors.New("a block is no older than its child")
		case blocks[child].BuiltOn == b.Payload:
			if payloads++; payloads == clearing {
				cleared = b.Slot
			}
		}
		blocks, root = append(blocks, b), b.Parent
		reach := blocks[0].Slot - min(blocks[0].Slot, MaxEpochs*epoch)
		paid := b.Slot+(pendingEpochs+1)*epoch <= cleared
		if b.Slot <= max(since, reach) || paid && (b.Slot <= audited || audited < reach) {
			return blocks, cleared, nil
		}
	}
}

func (b Block) valueIf(counts bool) Gwei {
	if counts {
		return b.Value
	}
	return 0
}

// Free is the stake that no debt has a claim on.
func (a Account) Free() Gwei { return a.Balance - min(a.Balance, Reserve+a.Owed) }

// WhyStopped says why the branch gets no stake until an operator resumes. The book may be newer than the account's.
func (a Account) WhyStopped(book Book) *auction.Refusal {
	if book = book.Merge(a.Book); book.Audited < a.Unread {
		return auction.Refuse(Refused, "no relay read the blocks before slot %d, so no stake is bid until an operator resumes", a.Unread)
	}
	return book.WhyStopped()
}

// Admit says why a block on the branch, and on the payload builtOn, may not be bid at value.
func (a Account) Admit(book Book, builtOn auction.Hash, value, maxBid Gwei) *auction.Refusal {
	switch stopped := a.WhyStopped(book); {
	case stopped != nil:
		return stopped
	case a.Awaited != nil && a.Awaited.Payload != builtOn && a.Awaited.Slot > max(book.Resumed, a.Book.Resumed):
		return auction.Refuse(Refused, "this parent leaves out the network's payload for slot %d, so no stake is bid on it", a.Awaited.Slot)
	}
	return Within(value, min(maxBid, a.Free()))
}

// Within says why a bid is too large for a limit, or too small for the chain.
func Within(value, limit Gwei) *auction.Refusal {
	if value == 0 || value > limit {
		return auction.Refuse(Refused, "the stake backs bids from 1 to %d gwei, not %d", limit, value)
	}
	return nil
}

// Resume returns the book in which an operator has accepted what stops the branch. It accepts no later miss.
func (a Account) Resume() Book {
	return a.Book.Merge(Book{Audited: a.Settled, Takings: a.Book.Takings, Resumed: a.Book.Missed})
}

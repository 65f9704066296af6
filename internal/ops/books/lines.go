package books

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/holiman/uint256"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/stake"
)

// Amounts are what a line, or a sum of lines, did to the co-op's money. They are in wei.
type Amounts struct {
	// Sales counts the blocks that the relays sold and the chain kept, and Sold is their value.
	Sales int
	Sold  uint256.Int
	// Spent is the bids that blocks took from the stake. Takings is what their payloads paid the wallet, and Debts the bids that none repaid.
	Spent, Takings, Debts, Deposits uint256.Int
}

func (a *Amounts) add(b *Amounts) {
	a.Sales += b.Sales
	a.Sold.Add(&a.Sold, &b.Sold)
	a.Spent.Add(&a.Spent, &b.Spent)
	a.Takings.Add(&a.Takings, &b.Takings)
	a.Debts.Add(&a.Debts, &b.Debts)
	a.Deposits.Add(&a.Deposits, &b.Deposits)
}

// Line is a sale, a block of the chain that moved stake or the wallet, or both.
type Line struct {
	Slot auction.Slot
	Time time.Time
	// Payload and Builder are zero for a block that the relays did not sell.
	Payload auction.Hash
	Builder auction.PublicKey
	Amounts
	TakenBy, ServedBy []string
	// Difference says how the chain differs from the relays' record.
	Difference string

	wallet *Movement
	// outflow is what the wallet lacks, and no refill has explained.
	outflow uint256.Int
}

func inWei(amount stake.Gwei) (wei uint256.Int) {
	wei.Mul(uint256.NewInt(uint64(amount)), uint256.NewInt(1e9))
	return wei
}

// lines sets a folio's sales against its page.
func (f *Folio) lines(page *Page) (lines []Line, _ error) {
	for _, part := range page.Parts {
		if !slices.ContainsFunc(f.Sales, func(s Sale) bool { return s.Slot == part.Slot && s.Payload == part.Payload }) {
			return nil, fmt.Errorf("this relay has yet to fetch the sale of slot %d: try again, or ask another voter", part.Slot)
		}
	}
	matched := make([]bool, len(page.Blocks))
	for _, sale := range f.Sales {
		line := Line{Slot: sale.Slot, Payload: sale.Payload, Builder: sale.Builder}
		var part Part
		if i := slices.IndexFunc(page.Parts, func(p Part) bool { return p.Slot == sale.Slot && p.Payload == sale.Payload }); i >= 0 {
			part = page.Parts[i]
		}
		line.TakenBy, line.ServedBy = page.names(part.TakenBy), page.names(part.ServedBy)
		if i := slices.IndexFunc(page.Blocks, func(b Block) bool { return b.Slot == sale.Slot && b.Payload == sale.Payload }); i < 0 {
			line.Difference = "the relays delivered a block that the chain did not keep, so nothing was paid"
		} else {
			matched[i] = true
			line.settle(sale, part, page.Blocks[i])
			line.checkWallet(page.Blocks[i])
		}
		lines = append(lines, line)
	}
	for i, b := range page.Blocks {
		if !matched[i] && (b.Ours || b.Deposit > 0 || b.Wallet != nil) {
			lines = append(lines, unsold(b))
		}
	}
	for i := range lines {
		lines[i].Time = time.UnixMilli(f.StartMs + int64(lines[i].Slot-f.First)*f.SlotMs).UTC() //nolint:gosec // it is within an epoch
	}
	slices.SortStableFunc(lines, func(a, b Line) int { return cmp.Compare(a.Slot, b.Slot) })
	return lines, nil
}

func (p *Page) names(places []int) (names []string) {
	for _, at := range places {
		if at >= 0 && at < len(p.Relays) {
			names = append(names, p.Relays[at])
		}
	}
	return names
}

func (l *Line) settle(sale Sale, part Part, b Block) {
	l.Spent, l.Deposits = inWei(b.Bid), inWei(b.Deposit)
	if b.Missed {
		l.Debts, l.Difference = l.Spent, "the relays delivered the payload, but the chain went on without it"
		return
	}
	l.Sales = 1
	l.Sold.SetBytes32(sale.Value[:])
	switch staked := b.Bid > 0; {
	case staked && eth.InGwei(sale.Value) != b.Bid && sale.Unsure: // the chain knows which value was signed
		l.Sold = l.Spent
	case staked && eth.InGwei(sale.Value) != b.Bid:
		l.Difference = "the block took another amount from the stake than the relays sold it for"
	case part.FromStake != nil && *part.FromStake != staked:
		l.Difference = "the chain and the relays differ on whether the stake paid"
	case !staked && sale.Unsure:
		l.Difference = "the block was bid at several values, and this is the likeliest"
	}
	if b.Bid > 0 && (part.FromStake == nil || *part.FromStake) {
		l.Takings = l.Sold
	}
}

func unsold(b Block) Line {
	l := Line{Slot: b.Slot, Amounts: Amounts{Spent: inWei(b.Bid), Debts: inWei(b.Bid), Deposits: inWei(b.Deposit)}}
	if b.Ours && b.Missed {
		l.Difference = "a block took the network's bid, and its payload never came"
	} else if b.Ours {
		l.Difference = "the builder's key signed a block that the relays did not deliver"
	}
	l.checkWallet(b)
	return l
}

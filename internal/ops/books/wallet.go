package books

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/big"

	"github.com/holiman/uint256"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/stake"
)

// Execution is a relay's simulators, which are execution nodes.
type Execution interface {
	Balance(ctx context.Context, of eth.Address, block auction.Hash) (*big.Int, error)
}

// payload is one that the chain kept.
type payload struct {
	slot          auction.Slot
	hash, builtOn auction.Hash
	// refill is what the next block added to the stake. A deposit is sent in one payload, and counts from the block after.
	refill stake.Gwei
}

// addWallet notes what each payload did to the wallet, or changes nothing. Payees are the wallets that sales paid, by slot.
func (w *writer) addWallet(ctx context.Context, page *Page, payloads []payload, payees map[auction.Slot]eth.Address) error {
	type reading struct {
		of    eth.Address
		after auction.Hash
	}
	read, moves := map[reading]*big.Int{}, map[auction.Slot]*Movement{}
	unknown := map[auction.Slot]bool{}
	for _, p := range payloads {
		agreed, known := w.history.In(p.slot)
		wallet := cmp.Or(payees[p.slot], agreed.Wallet)
		if wallet == (eth.Address{}) {
			unknown[p.slot] = !known
			continue
		} else if w.Execution == nil {
			return errors.New("this relay has no simulator to read the wallet's balance from")
		}
		before, after := reading{wallet, p.builtOn}, reading{wallet, p.hash}
		for _, r := range []reading{before, after} {
			if read[r] == nil {
				var err error
				if read[r], err = w.Execution.Balance(ctx, r.of, r.after); err != nil {
					return err
				}
			}
		}
		moves[p.slot] = &Movement{Before: read[before].Bytes(), After: read[after].Bytes(), Refill: p.refill}
	}
	for i := range page.Blocks {
		b := &page.Blocks[i]
		b.Unchecked = unknown[b.Slot]
		if m := moves[b.Slot]; m != nil && (b.Bid > 0 || string(m.Before) != string(m.After)) {
			b.Wallet = m
		}
	}
	return nil
}

// checkWallet sets a line's takings against its block. What the wallet lacks may yet prove to be a refill.
func (l *Line) checkWallet(b Block) {
	if l.wallet = b.Wallet; b.Wallet == nil {
		return
	}
	var want, got uint256.Int
	want.Add(want.SetBytes(b.Wallet.Before), &l.Takings)
	if got.SetBytes(b.Wallet.After); got.Gt(&want) {
		l.alsoDiffers(fmt.Sprintf("the wallet has %s ETH more than the block's takings explain", inEther(got.Sub(&got, &want))))
	} else {
		l.outflow.Sub(&want, &got)
	}
}

func (l *Line) alsoDiffers(how string) {
	if l.Difference != "" {
		l.Difference += ", and "
	}
	l.Difference += how
}

// WalletCheck is what a statement's lines say of the wallet.
type WalletCheck struct {
	// Balance is the chain's figure after Slot, the last in which it changed. It is nil if none did.
	Balance *uint256.Int
	Slot    auction.Slot
	// Unchecked are the takings for which no balance was read.
	Unchecked uint256.Int
	// UncheckedFrom and UncheckedTo are the first and last payloads with no balance, or zero.
	UncheckedFrom, UncheckedTo auction.Slot
}

func (c *WalletCheck) add(l *Line) {
	if l.wallet != nil {
		c.Balance, c.Slot = new(uint256.Int).SetBytes(l.wallet.After), l.Slot
	} else if !l.Takings.IsZero() {
		c.Unchecked.Add(&c.Unchecked, &l.Takings)
		c.miss(l.Slot)
	}
}

func (c *WalletCheck) miss(slot auction.Slot) {
	c.UncheckedFrom, c.UncheckedTo = min(cmp.Or(c.UncheckedFrom, slot), slot), max(c.UncheckedTo, slot)
}

func (c *WalletCheck) difference() string {
	if c.UncheckedTo == 0 {
		return ""
	}
	return fmt.Sprintf("the wallet and %s ETH of takings from here on are unchecked, up to slot %d, since no simulator gave its balance, or no relay knows which wallet was agreed then", inEther(&c.Unchecked), c.UncheckedTo)
}

// seams finds where the books pass from one wallet to another, as a balance that jumps between two movements.
type seams struct {
	// after is the balance from slot on. inDoubt is set if a page since then may have read a later wallet.
	after   []byte
	slot    auction.Slot
	inDoubt bool
}

// add says what may be wrong with the slots before a block.
func (s *seams) add(page *Page, b Block) (doubt string) {
	if s.inDoubt = s.inDoubt || !page.ByHistory; b.Unchecked {
		*s = seams{}
	} else if b.Wallet != nil {
		if s.slot > 0 && s.inDoubt && !bytes.Equal(s.after, b.Wallet.Before) {
			doubt = fmt.Sprintf("the wallet was changed since slot %d, and v0.7.0 may have left the old one unchecked in its last epochs", s.slot)
		}
		*s = seams{b.Wallet.After, b.Slot, !page.ByHistory}
	}
	return doubt
}

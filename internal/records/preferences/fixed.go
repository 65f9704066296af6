package preferences

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Standing terms and the list may change at any moment, and a change that failed may be on a minority. Two relays
// that read them could differ. So one reading is chosen for each slot and proposer, even if it asks nothing.

// Fix returns the terms by which every relay judges a proposer's slot. If none are chosen yet, it offers those that a quorum has now.
func (t *Table) Fix(ctx context.Context, slot auction.Slot, proposer auction.PublicKey) (*eth.Terms, error) {
	entry := t.fixed(slot, proposer)
	if entry == nil {
		err := t.offerTerms(ctx, slot, proposer)
		// The choice stands even if this relay's disk did not take it.
		if entry = t.fixed(slot, proposer); entry == nil {
			return nil, cmp.Or[error](err, errNoQuorum)
		}
	}
	terms, _ := eth.DecodeTerms(entry[fixedHeadSize:])
	var err error
	if terms.Filtered {
		terms.Avoided, err = t.edition(ctx, auction.Hash(entry[keySize:]), unpaid)
	}
	return &terms, err
}

func (t *Table) offerTerms(ctx context.Context, slot auction.Slot, proposer auction.PublicKey) error {
	key := datedKey(standingTerms, proposer)
	held, err := t.Lookup(ctx, append(stampKeys(proposer), keyFor(fixedTerms, slot)))
	if err != nil {
		return err
	}
	if t.Heed(held[string(keyFor(fixedTerms, slot))]); t.fixed(slot, proposer) != nil {
		return nil
	}
	terms, _ := eth.DecodeTerms(valueOf(held[string(key)]))
	var digest auction.Hash
	if terms.Filtered {
		var list *eth.AddressList
		if list, digest, err = t.avoidedBy(ctx, proposer, held, unpaid); err == nil && digest == (auction.Hash{}) {
			digest, err = t.putEdition(ctx, list.All)
		}
		if err != nil {
			return err
		}
	}
	value, err := terms.Encode()
	if err != nil {
		return err
	}
	return t.offer(ctx, fixedTerms, slot, slices.Concat(proposer[:], digest[:], value))
}

// fixed returns the chosen entry, if this relay knows of one.
func (t *Table) fixed(slot auction.Slot, proposer auction.PublicKey) []byte {
	for _, entry := range entriesOf(t.record(fixedTerms, slot), slot) {
		if entry.IsChosen() && bytes.HasPrefix(entry.Value, proposer[:]) {
			return entry.Value
		}
	}
	return nil
}

// ExpectedTerms returns a slot's terms if they are fixed, and otherwise its proposer's, without their list. It reads only this relay's copy.
func (t *Table) ExpectedTerms(slot auction.Slot, proposer auction.PublicKey) *eth.Terms {
	var terms eth.Terms
	if entry := t.fixed(slot, proposer); entry != nil {
		terms, _ = eth.DecodeTerms(entry[fixedHeadSize:])
	} else {
		terms, _ = eth.DecodeTerms(valueOf(t.held(datedKey(standingTerms, proposer))))
	}
	return &terms
}

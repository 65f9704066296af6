// Package preferences keeps, at every relay, what proposers ask for their slots from Gloas on.
// Event streams do not replay, and a proposer tells its payment cap to one relay only.
package preferences

import (
	"context"
	"log/slog"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/records/replicated"
)

// Table is one relay's copy. It is safe for concurrent use.
type Table struct {
	*replicated.Table
	now    func() auction.Slot
	logger *slog.Logger
}

// Open fills in the table's name and rules. Now gives the slot in progress.
func Open(now func() auction.Slot, config replicated.Config) (*Table, error) {
	config.Name, config.Key, config.Merge, config.Remember = "preferences", keyOf, merge, ring
	table, err := replicated.Open(config)
	return &Table{table, now, config.Logger}, err
}

// SetWishes stores on a quorum a proposer's checked preferences for the branch that has a dependent root.
// As in the chain's gossip, the first stand: a node that has restarted may pass on others, which the rest ignore.
func (t *Table) SetWishes(ctx context.Context, slot auction.Slot, dependentRoot auction.Hash, r eth.Registration) error {
	name := nameOf(r.Validator, dependentRoot)
	if _, _, found := t.get(wishes, slot, name[:]); found {
		return nil
	}
	return t.put(ctx, newRecord(wishes, slot, name, r.FeeRecipient, r.GasLimit))
}

// RecallWishes is SetWishes for preferences of any age. A quorum may long have had others, so it reads one first.
func (t *Table) RecallWishes(ctx context.Context, slot auction.Slot, dependentRoot auction.Hash, r eth.Registration) error {
	if _, found := t.WishesOn(slot, dependentRoot, r.Validator); found {
		return nil
	}
	if err := t.ConfirmSlots(ctx, []auction.Slot{slot}, 0); err != nil {
		return err
	}
	return t.SetWishes(ctx, slot, dependentRoot, r)
}

// Wishes returns a proposer's preferences on a branch, as a registration with no timestamp or signature.
// If it has signed none there, those that it has signed elsewhere will do, as long as they agree.
func (t *Table) Wishes(slot auction.Slot, dependentRoot auction.Hash, proposer auction.PublicKey) (eth.Registration, bool) {
	if r, found := t.WishesOn(slot, dependentRoot, proposer); found {
		return r, true
	}
	recipient, gasLimit, found := t.get(wishes, slot, proposer[:keySize/2])
	return eth.Registration{Validator: proposer, FeeRecipient: recipient, GasLimit: gasLimit}, found
}

// WishesOn is Wishes for that branch alone.
func (t *Table) WishesOn(slot auction.Slot, dependentRoot auction.Hash, proposer auction.PublicKey) (eth.Registration, bool) {
	name := nameOf(proposer, dependentRoot)
	recipient, gasLimit, found := t.get(wishes, slot, name[:])
	return eth.Registration{Validator: proposer, FeeRecipient: recipient, GasLimit: gasLimit}, found
}

// SetPaymentCap stores on a quorum the most that a slot's proposer counts of a promised payment.
func (t *Table) SetPaymentCap(ctx context.Context, slot auction.Slot, proposer auction.PublicKey, limit eth.Gwei) error {
	return t.put(ctx, newRecord(paymentCap, slot, proposer, eth.Address{}, uint64(limit)))
}

// PaymentCap returns the cap that a proposer has sent, if it has.
func (t *Table) PaymentCap(slot auction.Slot, proposer auction.PublicKey) (_ eth.Gwei, sent bool) {
	_, limit, sent := t.get(paymentCap, slot, proposer[:])
	return eth.Gwei(limit), sent
}

// ConfirmSlots makes what is read of some slots no older than what a quorum had confirmed maxAge before the call.
func (t *Table) ConfirmSlots(ctx context.Context, slots []auction.Slot, maxAge time.Duration) error {
	var keys [][]byte
	for _, slot := range slots {
		keys = append(keys, keyFor(wishes, slot), keyFor(paymentCap, slot))
	}
	return t.Confirm(ctx, keys, maxAge)
}

// IsSlotConfirmed reports whether ConfirmSlots would have nothing to do for a slot.
func (t *Table) IsSlotConfirmed(slot auction.Slot, maxAge time.Duration) bool {
	return t.IsConfirmed([][]byte{keyFor(wishes, slot), keyFor(paymentCap, slot)}, maxAge)
}

func (t *Table) put(ctx context.Context, record []byte) error {
	// A far slot would hold its place in the ring against all those before it.
	if slot := slotOf(record); slot >= t.now()+ring/2 {
		return auction.Refuse(auction.WrongProposer, "slot %d is too far ahead to have a proposer", slot)
	}
	_, err := t.Put(ctx, [][]byte{record})
	return err
}

func (t *Table) get(k kind, slot auction.Slot, prefix []byte) (address [20]byte, number uint64, found bool) {
	record, err := t.Get(keyFor(k, slot))
	if err != nil {
		t.logger.Error("cannot read a proposer's preferences", "slot", slot, "error", err)
	}
	return find(record, slot, prefix)
}

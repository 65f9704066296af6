package leases

import (
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Kept is a leaf that a process has spent on its machine's memory. Message is zero until the leaf is spent from there.
type Kept struct {
	Slot    auction.Slot
	Leaf    Leaf
	Message auction.Hash
}

// Memory outlives a process, and may be shared with a clone. It may lose entries, but is never copied or put back.
type Memory interface {
	List() []Kept
	Add(Kept)
	Remove(Kept)
	// Swap replaces an entry in one step, and fails if that is gone.
	Swap(old, next Kept) bool
}

// Reserve has one leaf for each slot's envelope. If every voter crashes just after a bid has won, none could lease another in time.
type Reserve struct{ Memory }

// Fill moves a leaf that take gives into memory, unless the slot has one there. It reports whether it has now.
func (r Reserve) Fill(slot auction.Slot, take func() (Leaf, bool)) bool {
	has := func() bool { return slices.ContainsFunc(r.List(), func(k Kept) bool { return k.Slot == slot }) }
	if has() {
		return true
	}
	leaf, ok := take()
	if !ok {
		return false
	}
	for _, kept := range r.List() {
		if kept.Slot+1 < slot {
			r.Remove(kept)
		}
	}
	r.Add(Kept{Slot: slot, Leaf: leaf})
	return has()
}

// Spend returns a slot's leaf, unless that has gone to another message. The message is noted first, so a crash at any point is safe.
func (r Reserve) Spend(slot auction.Slot, message auction.Hash) (_ Leaf, ok bool) {
	for _, kept := range r.List() {
		unspent, spent := Kept{Slot: slot, Leaf: kept.Leaf}, Kept{Slot: slot, Leaf: kept.Leaf, Message: message}
		if kept == spent || kept == unspent && r.Swap(unspent, spent) {
			return kept.Leaf, true
		}
	}
	return 0, false
}

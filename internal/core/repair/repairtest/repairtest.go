// Package repairtest answers repair's queries for a disk that is only a list.
package repairtest

import (
	"cmp"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/repair"
)

// Proofs are those on a disk.
type Proofs []repair.Proof

// Keep replaces a range's proof.
func (p *Proofs) Keep(proof repair.Proof) {
	*p = append(slices.DeleteFunc(*p, func(old repair.Proof) bool { return old.First == proof.First }), proof)
}

// Disk is what a relay has.
type Disk struct {
	// Bids includes those that are Unreadable.
	Bids, Unreadable []auction.Ref
	Proofs           Proofs
	Width            repair.Width
	// An inventory stops once it has PageBids or PageSeals.
	PageBids, PageSeals int
}

// Answer does what a store would.
func (d Disk) Answer(query repair.Query) *repair.Inventory {
	inventory := &repair.Inventory{Round: query.Round, Floor: query.Slots.First}
	refs := slices.DeleteFunc(slices.Clone(d.Bids), func(ref auction.Ref) bool { return ref.Slot < query.Slots.First || ref.Slot > query.Slots.Last })
	slices.SortStableFunc(refs, func(a, b auction.Ref) int { return cmp.Compare(b.Slot, a.Slot) })
	if query.Sealed {
		d.seal(inventory, refs)
	} else {
		d.list(inventory, refs)
	}
	return inventory
}

func (d Disk) list(inventory *repair.Inventory, refs []auction.Ref) {
	for i, ref := range refs {
		switch {
		case len(inventory.Refs) >= d.PageBids && refs[i-1].Slot != ref.Slot:
			inventory.Floor = ref.Slot + 1
			return
		case slices.Contains(d.Unreadable, ref):
			inventory.Unreadable = append(inventory.Unreadable, ref)
		default:
			inventory.Refs = append(inventory.Refs, ref)
		}
	}
}

func (d Disk) seal(inventory *repair.Inventory, refs []auction.Ref) {
	for _, proof := range d.Proofs {
		inventory.Proofs = append(inventory.Proofs, proof.Hash)
	}
	for i, ref := range refs {
		if slots := d.Width.Of(ref.Slot); i == 0 || refs[i-1].Slot > slots.Last {
			if len(inventory.Seals) == d.PageSeals {
				inventory.Floor = slots.Last + 1
				return
			}
			inventory.Seals = append(inventory.Seals, repair.Seal{First: slots.First})
		}
		seal := &inventory.Seals[len(inventory.Seals)-1]
		seal.Digest, seal.Doubtful = seal.Digest.Plus(repair.DigestOf(ref)), seal.Doubtful || slices.Contains(d.Unreadable, ref)
	}
}

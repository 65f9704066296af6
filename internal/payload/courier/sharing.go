package courier

import (
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

// Complete keeps the pieces that a builder has uploaded, and fills in those that it has only named. It returns
// the positions of those that it could not. A builder may name only what is public or it has sent itself: anything
// else would let it borrow, or test for, another's transactions.
func (t *Table) Complete(slot auction.Slot, builder auction.PublicKey, pieces payload.Payload) (missing []int) {
	defer t.trim()
	found := t.findAll(slot, keysOf(pieces))
	for i, r := range found {
		if pieces[i].Data != nil {
			r = t.keepUnless(r, slot, &pieces[i])
		} else if !r.here() { // an earlier piece of this upload may be it
			r = t.named(slot, pieces[i].Name)
		}
		if pieces[i].Data == nil && (r.ifNamed(pieces[i].Name) == nil || !r.public && !slices.Contains(r.builders, builder)) {
			missing = append(missing, i)
			continue
		}
		t.allow(r, builder)
		found[i], pieces[i] = r, r.Piece
	}
	return missing
}

func (t *Table) allow(r *record, builder auction.PublicKey) {
	if !slices.Contains(r.builders, builder) {
		r.builders = append(r.builders, builder)
		t.charge(builderBytes)
	}
}

// Publish keeps a blob that a builder has sent ahead of its bids, and so has chosen to share.
func (t *Table) Publish(slot auction.Slot, blob payload.Piece) {
	t.keep(slot, blob)
	t.Share(slot, blob.Name)
}

// Share makes a blob public, whether it is here already or comes later.
func (t *Table) Share(slot auction.Slot, name auction.Hash) {
	defer t.trim()
	if r := t.ensure(slot, KeyOf(name)); !r.public {
		r.public, t.public = true, append(t.public, r)
	}
}

// Lendable returns the public blobs that are here, and that a builder has not yet named.
func (t *Table) Lendable(slot auction.Slot, builder auction.PublicKey) (names []auction.Hash) {
	for _, blob := range t.public {
		if blob.key.slot != slot {
			continue
		}
		if r := t.find(slot, blob.key.key); r.here() && r.public && !slices.Contains(r.builders, builder) {
			names = append(names, r.Name)
		}
	}
	return names
}

// IsPublic reports whether a blob has been shared.
func (t *Table) IsPublic(slot auction.Slot, name auction.Hash) bool {
	r := t.find(slot, KeyOf(name))
	return r != nil && r.public
}

// Pieces returns those of some pieces that are here.
func (t *Table) Pieces(slot auction.Slot, aliases []auction.Hash) (pieces []payload.Piece) {
	for _, alias := range aliases {
		if r := t.find(slot, KeyOf(alias)); r.here() && r.Alias() == alias {
			pieces = append(pieces, r.Piece)
		}
	}
	return pieces
}

// Lend counts a public blob as sent by a builder, and reports whether there is one.
func (t *Table) Lend(slot auction.Slot, builder auction.PublicKey, name auction.Hash) bool {
	r := t.named(slot, name)
	if r == nil || !r.public {
		return false
	}
	t.allow(r, builder)
	return true
}

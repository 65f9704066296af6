package claims

import (
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/env"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
)

// Keep asks for a sale to be synced to disk. SaleSynced follows. If it has no settled row at a later start, it is given to Kept.
type Keep struct{ KeptSale }

// A payload waits until its sale is on a quorum's disks, so that a loss of power leaves no released block without a row.
// The chain could not stand in for that: it may orphan the block, and another relay may have sold the same one.
// A voter votes at once if it may, and again when it has synced. The sale is then also its record of that vote.

// reloadedSlots is as many as a window has.
const reloadedSlots = 3

// MaxValid bounds KeptSale.Valid.
const MaxValid = 8

// KeptSale is what a voter writes down of a claimed block. Its fields are a stored format.
type KeptSale struct {
	message.Sale
	// Proposer is missing from the sales of v0.7.0 and before.
	Proposer auction.PublicKey `json:",omitzero"`
	// Valid are the block's bids that were known to be valid or pledged. A staged copy does not show that.
	Valid []auction.Hash `json:",omitempty"`
	// Imported is set once the payload is known to be public and imported, which nodes may later forget.
	Imported bool `json:",omitempty"`
}

// keeping is a voter's write of one sale.
type keeping struct {
	written         KeptSale
	writing, synced bool
	// owed has each peer's latest claim, which is answered again after the sync.
	owed []owedVote
}

type owedVote struct {
	to    host.Route
	claim *message.Claim
}

// Reloadable returns the votes that earlier runs synced in the last slots that they can have voted in.
func Reloadable(sales []KeptSale, newest auction.Slot) (votes []KeptSale) {
	for _, s := range sales {
		if s.Key.Slot+reloadedSlots > newest && s.Proposer != (auction.PublicKey{}) {
			votes = append(votes, s)
		}
	}
	return votes
}

// Reload takes those back.
func (d *Book) Reload(sales []KeptSale, newest auction.Slot) {
	for _, s := range Reloadable(sales, newest) {
		d.MergeClaim(message.Claimed{Slot: s.Key.Slot, Proposer: s.Proposer, Roots: []auction.Hash{s.Root}})
	}
}

func (d *Book) ToKeep(sale message.Sale) KeptSale {
	kept := KeptSale{Sale: sale}
	for _, r := range d.Window.RecordsOf(sale.Key.Slot, sale.BlockHash) {
		if len(kept.Valid) < MaxValid && !slices.Contains(kept.Valid, r.Bid.ID) {
			kept.Valid = append(kept.Valid, r.Bid.ID)
		}
	}
	return kept
}

func (d *Book) toWrite(s *Sale) KeptSale {
	kept := d.ToKeep(s.Sale)
	kept.Proposer = s.proposer
	return kept
}

// Kept returns what this voter last wrote of a sale.
func (s *Sale) Kept() KeptSale { return s.written }

// keep writes a sale, unless that is done or under way.
func (d *Book) keep(s *Sale) {
	if d.Self.Voter && !s.writing && !s.synced {
		s.written, s.writing = d.toWrite(s), true
		d.Emit(Keep{s.written})
	}
}

// KeepImported adds that a sale is owed its row, whatever nodes say later. Nothing waits for that.
func (d *Book) KeepImported(s *Sale) {
	if d.Self.Voter && !s.written.Imported {
		s.written = d.toWrite(s)
		s.written.Imported = true
		d.Emit(Keep{s.written})
	}
}

// keepFor reports whether a claim's sale is on this voter's disk, and otherwise sees that its sender hears when it is.
func (d *Book) keepFor(from host.Route, m *message.Claim) (synced bool) {
	for _, s := range d.ClaimOf(env.Turn{Slot: m.Slot, Proposer: m.Proposer}).SalesOf(m.Root) {
		if s.Sale != m.Sale {
			continue
		}
		if d.keep(s); !s.synced {
			s.owed = append(slices.DeleteFunc(s.owed, func(v owedVote) bool { return v.to == from }), owedVote{from, m})
		}
		return s.synced
	}
	return false
}

// SaleSynced reports how a Keep went. After a failure the next claim tries again.
func (d *Book) SaleSynced(job Keep, synced bool) {
	var owed []owedVote
	for _, c := range d.slots.Known[job.Key.Slot] {
		for _, s := range c.Sales {
			if s.Sale == job.Sale && !s.synced {
				owed, s.keeping = append(owed, s.owed...), keeping{written: s.written, synced: synced}
			}
		}
	}
	for _, v := range owed {
		if synced {
			d.OnClaim(v.to, v.claim)
		}
	}
}

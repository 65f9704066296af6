package delivery

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// A payload waits until its sale is on a quorum's disks, so that a loss of power leaves no released block without a row.
// The chain could not stand in for that: it may orphan the block, and another relay may have sold the same one.
// A voter votes at once, and again when it has synced.

const (
	// keepPatience is the most that P4's second can spare for disks. Stalled ones must not cost a proposer its block, or the co-op its stake.
	keepPatience = revealBy - minHeadStart
	// MaxValid bounds KeptSale.Valid.
	MaxValid = 8
)

// KeptSale is what a voter writes down of a claimed block. Its fields are a stored format.
type KeptSale struct {
	message.Sale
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

func (d *Deliverer) toKeep(sale message.Sale) KeptSale {
	kept := KeptSale{Sale: sale}
	for _, r := range d.window.RecordsOf(sale.Key.Slot, sale.BlockHash) {
		if len(kept.Valid) < MaxValid && !slices.Contains(kept.Valid, r.Bid.ID) {
			kept.Valid = append(kept.Valid, r.Bid.ID)
		}
	}
	return kept
}

// keep writes a sale, unless that is done or under way.
func (d *Deliverer) keep(s *sale) {
	if d.Self.Voter && !s.writing && !s.synced {
		s.written, s.writing = d.toKeep(s.Sale), true
		d.Emit(Keep{s.written})
	}
}

// keepImported adds that a sale is owed its row, whatever nodes say later. Nothing waits for that.
func (d *Deliverer) keepImported(s *sale) {
	if d.Self.Voter && !s.written.Imported {
		s.written = d.toKeep(s.Sale)
		s.written.Imported = true
		d.Emit(Keep{s.written})
	}
}

// keepFor reports whether a claim's sale is on this voter's disk, and otherwise sees that its sender hears when it is.
func (d *Deliverer) keepFor(from host.Route, m *message.Claim) (synced bool) {
	for _, s := range d.claimOf(turn{m.Slot, m.Proposer}).salesOf(m.Root) {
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
func (d *Deliverer) SaleSynced(job Keep, synced bool) {
	state := d.slots[job.Key.Slot]
	if state == nil {
		return
	}
	var owed []owedVote
	for _, c := range state.claims {
		for _, s := range c.sales {
			if s.Sale == job.Sale && !s.synced {
				owed, s.keeping = append(owed, s.owed...), keeping{written: s.written, synced: synced}
			}
		}
	}
	for _, v := range owed {
		if synced {
			d.onClaim(v.to, v.claim)
		}
	}
}

// keepBy returns when a block that has just come stops waiting for disks. A late one must still have time to leave.
func (d *Deliverer) keepBy(slot auction.Slot) time.Duration {
	left := d.unsupportedBy(slot) - d.LatestTime()
	if left <= 0 { // only support can release it now
		return d.Now + keepPatience
	}
	return min(d.startOf(slot)+keepPatience, d.Now+max(left/2, left-publishPatience))
}

func (d *Deliverer) isKept(v *ballot) bool { return d.Roster.IsQuorum(v.keeps) || d.Due(v.keepBy) }

func (v *ballot) keeps(id roster.RelayID) bool { return slices.Contains(v.keptBy, id) }

package sim

import (
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/leases"
)

// keptLeaves is a machine's shared memory.
type keptLeaves struct {
	entries []leases.Kept
	// meanwhile, if set, is what another process does just before the next swap.
	meanwhile func()
}

func (m *keptLeaves) List() []leases.Kept { return slices.Clone(m.entries) }

func (m *keptLeaves) Add(k leases.Kept) { m.entries = append(m.entries, k) }

func (m *keptLeaves) Remove(k leases.Kept) {
	m.entries = slices.DeleteFunc(m.entries, func(other leases.Kept) bool { return other == k })
}

func (m *keptLeaves) Swap(old, next leases.Kept) bool {
	if do := m.meanwhile; do != nil {
		m.meanwhile = nil
		do()
	}
	at := slices.Index(m.entries, old)
	if at >= 0 {
		m.entries[at] = next
	}
	return at >= 0
}

// tendReserve has a greedy signer sign the envelopes of rival blocks, now and then at the same instant as a clone.
func (s *signers) tendReserve(p *signer, slot auction.Slot) {
	leases.Reserve{Memory: p.memory}.Fill(slot, func() (leases.Leaf, bool) { return p.Take(slot, false) })
	if !s.greedy || !s.luck.chance(0.1) {
		return
	}
	if s.luck.chance(0.2) {
		p.memory.meanwhile = func() { s.signFromReserve(p, slot, 3) }
	}
	s.signFromReserve(p, slot, pick[byte](s.luck, 1, 2))
	p.memory.meanwhile = nil
}

func (s *signers) signFromReserve(p *signer, slot auction.Slot, block byte) bool {
	if !s.life.Has(slot) {
		return false
	}
	message := auction.Hash{block}
	leaf, ok := leases.Reserve{Memory: p.memory}.Spend(slot, message)
	if ok {
		s.note(p, leaf, signed{slot, message})
	}
	return ok
}

package repair

import (
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// Voters hold different bids on purpose, so their digests of a range differ. They are compared with a Proof instead: one is
// made when a listing finds a range's bids all safe, and spares every later audit that listing, for as long as no digest changes.

// maxParts bounds the ranges of which some pages have been listed.
const maxParts = 64

// holdings has each relay's digest of a range. One that has no bids of it is left out, as is one that is silent.
type holdings map[roster.RelayID]Digest

func (m *Machine) proofOf(first auction.Slot, held holdings) Proof {
	text := binary.BigEndian.AppendUint64(nil, uint64(first))
	add := func(numbers ...uint64) {
		for _, n := range numbers {
			text = binary.BigEndian.AppendUint64(text, n)
		}
	}
	add(uint64(m.roster.Regions()), uint64(len(m.roster.AllVoters())))
	for _, id := range m.roster.AllVoters() {
		add(uint64(id), uint64(m.roster.RegionOf(id)))
	}
	for _, id := range slices.Sorted(maps.Keys(held)) {
		d := held[id]
		add(uint64(id), uint64(d.Bids), d.Sum[0], d.Sum[1], d.Sum[2], d.Sum[3])
	}
	return Proof{First: first, Hash: sha256.Sum256(text)}
}

// pageFor begins with a span's ranges that are over, whose seals can be compared. It leaves the rest to be listed.
func (m *Machine) pageFor(slots Span) page {
	m.backlog.removeWithin(slots)
	first, end := m.width.Of(slots.First).First, m.width.Of(min(slots.Last, m.closed)+1).First
	if first < slots.First && first < end {
		first += auction.Slot(m.width)
	}
	if first >= end {
		return page{stretch: stretch{slots: slots}}
	}
	if slots.First < first {
		m.backlog.add(stretch{slots: Span{First: slots.First, Last: first - 1}})
	}
	if end <= slots.Last {
		m.backlog.add(stretch{slots: Span{First: end, Last: slots.Last}})
	}
	return page{stretch: stretch{slots: Span{First: first, Last: end - 1}}, sealed: true}
}

// compare leaves to be listed each range of a page whose seals match no proof.
func (m *Machine) compare(a *audit) {
	host.Assert(m.width.Of(a.slots.Last).Last == a.slots.Last, "seals are compared by whole ranges")
	ranges, doubted, proofs := map[auction.Slot]holdings{}, map[auction.Slot]bool{}, map[auction.Hash]bool{}
	for id, inventory := range a.inventories {
		if inventory.Failed {
			m.backlog.add(a.stretch)
			return
		}
		for _, seal := range inventory.Seals {
			if ranges[seal.First] == nil {
				ranges[seal.First] = holdings{}
			}
			ranges[seal.First][id] = seal.Digest
			doubted[seal.First] = doubted[seal.First] || seal.Doubtful || inventory.KeepsFrom > seal.First
		}
		for _, proof := range inventory.Proofs {
			proofs[proof] = true
		}
	}
	var unproved []stretch
	joins := false
	for _, first := range slices.Sorted(maps.Keys(ranges)) {
		next := stretch{slots: m.width.Of(first)}
		if !a.slots.contains(next.slots) || !doubted[first] && proofs[m.proofOf(first, ranges[first]).Hash] {
			joins = false
			continue
		}
		for _, digest := range ranges[first] {
			next.copies += int(digest.Bids)
		}
		if last := len(unproved) - 1; joins && unproved[last].copies+next.copies <= pageCopies {
			unproved[last] = stretch{unproved[last].slots.hull(next.slots), unproved[last].copies + next.copies}
		} else {
			unproved, joins = append(unproved, next), true
		}
	}
	for _, s := range unproved {
		m.backlog.add(s)
	}
}

// prove makes a proof for each range that a listing has shown to be safe. Pages go down
// through history, so the part of a range that one has covered waits for the next.
func (m *Machine) prove(slots Span, c *census) {
	top, bottom := m.width.Of(slots.Last), m.width.Of(slots.First)
	ranges, unsafe := map[auction.Slot]holdings{bottom.First: {}}, map[auction.Slot]bool{}
	if slots.Last < top.Last {
		ranges[top.First], unsafe[top.First] = m.parts[slots.Last+1], m.parts[slots.Last+1] == nil
		delete(m.parts, slots.Last+1)
	}
	for _, ref := range c.refs {
		first, digest := m.width.Of(ref.Slot).First, DigestOf(ref)
		if ranges[first] == nil {
			ranges[first] = holdings{}
		}
		for _, id := range c.holders[ref] {
			ranges[first][id] = ranges[first][id].Plus(digest)
		}
		unsafe[first] = unsafe[first] || !c.isSafe(ref)
	}
	for _, first := range slices.Sorted(maps.Keys(ranges)) {
		switch held := ranges[first]; {
		case unsafe[first]:
		case first < slots.First:
			if len(m.parts) == maxParts {
				clear(m.parts)
			}
			m.parts[slots.First] = held
		case len(held) > 0:
			m.effects.Proofs = append(m.effects.Proofs, m.proofOf(first, held))
		}
	}
}

// proveRangeBefore has the range before a slot's audited, so that it has a proof before any restart needs one.
func (m *Machine) proveRangeBefore(slot auction.Slot) {
	if first := m.width.Of(slot).First; first > 0 {
		m.due.add(m.width.Of(first - 1))
	}
}

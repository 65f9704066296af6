package trust

import (
	"maps"
	"math"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Each block that is sold on collateral leaves an ended lien, which keeps a stale copy from bringing it back.
// So that those do not pile up, one mark for each builder stands for all of its liens before some slot.
// Like an import, it has the form of an ended lien.

// maxEnded liens fit one page of gossip, in both their versions.
const maxEnded = 1000

func markOf(builder auction.PublicKey) Decision {
	return Decision{Builder: builder, Kind: Lien, Note: "all before the slot that is half this version"}
}

func (b *Book) settledBefore(builder auction.PublicKey) auction.Slot {
	return auction.Slot(b.versions(builder)[markOf(builder)] / 2)
}

func (d Decision) isLien() bool { return d.Kind == Lien && d != markOf(d.Builder) }

// IsSettled reports whether a mark stands for a decision, so that no copy need keep it.
func (b *Book) IsSettled(d Decision) bool {
	return d.isLien() && d.Evidence.Slot < b.settledBefore(d.Builder)
}

// IsObsolete reports whether a mark says all that an entry does.
func (b *Book) IsObsolete(e Entry) bool {
	return b.IsSettled(e.Decision) || e.Decision == markOf(e.Builder) && e.Version < b.versions(e.Builder)[e.Decision]
}

// Marks returns all that there are.
func (b *Book) Marks() (marks []Entry) {
	for builder, p := range b.pages {
		if version := p.versions[markOf(builder)]; version > 0 {
			marks = append(marks, Entry{markOf(builder), version})
		}
	}
	return marks
}

// IsCrowded reports whether it is time to Settle.
func (b *Book) IsCrowded() bool { return b.allLiens-len(b.liens) > maxEnded }

// Settle returns marks for the ended liens before a slot, up to each builder's first that is in force.
// The book must have a quorum's liens as of a time when no block of those slots could be released any more.
func (b *Book) Settle(before auction.Slot) (marks []Entry) {
	for builder, p := range b.pages {
		until, mark := min(before, math.MaxUint32/2), auction.Slot(0)
		for _, lien := range b.InForce(builder, Lien) {
			until = min(until, lien.Evidence.Slot)
		}
		for d := range p.versions {
			if d.isLien() && d.Evidence.Slot < until {
				mark = max(mark, d.Evidence.Slot+1)
			}
		}
		if mark > 0 {
			marks = append(marks, Entry{markOf(builder), uint32(2 * mark)}) //nolint:gosec // until bounds it
		}
	}
	return marks
}

// dropSettled makes a new map, since one never shrinks.
func (b *Book) dropSettled(p *page) {
	kept := map[Decision]uint32{}
	for d, version := range p.versions {
		if !b.IsSettled(d) {
			kept[d] = version
			continue
		}
		b.allLiens--
		b.noteLien(Entry{Decision: d})
	}
	p.versions = kept
	maps.DeleteFunc(p.inForce, func(d Decision, _ uint32) bool { return kept[d] == 0 })
}

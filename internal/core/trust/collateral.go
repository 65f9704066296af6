package trust

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Relays take these decisions by the rules of package collateral. Either makes a builder's bids wait for the simulator.
const (
	// Lien says that a pledged block was sold before it had passed. It ends by itself if the block proves good, or loses its slot.
	Lien Kind = "lien"
	// Forfeit says that a pledged block failed, whether or not it was sold. Its note has the simulator's words.
	Forfeit Kind = "forfeit"
)

// Evidence names a pledged bid.
type Evidence struct {
	Slot      auction.Slot  `cbor:"slot"`
	BlockHash auction.Hash  `cbor:"block"`
	Value     auction.Value `cbor:"value"`
	// SignedTrace is the builder's own word for the bid, in hex. Only a forfeit has it.
	SignedTrace string `cbor:"trace,omitzero"`
}

// Covers reports whether a bid may be served before it has been simulated.
func (s Standing) Covers(value auction.Value) bool {
	return isWithin(value, s.Collateral) && !s.Banned() && !s.Encumbered
}

func isWithin(value, collateral auction.Value) bool {
	return collateral != auction.Value{} && lesser(value, collateral) == value
}

// Lodging says whether a bid can have stood on collateral, even on some that has since been spent or lowered.
type Lodging uint8

// The answers. A list that has yet to catch up gives Unknown in place of the first two.
const (
	NobodyHas Lodging = iota
	Beyond
	Within
	Unknown
)

// Lodged goes by every listing that there has been.
func (b *Book) Lodged(rank *auction.Rank) Lodging {
	switch {
	case len(b.mostLodged) == 0:
		return NobodyHas
	case isWithin(rank.Value, b.mostLodged[rank.Builder]):
		return Within
	}
	return Beyond
}

func (b *Book) noteLodged(d Decision) {
	if amount := d.Terms.Collateral; lesser(amount, b.mostLodged[d.Builder]) != amount {
		b.mostLodged[d.Builder] = amount
	}
}

func (b *Book) noteLien(e Entry) {
	if p := (auction.Pledge{Slot: e.Evidence.Slot, Rank: auction.Rank{Value: e.Evidence.Value, BlockHash: e.Evidence.BlockHash, Builder: e.Builder}}); e.Decision == decisionOn(Lien, p) {
		if b.liens = slices.DeleteFunc(b.liens, func(held auction.Pledge) bool { return held == p }); e.InForce() {
			b.liens = append(b.liens, p)
		}
	}
}

// Liens returns those in force, in order.
func (b *Book) Liens() []auction.Pledge {
	return slices.SortedFunc(slices.Values(b.liens), func(x, y auction.Pledge) int { return cmp.Or(cmp.Compare(x.Slot, y.Slot), x.Rank.Compare(&y.Rank)) })
}

func decisionOn(kind Kind, p auction.Pledge) Decision {
	return Decision{Builder: p.Rank.Builder, Kind: kind, Evidence: Evidence{Slot: p.Slot, BlockHash: p.Rank.BlockHash, Value: p.Rank.Value}}
}

// LienOn returns the same entry at every relay.
func LienOn(p auction.Pledge) Entry { return Entry{decisionOn(Lien, p), 1} }

// Discharge ends a lien, even one that comes later.
func Discharge(p auction.Pledge) Entry { return Entry{decisionOn(Lien, p), 2} }

// Import says that a beacon node has executed a lien's block. It has the form of an ended lien, which every release can store.
func Import(p auction.Pledge) Entry { return Entry{importOf(decisionOn(Lien, p)), 2} }

func importOf(lien Decision) Decision {
	lien.Note = "its block was imported"
	return lien
}

// ForfeitFor returns the entry for a pledged bid that has failed.
func ForfeitFor(p auction.Pledge, signedTrace, note string, cause auction.Cause) Entry {
	d := decisionOn(Forfeit, p)
	d.Note, d.Cause, d.Evidence.SignedTrace = note, cause, signedTrace
	return Entry{d, 1}
}

// Reinstate ends all that relays have decided against a builder.
func (b *Book) Reinstate(builder auction.PublicKey) []Entry {
	return slices.Concat(b.Withdraw(builder, Suspension), b.Withdraw(builder, Forfeit), b.Withdraw(builder, Lien))
}

// Debt is a pledged block that was sold, and has not proved good.
type Debt struct {
	Evidence
	// Most is above Value if the block was bid at several, and does not say which was signed.
	Most auction.Value
	// Proved is set once a simulator or the chain has found the block invalid.
	Proved bool
}

// Debts returns a builder's, oldest first. A slot has one, since its proposer can be owed only once.
func (b *Book) Debts(builder auction.PublicKey) (debts []Debt) {
	liens := b.InForce(builder, Lien)
	slices.SortFunc(liens, func(a, b Entry) int {
		x, y := a.Evidence, b.Evidence
		return cmp.Or(cmp.Compare(x.Slot, y.Slot), bytes.Compare(x.Value[:], y.Value[:]), x.BlockHash.Compare(y.BlockHash))
	})
	for _, lien := range liens {
		sold := lien.Evidence
		if len(debts) == 0 || debts[len(debts)-1].Slot != sold.Slot {
			failed := b.hasFailed(builder, sold)
			least := b.leastSold(builder, sold)
			debts = append(debts, Debt{Evidence: least, Proved: failed && least == sold || b.versions(builder)[Suspend(builder, sold.Slot).Decision] > 0})
		}
		debts[len(debts)-1].Most = sold.Value
	}
	return debts
}

// leastSold counts the liens that have ended too. The block may have been signed at a value at which it has passed.
func (b *Book) leastSold(builder auction.PublicKey, sold Evidence) Evidence {
	for d := range b.versions(builder) {
		if e := d.Evidence; d.Kind == Lien && e.Slot == sold.Slot && e.BlockHash == sold.BlockHash {
			sold.Value = lesser(sold.Value, e.Value)
		}
	}
	return sold
}

func (b *Book) hasFailed(builder auction.PublicKey, sold Evidence) bool {
	imported := b.versions(builder)[importOf(Decision{Builder: builder, Kind: Lien, Evidence: sold})] > 0
	return slices.ContainsFunc(b.InForce(builder, Forfeit), func(e Entry) bool { return e.condemns(sold, imported) })
}

// AwaitsVerdict reports whether a pledge has a lien, and its block is not known to have failed.
func (b *Book) AwaitsVerdict(p auction.Pledge) bool {
	lien := decisionOn(Lien, p)
	return Entry{lien, b.versions(lien.Builder)[lien]}.InForce() && !b.hasFailed(lien.Builder, lien.Evidence)
}

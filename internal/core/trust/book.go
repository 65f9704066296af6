// Package trust says which builders may bid, and how much.
//
// Operators and relays take decisions about builders at any relay and in any
// order. Each decision has a version that is odd while it is in force, and copies
// merge by taking the higher version (a causal-length set). A decision can be
// withdrawn only by someone who has seen it, so no stale copy and no wrong clock
// undoes one. Where decisions disagree, the strictest holds.
package trust

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// DefaultMaxBid is 1 ETH: the most that a proposer is offered on a builder's word alone.
var DefaultMaxBid = auction.Wei(1e18)

// Kind is what a decision does.
type Kind string

// The kinds of decision.
const (
	// Listing lets a builder bid where there is no simulator.
	Listing Kind = "listing"
	// Removal ends every listing, until one that has seen it withdraws it.
	Removal Kind = "removal"
	// Block is an operator's ban.
	Block Kind = "block"
	// Suspension is a relay's ban, for a block that won and was invalid.
	Suspension Kind = "suspension"
)

// Terms are those of a listing.
type Terms struct {
	Name string `cbor:"name,omitzero"`
	// MaxBid caps a bid that is not simulated. Zero stands for DefaultMaxBid.
	MaxBid auction.Value `cbor:"max_bid,omitzero"`
	// FirmBids is the builder's consent that no bid of its can be cancelled.
	FirmBids bool `cbor:"firm_bids,omitzero"`
	// Collateral is the most that a bid may be worth and be served before it has been simulated.
	Collateral auction.Value `cbor:"collateral,omitzero"`
	// FirmBefore is the builder's consent that its gateways make every bid firm from so long before its slot. Zero is no consent.
	FirmBefore time.Duration `cbor:"firm_before,omitzero"`
}

// Decision is one statement about a builder. Equal decisions are the same decision.
// Its encoding is stored and names it, so a new field must be left out when it is zero.
type Decision struct {
	Builder auction.PublicKey `cbor:"builder"`
	Kind    Kind              `cbor:"kind"`
	Terms   Terms             `cbor:"terms,omitzero"`
	// Note says who took the decision, and why.
	Note string `cbor:"note,omitzero"`
	// FromFile marks a decision that was read from a roster file.
	FromFile bool `cbor:"from_file,omitzero"`
	// Evidence is that of a lien or a forfeit.
	Evidence Evidence `cbor:"evidence,omitzero"`
	// Cause is why a forfeit's block failed.
	Cause auction.Cause `cbor:"cause,omitzero"`
}

// Entry is a decision at one version.
type Entry struct {
	Decision
	Version uint32
}

// InForce reports whether the decision stands at this version.
func (e Entry) InForce() bool { return e.Version%2 == 1 }

// Standing is what the decisions in force add up to.
type Standing struct {
	Listed, Blocked, Suspended bool
	// Encumbered is set while a lien or a forfeit keeps its collateral from backing bids.
	Encumbered bool
	// Forfeited is set if that is a forfeit.
	Forfeited bool
	// Terms are the strictest of the listings', with MaxBid filled in.
	Terms
}

// Banned reports whether the builder may bid nowhere.
func (s Standing) Banned() bool { return s.Blocked || s.Suspended }

// Serve says why the builder's stored bid may not be sold, if it may not. A proposer whose winner it is gets that refusal.
// Voters cut it unless it is firm, so that it gives way to the next best.
func (s Standing) Serve(bid *auction.Bid) *auction.Refusal {
	switch {
	case s.Banned() && bid.Replaceable():
		return givingWay
	case s.Banned():
		return banned
	case bid.Pledged && (s.Forfeited || !isWithin(bid.Rank.Value, s.Collateral)):
		return unsecured
	}
	return nil
}

var (
	banned    = auction.Refuse(auction.BuilderNotAllowed, "the best bid's builder has since been suspended or blocked")
	givingWay = auction.Refuse(auction.Unavailable, "the best bid is being withdrawn, as its builder has been suspended or blocked")
	unsecured = auction.Refuse(auction.Unavailable, "the best bid has not passed its simulation, and its builder's collateral no longer covers it")
)

// Admit says why a bid may not enter, if it may not.
func (s Standing) Admit(value auction.Value, simulated bool) *auction.Refusal {
	switch {
	case s.Blocked:
		return auction.Refuse(auction.BuilderNotAllowed, "this builder is blocked")
	case s.Suspended:
		return auction.Refuse(auction.BuilderNotAllowed, "this builder is suspended, as a block of its won and was invalid: ask an operator to reinstate it")
	case simulated:
		return nil
	case !s.Listed:
		return auction.Refuse(auction.BuilderNotAllowed, "this builder is not listed, and this relay has no simulator: ask an operator to list it")
	case bytes.Compare(value[:], s.MaxBid[:]) > 0:
		return auction.Refuse(auction.BuilderNotAllowed,
			"this relay has no simulator, and takes at most %s wei on this builder's word: ask an operator to raise its max_bid_eth", s.MaxBid)
	}
	return nil
}

// Book is one relay's copy of every decision. The zero value is empty.
//
// Its methods that return entries change nothing: the caller merges what they return.
type Book struct {
	pages      map[auction.PublicKey]*page
	mostLodged map[auction.PublicKey]auction.Value
	// liens are those in force, and allLiens counts the ended ones too.
	liens    []auction.Pledge
	allLiens int
}

type page struct {
	// inForce is the part of versions that stands, which stays small as the rest grows.
	versions, inForce map[Decision]uint32
	standing          Standing
}

// Merge takes in entries, and returns those that were news.
func (b *Book) Merge(entries ...Entry) (news []Entry) {
	for _, e := range entries {
		if e.Version <= b.versions(e.Builder)[e.Decision] || b.IsSettled(e.Decision) {
			continue
		}
		if b.pages == nil {
			b.pages, b.mostLodged = map[auction.PublicKey]*page{}, map[auction.PublicKey]auction.Value{}
		}
		b.noteLodged(e.Decision)
		b.noteLien(e)
		if b.pages[e.Builder] == nil {
			b.pages[e.Builder] = &page{versions: map[Decision]uint32{}, inForce: map[Decision]uint32{}}
		}
		p := b.pages[e.Builder]
		if p.inForce[e.Decision] = e.Version; !e.InForce() {
			delete(p.inForce, e.Decision)
		}
		if e.isLien() && p.versions[e.Decision] == 0 {
			b.allLiens++
		}
		if p.versions[e.Decision] = e.Version; e.Decision == markOf(e.Builder) {
			b.dropSettled(p)
		}
		if news = append(news, e); e.Kind != Sighting {
			p.standing = standingOf(p.inForce)
		}
	}
	return news
}

func standingOf(inForce map[Decision]uint32) (s Standing) {
	removed := false
	for d := range inForce {
		switch {
		case d.Kind == Removal:
			removed = true
		case d.Kind == Block:
			s.Blocked = true
		case d.Kind == Suspension:
			s.Suspended = true
		case d.Kind == Lien || d.Kind == Forfeit:
			s.Encumbered, s.Forfeited = true, s.Forfeited || d.Kind == Forfeit
		case d.Kind == Listing && s.Listed:
			s.Terms = strictest(s.Terms, d.Terms.filledIn())
		case d.Kind == Listing:
			s.Listed, s.Terms = true, d.Terms.filledIn()
		}
	}
	if removed {
		s.Listed, s.Terms = false, Terms{}
	}
	return s
}

func (t Terms) filledIn() Terms {
	t.Name, t.MaxBid = Printable(t.Name), cmp.Or(t.MaxBid, DefaultMaxBid)
	return t
}

func strictest(a, b Terms) Terms {
	return Terms{
		Name: max(a.Name, b.Name), MaxBid: lesser(a.MaxBid, b.MaxBid), Collateral: lesser(a.Collateral, b.Collateral),
		FirmBids: a.FirmBids && b.FirmBids, FirmBefore: min(a.FirmBefore, b.FirmBefore),
	}
}

func lesser(a, b auction.Value) auction.Value {
	if bytes.Compare(b[:], a[:]) < 0 {
		return b
	}
	return a
}

func (b *Book) versions(builder auction.PublicKey) map[Decision]uint32 {
	if p := b.pages[builder]; p != nil {
		return p.versions
	}
	return nil
}

// Standing returns a builder's standing. A stranger's is zero.
func (b *Book) Standing(builder auction.PublicKey) Standing {
	if p := b.pages[builder]; p != nil {
		return p.standing
	}
	return Standing{}
}

// Builders returns everyone about whom a decision is in force, in order of key.
func (b *Book) Builders() []auction.PublicKey {
	keys := slices.SortedFunc(maps.Keys(b.pages), func(x, y auction.PublicKey) int { return bytes.Compare(x[:], y[:]) })
	return slices.DeleteFunc(keys, func(key auction.PublicKey) bool { return b.Standing(key) == Standing{} })
}

// Entries returns the whole book, in no order.
func (b *Book) Entries() (entries []Entry) {
	for _, p := range b.pages {
		for d, version := range p.versions {
			entries = append(entries, Entry{d, version})
		}
	}
	return entries
}

// InForce returns a builder's decisions of one kind that stand, in no order.
func (b *Book) InForce(builder auction.PublicKey, kind Kind) (entries []Entry) {
	for d, version := range cmp.Or(b.pages[builder], new(page)).inForce {
		if d.Kind == kind {
			entries = append(entries, Entry{d, version})
		}
	}
	return entries
}

// Enact puts a decision in force. A listing or a removal replaces those before it.
func (b *Book) Enact(d Decision) (entries []Entry) {
	if d.Kind == Listing || d.Kind == Removal {
		entries = append(b.Withdraw(d.Builder, Listing), b.Withdraw(d.Builder, Removal)...)
		entries = slices.DeleteFunc(entries, func(e Entry) bool { return e.Decision == d })
	}
	return append(entries, Entry{d, b.versions(d.Builder)[d] | 1})
}

// Remove ends a builder's listing, and any that is made without knowledge of this. It returns nothing for one that was never listed.
func (b *Book) Remove(builder auction.PublicKey, note string) []Entry {
	if len(b.Withdraw(builder, Listing)) == 0 {
		return nil
	}
	return b.Enact(Decision{Builder: builder, Kind: Removal, Note: note})
}

// Withdraw ends all of a builder's decisions of one kind that this copy knows of.
// It repeats earlier withdrawals, so that an operator can retry one that reached no quorum.
func (b *Book) Withdraw(builder auction.PublicKey, kind Kind) (entries []Entry) {
	for d := range b.versions(builder) {
		if d.Kind == kind {
			entries = append(entries, b.withdrawn(d))
		}
	}
	return entries
}

func (b *Book) withdrawn(d Decision) Entry { return Entry{d, (b.versions(d.Builder)[d] + 1) &^ 1} }

// Suspend returns the entry for a builder's invalid block. Any number of relays may
// report one block, and a report that comes after the builder's reinstatement does nothing.
func Suspend(builder auction.PublicKey, slot auction.Slot) Entry {
	return Entry{Decision{Builder: builder, Kind: Suspension, Note: fmt.Sprintf("its block for slot %d was invalid", slot)}, 1}
}

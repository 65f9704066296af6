package trust

import (
	"fmt"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// File is what one relay's roster file says of builders.
type File struct {
	Roster    roster.Fingerprint `cbor:"roster"`
	Decisions []Decision         `cbor:"decisions"`
}

// List adds a listing. It is the same decision in every relay's file.
func (f *File) List(builder auction.PublicKey, terms Terms) {
	f.Decisions = append(f.Decisions, Decision{Builder: builder, Kind: Listing, Terms: terms, FromFile: true})
}

// Block adds a block. It belongs to the relay whose file this is, so that no other member's file can lift it.
func (f *File) Block(builder auction.PublicKey, relay string) {
	f.Decisions = append(f.Decisions, Decision{Builder: builder, Kind: Block, Note: "in the roster file of " + relay, FromFile: true})
}

// After returns the file with its blocks under the names that they had in the one before, in case the relay has been renamed.
func (f *File) After(before File) File {
	after := File{Roster: f.Roster, Decisions: slices.Clone(f.Decisions)}
	blocks := map[auction.PublicKey]Decision{}
	for _, d := range before.Decisions {
		if d.Kind == Block {
			blocks[d.Builder] = d
		}
	}
	for i, d := range after.Decisions {
		if earlier, blocked := blocks[d.Builder]; blocked && d.Kind == Block {
			after.Decisions[i] = earlier
		}
	}
	return after
}

// WithoutNewBlocks returns the file less the blocks that the one before lacks.
func (f *File) WithoutNewBlocks(before File) File {
	isNew := func(d Decision) bool { return d.Kind == Block && !slices.Contains(before.Decisions, d) }
	return File{Roster: f.Roster, Decisions: slices.DeleteFunc(slices.Clone(f.Decisions), isNew)}
}

// SpareUnblocked drops a file's blocks of builders that other files have blocked since an earlier copy of the book, and that
// have been unblocked again. Members make the same edit in each file, and the last to read it must not undo what followed.
func (b *Book) SpareUnblocked(entries []Entry, earlier *Book) []Entry {
	return slices.DeleteFunc(entries, func(e Entry) bool {
		if e.Kind != Block || !e.InForce() || b.Standing(e.Builder).Blocked {
			return false
		}
		return slices.ContainsFunc(b.Withdraw(e.Builder, Block), func(lifted Entry) bool {
			return lifted.FromFile && lifted.Version > earlier.versions(e.Builder)[lifted.Decision]+1
		})
	})
}

// Import returns the entries that follow from a relay's file having changed.
//
// A change within one roster version is an operator's edit, and means what it says.
// Any other file may have been made from a stale copy, so it can only add what
// nobody has decided otherwise.
func (b *Book) Import(before, after File) (entries []Entry) {
	if before.Roster != after.Roster {
		for _, d := range after.Decisions {
			if b.isUndecided(d) {
				entries = append(entries, Entry{d, 1})
			}
		}
		return entries
	}
	mentioned := after.topics()
	for _, d := range before.Decisions {
		switch {
		case mentioned[topic{d.Builder, d.Kind}]:
		case d.Kind == Listing:
			entries = append(entries, b.Remove(d.Builder, "taken out of a roster file")...)
		default:
			entries = append(entries, b.withdrawn(d))
		}
	}
	for _, d := range after.Decisions {
		if !slices.Contains(before.Decisions, d) {
			entries = append(entries, b.Enact(d)...)
		}
	}
	return entries
}

func (b *Book) isUndecided(d Decision) bool {
	if d.Kind == Block && b.Standing(d.Builder).Blocked {
		return b.versions(d.Builder)[d] == 0
	}
	for other := range b.versions(d.Builder) {
		if other.Kind == d.Kind {
			return false
		}
	}
	return true
}

// topic is what a decision is about.
type topic struct {
	builder auction.PublicKey
	kind    Kind
}

func (f *File) topics() map[topic]bool {
	topics := make(map[topic]bool, len(f.Decisions))
	for _, d := range f.Decisions {
		topics[topic{d.Builder, d.Kind}] = true
	}
	return topics
}

// Differences says where a relay's file is not what is in force: what it says in
// vain, and what it lacks that other files have said.
func (b *Book) Differences(f File) (differences []string) {
	note := func(builder auction.PublicKey, text string) {
		differences = append(differences, fmt.Sprintf("builder %s %s", builder, text))
	}
	for _, d := range f.Decisions {
		switch s := b.Standing(d.Builder); {
		case d.Kind == Block && !s.Blocked:
			note(d.Builder, "has been unblocked, but this relay's roster file blocks it")
		case d.Kind == Listing && !s.Listed:
			note(d.Builder, "has been removed, but this relay's roster file lists it")
		case d.Kind == Listing && s.Terms != d.Terms.filledIn():
			note(d.Builder, "is listed on other terms than this relay's roster file gives")
		}
	}
	mentioned := f.topics()
	for _, builder := range b.Builders() {
		for _, kind := range []Kind{Listing, Block} {
			if !mentioned[topic{builder, kind}] && slices.ContainsFunc(b.InForce(builder, kind), func(e Entry) bool { return e.FromFile }) {
				note(builder, fmt.Sprintf("has a %s in force that this relay's roster file lacks", kind))
			}
		}
	}
	return differences
}

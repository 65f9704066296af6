package trust

import (
	"fmt"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// File is what a roster file says of builders. It only seeds the book: any file may be a stale copy, so it changes nothing that has been decided.
type File []Decision

// List adds a listing. Like a block, it is the same decision in every relay's file.
func (f *File) List(builder auction.PublicKey, terms Terms) {
	*f = append(*f, Decision{Builder: builder, Kind: Listing, Terms: terms, FromFile: true})
}

// Block adds a block.
func (f *File) Block(builder auction.PublicKey) {
	*f = append(*f, Decision{Builder: builder, Kind: Block, Note: "in a roster file", FromFile: true})
}

// Seed returns a file's listings of builders that have never been listed, and its blocks of those that have never been blocked.
func (b *Book) Seed(f File) (entries []Entry) {
	for _, d := range f {
		if len(b.Withdraw(d.Builder, d.Kind)) == 0 {
			entries = append(entries, Entry{d, 1})
		}
	}
	return entries
}

// Differences says where a relay's file is not what is in force: what it says in
// vain, and, if it names any builder, what has been taken out of it in vain.
func (b *Book) Differences(f File) (differences []string) {
	note := func(builder auction.PublicKey, text string) {
		differences = append(differences, fmt.Sprintf("builder %s %s", builder, text))
	}
	type topic struct {
		builder auction.PublicKey
		kind    Kind
	}
	mentioned := map[topic]bool{}
	for _, d := range f {
		mentioned[topic{d.Builder, d.Kind}] = true
		switch s := b.Standing(d.Builder); {
		case d.Kind == Block && !s.Blocked:
			note(d.Builder, "is not blocked, though this relay's roster file blocks it")
		case d.Kind == Listing && !s.Listed:
			note(d.Builder, "is not listed, though this relay's roster file lists it")
		case d.Kind == Listing && s.Terms != d.Terms.filledIn():
			note(d.Builder, "is listed on other terms than this relay's roster file gives")
		}
	}
	for _, builder := range b.Builders() {
		for _, kind := range []Kind{Listing, Block} {
			if len(f) > 0 && !mentioned[topic{builder, kind}] && slices.ContainsFunc(b.InForce(builder, kind), func(e Entry) bool { return e.FromFile }) {
				note(builder, fmt.Sprintf("has a %s in force that this relay's roster file lacks", kind))
			}
		}
	}
	return differences
}

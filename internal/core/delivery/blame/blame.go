// Package blame decides whether a sold payload was invalid (trial.go), and what is held against a builder's bids (suspect.go, grounds.go).
//
// Invariant: a builder is never blamed for a payload that some relay is known to have imported.
//
// A payload is judged by what beacon nodes import, since clients answer an invalid one with anything from 200 to 500.
// From its claim on, each voter examines its own nodes and tells the others.
//
// One import, at any relay, acquits the builder for good. It is convicted only if, as the slot ends, a quorum's nodes
// have been given the payload, have done with it and lack it. A node that still has it in hand puts that off for up to
// a slot. So no slow node, and no broken ones beside one that works, can cost an honest builder its place.
package blame

import (
	"github.com/tollgate-relay/tollgate/internal/core/delivery/claims"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/env"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/locate"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
)

// Judge holds a trial for each sale of the claims that it watches.
type Judge struct {
	*env.Env
	locator *locate.Locator
	claims  *claims.Book
	trials  env.Slots[map[*claims.Sale]*trial]
}

// New returns a Judge that watches a book.
func New(e *env.Env, locator *locate.Locator, book *claims.Book) *Judge {
	d := &Judge{Env: e, locator: locator, claims: book, trials: env.NewSlots(e.Window, func() map[*claims.Sale]*trial { return map[*claims.Sale]*trial{} })}
	book.Watcher = d
	return d
}

// Forget drops the slots that have left the window.
func (d *Judge) Forget() { d.trials.Forget() }

// OnLocated takes a voter's reply to a search.
func (d *Judge) OnLocated(from host.Route, reply *message.Located) {
	for _, t := range d.trials.Known[reply.Locate.Slot] {
		if t.search != nil {
			t.search.Take(from, reply, d.Now)
		}
	}
}

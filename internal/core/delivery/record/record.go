// Package record works out the data API's row for a published block (recording.go), and tries again while it is missing or in doubt (unrecorded.go).
//
// Invariant: a row has a value only if the signed block names it, or if no bid of another value can have been offered.
// Say a builder bids one block at 1 ETH and then at 2, and a relay that may have served either dies. Before Gloas the
// signed block is the same for both, so the row gives only a likely value.
//
// Every bid that was offered has a copy in every quorum. So voters that have lost no copy of the slot know all such bids,
// and each counts as offered unless what relays wrote down shows that it was not (offered.go).
package record

import (
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/delivery/claims"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/env"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/locate"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
)

// Recorder has the rows that a relay is working out.
type Recorder struct {
	*env.Env
	locator    *locate.Locator
	claims     *claims.Book
	recordings []*recording
	unrecorded []*unrecorded
}

// New returns a Recorder with nothing to do.
func New(e *env.Env, locator *locate.Locator, book *claims.Book) *Recorder {
	return &Recorder{Env: e, locator: locator, claims: book}
}

// Tasks counts the recordings under way.
func (d *Recorder) Tasks() int { return len(d.recordings) }

// Retry takes up the sales without a sure row whose time has come.
func (d *Recorder) Retry() { d.unrecorded = slices.DeleteFunc(d.unrecorded, d.lookAgain) }

// Tick takes each recording as far as it can go.
func (d *Recorder) Tick() { d.recordings = slices.DeleteFunc(d.recordings, d.advanceRecording) }

// OnLocated takes a voter's reply to a search.
func (d *Recorder) OnLocated(from host.Route, reply *message.Located) {
	for _, r := range d.recordings {
		r.search.Take(from, reply, d.Now)
	}
}

package validation

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tollgate-relay/tollgate/internal/base/guard"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/kzg"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/payload/courier"
	"github.com/tollgate-relay/tollgate/internal/payload/delta"
)

// reportBytes is how many bytes may come before the region's scheduler is told.
const reportBytes = 4 * courier.ChunkBytes

// cutThrough passes one upload's pieces on as they arrive. With no holders it does nothing.
type cutThrough struct {
	*Pipeline
	job      Job
	ticket   ticket
	slot     auction.Slot
	blobSize int
	// blobsLeft keeps a payload of nothing but blobs from costing more checks than a valid one could.
	blobsLeft int
	blobs     map[auction.Hash]bool
	checks    sync.WaitGroup
	// gaveUp is set once a check has waited in vain, so that the bid does not wait twice.
	gaveUp atomic.Bool
	// coder is nil unless this relay makes the sender's deltas. withheld counts the runs still to come of a list that it will code.
	coder    *coder
	withheld int

	pending                             payload.Payload
	pendingBytes, forwarded, unreported int
	// kept are the bytes that may not leave yet, of which the scheduler has been told of keptTold.
	kept, keptTold int
}

func (p *Pipeline) newCutThrough(job Job, fork eth.Fork, listed bool) *cutThrough {
	slot := job.Offer.Trace.Slot
	if p.Blobs.backlog.behind() {
		job.Holders = nil // the bid may bring blobs that this relay has no time for
	}
	c := &cutThrough{Pipeline: p, job: job, slot: slot, blobSize: fork.BlobPieceSize(), blobsLeft: p.Network.MaxBlobs(slot), blobs: map[auction.Hash]bool{}}
	c.ticket = ticket{listed, slot, job.Offer.Trace.Rank()}
	if listed && !job.Offer.MakesDeltas && fork >= eth.Gloas {
		c.coder = p.coders.take(coderOwner{job.Offer.Trace.Builder, job.Offer.Sender, slot})
	}
	return c
}

// withholds reports whether a piece is a run of a list that will leave as a delta.
func (c *cutThrough) withholds(piece payload.Piece) bool {
	if runs := delta.ListRuns(piece.Data); c.withheld == 0 && runs > 0 && c.coder != nil && c.coder.Gains(c.slot, piece.Data) {
		c.withheld = runs
	}
	if c.withheld == 0 {
		return false
	}
	c.withheld--
	return true
}

// code returns the form in which to send and store a payload that has passed its quick checks, and passes on what that adds.
func (c *cutThrough) code(uploaded payload.Payload) payload.Payload {
	if c.coder == nil {
		return uploaded
	}
	coded := c.coder.Code(c.slot, uploaded)
	c.release()
	c.finish(coded)
	return coded
}

func (c *cutThrough) release() {
	if c.coder != nil {
		go c.coders.giveBack(c.coder)
		c.coder = nil
	}
}

func (c *cutThrough) take(piece payload.Piece) {
	if c.job.Holders == nil || c.withholds(piece) {
		return
	}
	if !c.takeBlob(piece) {
		c.pending, c.pendingBytes = append(c.pending, piece), c.pendingBytes+len(piece.Data)
	}
	if c.pendingBytes >= courier.ChunkBytes {
		c.flush()
	}
	if c.unreported+c.kept-c.keptTold >= reportBytes {
		c.report()
	}
}

// takeBlob has a new blob checked and sent on, and reports whether a piece is one.
func (c *cutThrough) takeBlob(piece payload.Piece) (taken bool) {
	if len(piece.Data) != c.blobSize {
		return false
	}
	if c.blobs[piece.Name] || c.blobsLeft == 0 || !c.Validator.IsNewBlob(c.slot, piece) {
		return c.blobs[piece.Name]
	}
	c.blobs[piece.Name] = true
	builder := c.job.Offer.Trace.Builder
	bytes, check, done := c.Blobs.start(c.slot, builder, piece, c.job.Holders)
	c.blobsLeft, c.unreported = c.blobsLeft-1, c.unreported+bytes
	checked := c.Blobs.backlog.takeFor(&c.ticket, piece.Alias())
	c.checks.Go(func() {
		defer done()
		defer checked()
		// The bid's own check reports a bad blob, and says which it is.
		if errors.Is(guard.Run(func() error { return c.Validator.CheckAhead(c.slot, builder, piece, check) }), kzg.ErrNoTime) {
			c.gaveUp.Store(true)
		}
	})
	return true
}

func (c *cutThrough) flush() {
	c.Payloads.Use(func(carrier *courier.Courier) {
		left, kept := carrier.ForwardWithin(c.job.Unchecked-c.forwarded, c.slot, c.job.Holders, c.pending)
		c.left(left)
		c.kept += kept
	})
	c.pending, c.pendingBytes = c.pending[:0], 0
}

func (c *cutThrough) left(bytes int) {
	c.forwarded, c.unreported = c.forwarded+bytes, c.unreported+bytes
}

func (c *cutThrough) report() {
	if c.unreported > 0 || c.kept != c.keptTold {
		c.job.Left(c.unreported, c.kept)
		c.unreported, c.keptTold = 0, c.kept
	}
}

// finish passes on the pieces that the upload skipped, and any that still wait for their chunk to fill.
func (c *cutThrough) finish(whole payload.Payload) {
	if c.job.Holders == nil {
		return
	}
	if c.withheld = 0; c.coder != nil {
		whole = slices.DeleteFunc(slices.Clone(whole), c.withholds)
	}
	for _, piece := range whole {
		c.takeBlob(piece)
	}
	c.Payloads.Use(func(carrier *courier.Courier) {
		left, kept := carrier.ForwardWithin(c.job.Unchecked-c.forwarded, c.slot, c.job.Holders, whole)
		c.left(left)
		c.kept = kept
	})
	c.report()
}

package validation

import (
	"slices"

	"github.com/tollgate-relay/tollgate/internal/base/guard"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/chain/submission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ingest"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/payload/courier"
	"github.com/tollgate-relay/tollgate/internal/payload/delta"
)

// headStart expands and hashes one upload while it arrives, so that only its last pieces' work follows its last byte.
// Only a launched bid gets one. Any other's sender is charged for its checks, and could abort to have these for nothing.
type headStart struct {
	*Pipeline
	offer  *ingest.Offer
	hashes *eth.HeadStart // nil if there is no head start

	// front has the first piece and, of a delta, all up to the first of its rest.
	front       payload.Payload
	frontPieces int
	// runsLeft is what is still to come of a plain list. There is one list at most.
	runsLeft int
	hasList  bool
	// made is sent what a delta's front makes, or nil.
	made chan *payload.Made
}

func (p *Pipeline) newHeadStart(job Job, listed bool) *headStart {
	h := &headStart{Pipeline: p, offer: job.Offer}
	if listed && job.Launched {
		h.hashes = p.Validator.HeadStart(job.Offer.Trace.Slot)
	}
	return h
}

// take is given the pieces in the order of the upload. One that was skipped has no data.
func (h *headStart) take(piece payload.Piece) {
	if h.hashes == nil {
		return
	}
	if len(h.front) <= h.frontPieces && h.offer.Authenticated { // only a stream has deltas
		h.front = append(h.front, piece)
		if h.frontPieces = h.front.FrontPieces(); h.frontPieces > 0 {
			if len(h.front) > h.frontPieces {
				h.beginDelta()
			}
			return
		}
	}
	if runs := delta.ListRuns(piece.Data); runs > 0 && !h.hasList {
		h.runsLeft, h.hasList = runs, true
	}
	if h.runsLeft > 0 {
		if h.runsLeft--; piece.Data != nil {
			h.hashes.Run(piece)
		}
	} else if piece.Data != nil {
		h.hashes.Transaction(piece)
	}
}

func (h *headStart) beginDelta() {
	var missing []int
	h.Payloads.Use(func(c *courier.Courier) { missing = c.Complete(h.offer.Trace.Slot, h.offer.Trace.Builder, h.front) })
	d, ok := h.front.Delta()
	if !ok || missing != nil {
		return
	}
	h.made, h.hasList = make(chan *payload.Made, 1), d.ListBytes > 0
	go guard.Do(func() {
		defer close(h.made)
		if made, ok := d.Make(h.hashes.Run, h.hashes.Transaction); ok {
			h.made <- &made
		}
	})
}

// finish returns the payload that an upload is, or stands for.
func (h *headStart) finish(uploaded payload.Payload) (pieces payload.Payload, err error) {
	var made *payload.Made
	if h.made != nil {
		made = <-h.made
	}
	if h.hashes != nil {
		h.hashes.Finish()
	}
	if !uploaded.IsDelta() {
		return uploaded, nil
	}
	sameName := func(a, b payload.Piece) bool { return a.Name == b.Name }
	if d, ok := uploaded.Delta(); ok && made != nil && slices.EqualFunc(uploaded[:uploaded.FrontPieces()+1], h.front, sameName) {
		pieces, err = made.Join(d.Rest)
	} else {
		pieces, err = uploaded.Expand()
	}
	if err != nil {
		return nil, auction.Refuse(auction.BadPayload, "%v", err)
	}
	return pieces, submission.CheckSize(pieces)
}

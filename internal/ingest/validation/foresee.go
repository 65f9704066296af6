package validation

import (
	"context"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/guard"
	"github.com/tollgate-relay/tollgate/internal/chain/submission"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/payload/courier"
)

// remainder is what is left of an upload once its payload is known. The bid is valid only if it ends well.
type remainder struct {
	cancel context.CancelFunc
	ended  chan struct{}
	pieces payload.Payload
	err    error
}

// fetch returns as soon as the payload is known, and calls arrived only until then. A launched
// whole body that ends in valid blobs is thus stored while they arrive, which is most of its upload.
func (p *Pipeline) fetch(ctx context.Context, job Job, arrived func(payload.Piece)) (payload.Payload, *remainder, error) {
	ctx, cancel := context.WithCancel(ctx)
	rest, foreseen, slot := &remainder{cancel: cancel, ended: make(chan struct{})}, make(chan payload.Payload, 1), job.Offer.Trace.Slot
	if job.Launched && !job.Offer.SignedLast() {
		job.Offer.Foresight = &submission.Foresight{
			Foreseen: func(pieces payload.Payload) { foreseen <- pieces },
			Valid: func() (blobs []payload.Piece) {
				names := p.Validator.ValidBlobs(slot)
				p.Payloads.Use(func(c *courier.Courier) { blobs = c.Pieces(slot, names) })
				owner := p.ownerOf(job.Offer)
				return slices.DeleteFunc(blobs, func(blob payload.Piece) bool { return blob.Owner != 0 && blob.Owner != owner })
			},
		}
	}
	go func() {
		defer close(rest.ended)
		rest.err = guard.Run(func() (err error) {
			rest.pieces, err = verifyAndFetch(ctx, p.Network, job.Offer, time.Now, arrived)
			return err
		})
		if rest.err == nil {
			job.Received()
		}
	}()
	select {
	case pieces := <-foreseen:
		return pieces, rest, nil
	case <-rest.ended:
		return rest.pieces, rest, rest.err
	}
}

func (r *remainder) pending() bool {
	select {
	case <-r.ended:
		return false
	default:
		return true
	}
}

func (r *remainder) wait() error {
	<-r.ended
	return r.err
}

// abandon stops an upload whose bid has failed already.
func (r *remainder) abandon() {
	r.cancel()
	<-r.ended
}

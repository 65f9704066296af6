package validation

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tollgate-relay/tollgate/internal/base/guard"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/replication"
	"github.com/tollgate-relay/tollgate/internal/ingest"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

const (
	// Beaten blocks are read at this many bytes a second, so that they hold up no better bid. Each counts for at least leastBeaten.
	beatenRate, leastBeaten = 4 << 20, 32 << 10
	beatenAtOnce            = 4
	// beatenPatience covers the wait for a turn, and the upload.
	beatenPatience = 500 * time.Millisecond
)

var unannouncedRoot = auction.Refuse(auction.UnknownParent, "the block is built on no beacon root that has been announced for its slot and parent")

// Roots reads bids that seem beaten and name no parent beacon root, which only a whole block shows.
type Roots struct {
	pipeline *Pipeline
	places   *semaphore.Weighted

	mu sync.Mutex
	// paidAt is when what has been read is paid for.
	paidAt time.Time
}

// NewRoots returns one that goes by a pipeline's auctions.
func NewRoots(p *Pipeline) *Roots {
	return &Roots{pipeline: p, places: semaphore.NewWeighted(beatenAtOnce)}
}

// Settle answers an unread bid that is beaten if it is built on some root. One that proves to be built
// on another is offered again, with that root named. Settle does not block.
func (r *Roots) Settle(ctx context.Context, job Job, unneeded *auction.Refusal, offerAgain func()) {
	offer := job.Offer
	if !r.hasTime() {
		offer.Answer(unneeded)
		return
	}
	r.charge(leastBeaten)
	go func() {
		var pieces payload.Payload
		var hashOn func(auction.Hash) auction.Hash
		err := guard.Run(func() (err error) {
			pieces, hashOn, err = r.read(ctx, offer)
			return err
		})
		fits := func(root auction.Hash) bool { return hashOn(root) == offer.Trace.BlockHash }
		switch beatenOn, _ := unneeded.BeatenOn(); {
		case err != nil:
			offer.Answer(unneeded)
		case fits(beatenOn):
			offer.Answer(replication.Outbid)
		case !r.nameRoot(ctx, job, fits):
			offer.Answer(unannouncedRoot)
		default:
			offer.Fetch = func(context.Context, func(payload.Piece)) (payload.Payload, error) { return pieces, nil }
			offerAgain()
		}
	}()
}

func (r *Roots) read(ctx context.Context, offer *ingest.Offer) (uploaded payload.Payload, hashOn func(auction.Hash) auction.Hash, err error) {
	ctx, cancel := context.WithTimeout(ctx, beatenPatience)
	defer cancel()
	fork, err := r.pipeline.Network.ForkAt(offer.Trace.Slot)
	if err != nil || r.places.Acquire(ctx, 1) != nil {
		return nil, nil, errNotNow
	}
	defer r.places.Release(1)
	if !r.hasTime() {
		return nil, nil, errNotNow
	}
	bytes := beatenRate // an upload that fails may have been of any size
	defer func() { r.charge(max(bytes-leastBeaten, 0)) }()
	if uploaded, err = offer.Fetch(ctx, nil); err != nil {
		return nil, nil, err
	}
	pieces, err := expand(uploaded)
	if err != nil {
		return nil, nil, err
	}
	bytes = pieces.Size()
	hashOn, err = eth.BlockHasher(fork, pieces)
	return uploaded, hashOn, err
}

// nameRoot gives an offer the root that its block fits, if that is announced in time.
func (r *Roots) nameRoot(ctx context.Context, job Job, fits func(auction.Hash) bool) (named bool) {
	offer := job.Offer
	r.pipeline.await(ctx, job, offer.Trace.Builder, func() bool {
		announced := r.pipeline.Announced(offer.Trace.Key())
		if at := slices.IndexFunc(announced, func(a *eth.Attributes) bool { return fits(a.ParentRoot) }); at >= 0 {
			offer.ParentRoot, named = announced[at].ParentRoot, true
		}
		return named
	})
	return named
}

func (r *Roots) hasTime() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return time.Until(r.paidAt) < time.Second
}

func (r *Roots) charge(bytes int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.paidAt = time.Now().Add(max(time.Until(r.paidAt), 0) + time.Duration(bytes)*time.Second/beatenRate)
}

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
	// beatenPatience covers the wait for a turn, and the reply.
	beatenPatience = 500 * time.Millisecond
)

var unannouncedRoot = auction.Refuse(auction.UnknownParent, "the block is built on no beacon root that has been announced for its slot and parent")

// Roots finds the parent beacon roots of bids that seem beaten and name none. Only a whole block shows that, and its upload
// would hold up the builder's next bid. So the sender is asked, or a body is read that is being sent anyway.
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
	if offer.FindRoot == nil && !offer.Unasked || !r.hasTime() {
		offer.Answer(unneeded)
		return
	}
	r.charge(leastBeaten)
	go func() {
		var root auction.Hash
		beatenOn, _ := unneeded.BeatenOn()
		err := guard.Run(func() (err error) {
			root, err = r.awaitRoot(ctx, job, beatenOn)
			return err
		})
		switch {
		case err != nil:
			offer.Answer(unneeded)
		case root == beatenOn:
			offer.Answer(replication.Outbid)
		case root == auction.Hash{}:
			offer.Answer(unannouncedRoot)
		default:
			offer.ParentRoot = root
			offerAgain()
		}
	}()
}

// awaitRoot returns the root that a block fits, or zero unless that is the likely one or is announced in time.
func (r *Roots) awaitRoot(ctx context.Context, job Job, likely auction.Hash) (root auction.Hash, err error) {
	offer, tried := job.Offer, []auction.Hash{likely}
	isSettled := func() bool { return err != nil || root != auction.Hash{} }
	root, err = r.find(ctx, offer, tried)
	r.pipeline.await(ctx, job, offer.Trace.Builder, func() bool {
		for _, a := range r.pipeline.Announced(offer.Trace.Key()) {
			if !isSettled() && !slices.Contains(tried, a.ParentRoot) {
				tried = append(tried, a.ParentRoot)
				root, err = r.find(ctx, offer, tried)
			}
		}
		return isSettled()
	})
	return root, err
}

func (r *Roots) find(ctx context.Context, offer *ingest.Offer, roots []auction.Hash) (none auction.Hash, _ error) {
	ctx, cancel := context.WithTimeout(ctx, beatenPatience)
	defer cancel()
	if r.places.Acquire(ctx, 1) != nil {
		return none, errNotNow
	}
	defer r.places.Release(1)
	if offer.FindRoot != nil {
		return offer.FindRoot(ctx, roots)
	}
	fork, err := r.pipeline.Network.ForkAt(offer.Trace.Slot)
	if err != nil || !r.hasTime() {
		return none, errNotNow
	}
	bytes := beatenRate // a body that fails may have inflated to any size
	defer func() { r.charge(max(bytes-leastBeaten, 0)) }()
	pieces, err := offer.Fetch(ctx, nil)
	if err != nil {
		return none, err
	}
	bytes, offer.Fetch = pieces.Size(), func(context.Context, func(payload.Piece)) (payload.Payload, error) { return pieces, nil }
	return eth.FindRoot(fork, pieces, roots)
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

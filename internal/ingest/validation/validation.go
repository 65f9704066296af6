// Package validation uploads and checks a bid that admission has picked. The payload does
// not wait for that: a launched bid's pieces leave for their holders as they arrive, and it is
// stored while several neighbours check its new blobs, a simulator runs it, and its known blobs arrive.
package validation

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tollgate-relay/tollgate/internal/base/guard"
	"github.com/tollgate-relay/tollgate/internal/chain/blocksim"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/admission"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/replication"
	"github.com/tollgate-relay/tollgate/internal/ingest"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/payload/courier"
	"github.com/tollgate-relay/tollgate/internal/payload/transfer"
	"github.com/tollgate-relay/tollgate/internal/web"
)

const (
	uploadLimit, uploadStep = 2 * time.Second, 200 * time.Millisecond
	// What a core spends on reading and hashing a byte, on keeping a piece of any size, and on a blob's proofs.
	byteCost, pieceCost, blobCost = 10 * time.Nanosecond, 3 * time.Microsecond, 15 * time.Millisecond
	// senderCost is for recovering a transaction's sender.
	senderCost = 60 * time.Microsecond
)

// Pipeline is safe for concurrent use.
type Pipeline struct {
	Network   *eth.Network
	Validator *eth.Validator
	Payloads  *transfer.Endpoint
	Blobs     *Blobs
	Roots     *Roots
	// Admit says whether a builder is listed, or why it may not bid that much.
	Admit func(auction.PublicKey, auction.Value) (listed bool, refusal *auction.Refusal)
	// SuitedTo returns the attributes that a trace could have been built on, and the proposer's registration under each.
	SuitedTo func(*eth.SignedTrace) ([]*eth.Attributes, []eth.Registration, error)
	// Announced returns the attributes of every auction for a slot and parent, and Under is SuitedTo for one of those.
	Announced func(auction.Key) []*eth.Attributes
	Under     func(*eth.SignedTrace, *eth.Attributes) (eth.Registration, error)
	// Simulate is nil if there is no simulator.
	Simulate func(context.Context, blocksim.Block) error
	// UntilBeaten, if set, returns a context that ends once a stored bid beats one. Its cause is the refusal.
	UntilBeaten func(context.Context, *auction.Bid) (_ context.Context, stop func())
	// Covers, if set, reports whether a bid is within collateral that its builder may use.
	Covers func(*auction.Rank) bool

	vain   vainWaits
	coders coders
}

// Job is one bid to validate.
type Job struct {
	admission.Validate
	Offer *ingest.Offer
	// Arrived is when the bid was offered.
	Arrived time.Time
	// Left is told of bytes that have gone to the holders or are kept back, Received is called when the last
	// byte is in, and Staged if the bid may be stored while its slow checks run.
	Left     func(bytes, kept int)
	Received func()
	Staged   func(replication.Upload)
	// Pledged is called, after Staged or in its place, once only the simulation is left of a bid that may be served meanwhile.
	Pledged func(replication.Upload)
}

// Run makes every check of a bid, the cheapest first, and puts its payload in memory.
// work is about the time of a core that it took, whatever the outcome.
func (p *Pipeline) Run(ctx context.Context, job Job) (upload replication.Upload, work time.Duration, err error) {
	err = guard.Run(func() (err error) {
		upload, work, err = p.run(ctx, job)
		return err
	})
	return upload, work, err
}

func (p *Pipeline) run(ctx context.Context, job Job) (upload replication.Upload, work time.Duration, err error) {
	trace := &job.Offer.Trace
	listed, refusal := p.Admit(trace.Builder, trace.Value)
	if refusal != nil { // banned while the bid waited
		return upload, 0, refusal
	}
	fork, err := p.Network.ForkAt(trace.Slot)
	if err != nil {
		return upload, 0, err
	}
	announced, registrations, err := p.awaitSuited(ctx, job)
	if err != nil {
		return upload, 0, err
	}

	ahead, private := p.newCutThrough(job, fork, listed), p.newPrivacy(job.Offer, fork)
	defer ahead.release()
	defer ahead.checks.Wait()
	early := p.newHeadStart(job, listed)
	carried, rest, err := p.fetch(ctx, job, func(piece payload.Piece) {
		if piece.Data != nil {
			work += pieceCost + time.Duration(len(piece.Data))*byteCost
			piece = private.own(piece)
			ahead.take(piece)
		}
		early.take(piece)
	})
	defer rest.abandon()
	if err != nil {
		return upload, work, err
	}
	carried = private.ownAll(carried)
	ahead.finish(carried)
	upload.Pieces = len(carried)

	started := time.Now()
	pieces, err := early.finish(carried)
	if err != nil {
		return upload, work + payload.MaxMade*byteCost, err
	}
	builtOn := p.Validator.BuiltOn(*trace, pieces, announced)
	attributes, registration := announced[builtOn], registrations[builtOn]
	var unproven eth.NewBlobs
	upload.Bid, unproven, err = p.Validator.Summarise(*trace, pieces, attributes, registration)
	if eth.IsMisfit(err) {
		work += checkingCost(time.Since(started), pieces)
		if attributes = p.awaitFit(ctx, job, pieces, announced); attributes == nil {
			return upload, work, err
		}
		if registration, err = p.Under(trace, attributes); err != nil {
			return upload, work, err
		}
		started = time.Now()
		upload.Bid, unproven, err = p.Validator.Summarise(*trace, pieces, attributes, registration)
	}
	if err == nil && p.Simulate == nil {
		err = p.Network.CheckPayment(fork, pieces)
	}
	if work += checkingCost(time.Since(started), pieces) + time.Duration(len(unproven))*blobCost; err != nil {
		return upload, work, err
	}
	recovered, err := registration.Terms.CheckAddresses(fork, pieces)
	if work += time.Duration(recovered) * senderCost; err != nil {
		return upload, work, err
	}
	carried = ahead.code(carried)
	checked, err := p.awaitBlobsTurn(ctx, upload.Bid, listed, unproven)
	if err != nil {
		return upload, work, err
	}
	// Any other bid is kept only once it is valid, so that refused bytes push nothing out of memory.
	staged := job.Launched && (len(unproven) > 0 || p.Simulate != nil || rest.pending())
	upload.Bid = upload.Bid.Marked(eth.InvitesRebids(fork, trace, pieces))
	upload.Secured = !job.Offer.Pessimistic && p.isSecured(trace, registration, fork, pieces)
	if staged {
		upload.NewBytes = p.Payloads.Add(upload.Bid, carried)
		ctx = job.stage(ctx, upload, len(unproven) > 0 || rest.pending())
	}
	slow, ctx := errgroup.WithContext(ctx)
	whole := sync.OnceValue(rest.wait)
	slow.Go(whole)
	proved := sync.OnceValue(func() error {
		defer checked()
		if ahead.checks.Wait(); ahead.gaveUp.Load() {
			return eth.BlobsUnchecked
		}
		return p.Validator.CheckBlobs(trace.Slot, trace.Builder, unproven, p.Blobs.elsewhere(trace.Builder))
	})
	slow.Go(guard.Func(proved))
	if p.Simulate != nil {
		block := blocksim.Block{Fork: fork, Payload: pieces, ParentRoot: attributes.ParentRoot, RegisteredGasLimit: registration.GasLimit, Wallet: trace.Wallet, Listed: listed}
		block.Bid, block.GasUsed, block.Believed, block.Network = upload.Bid.Sequenced(job.Offer.Sequence), trace.GasUsed, job.Launched, job.Offer.Network
		block.Upgrade = blocksim.UpgradeFor(p.Network, attributes.Slot)
		block.MustRun = staged && upload.Secured && fork < eth.Gloas
		slow.Go(guard.Func(func() error {
			verdict := p.Simulate(ctx, block)
			return cmp.Or(whole(), proved(), verdict) // no signature covers blobs, so until they pass the bytes may be a stranger's
		}))
	}
	job.pledge(ctx, upload, whole, proved)
	if err = slow.Wait(); err == nil {
		err = p.pass(&upload, carried, staged, listed)
	}
	return upload, work, err
}

// awaitBlobsTurn gives up on a bid that is beaten meanwhile, which spares the cores its proofs and its builder a failure.
func (p *Pipeline) awaitBlobsTurn(ctx context.Context, bid *auction.Bid, listed bool, unproven eth.NewBlobs) (done func(), err error) {
	if p.UntilBeaten != nil && len(unproven) > 0 {
		var stop func()
		ctx, stop = p.UntilBeaten(ctx, bid)
		defer stop()
	}
	if done, err = p.Blobs.await(ctx, &ticket{listed, bid.Key.Slot, bid.Rank}, unproven); err != nil && errors.Is(context.Cause(ctx), replication.Outbid) {
		err = replication.Outbid
	}
	return done, err
}

// pass is the last step for a valid bid.
func (p *Pipeline) pass(upload *replication.Upload, carried payload.Payload, staged, listed bool) error {
	rank := &upload.Bid.Rank
	// Holders refuse a banned builder's copies, but those that were staged before the ban need only this verdict to win.
	if !staged {
		upload.NewBytes = p.Payloads.Add(upload.Bid, carried)
	} else if _, refusal := p.Admit(rank.Builder, rank.Value); refusal != nil {
		return refusal
	}
	if listed {
		p.Payloads.Use(func(c *courier.Courier) { c.Credit(rank.Builder) })
	}
	return nil
}

// Rerun simulates a stored bid that was sold with no verdict. Its proposer has signed its gas limit, whatever it has registered since.
func (p *Pipeline) Rerun(ctx context.Context, bid *auction.Bid, pieces payload.Payload, parentRoot auction.Hash) error {
	block, err := StoredBlock(p.Network, bid, pieces, parentRoot)
	if err != nil {
		return err
	}
	return p.Simulate(ctx, block)
}

// StoredBlock is what a simulator needs of a bid whose other checks some relay has made.
func StoredBlock(network *eth.Network, bid *auction.Bid, pieces payload.Payload, parentRoot auction.Hash) (blocksim.Block, error) {
	header, err := eth.ParseHeader(bid)
	if err != nil {
		return blocksim.Block{}, err
	}
	trace := header.Trace()
	return blocksim.Block{
		Bid: bid, GasUsed: trace.GasUsed, Fork: header.Fork, Upgrade: blocksim.UpgradeFor(network, trace.Slot), Payload: pieces,
		ParentRoot: parentRoot, RegisteredGasLimit: trace.GasLimit, Wallet: trace.Wallet, Listed: true, MustRun: true,
	}, nil
}

// isSecured reports whether a bid may be served while it is simulated. A block that is seen to pay can cost its proposer only by being invalid.
// One that pays the wallet may not: collateral makes good neither the stake's stop nor clients' bans of the co-op.
func (p *Pipeline) isSecured(trace *eth.SignedTrace, under eth.Registration, fork eth.Fork, pieces payload.Payload) bool {
	return p.Covers != nil && p.Covers(new(trace.Rank())) && under.Terms.AllowsUnsimulated() && !trace.Pays(under.Wallet) && p.Network.CheckPayment(fork, pieces) == nil
}

// stage has a bid stored during its slow checks, unless it is about to be pledged. It returns their context.
func (job Job) stage(ctx context.Context, upload replication.Upload, unfinished bool) context.Context {
	if !upload.Secured || unfinished {
		job.Staged(upload)
	}
	if upload.Secured { // a builder must not escape the verdict by hanging up
		return context.WithoutCancel(ctx)
	}
	return ctx
}

// pledge has a bid served on its collateral, if it has any, once it has passed some checks.
func (job Job) pledge(ctx context.Context, upload replication.Upload, checks ...func() error) {
	if job.Launched && upload.Secured && !slices.ContainsFunc(checks, func(check func() error) bool { return check() != nil }) && ctx.Err() == nil {
		job.Pledged(upload)
	}
}

// checkingCost is what a payload's quick checks took, but no more than they could have needed. The relay may
// have been paused meanwhile, and all the senders of the bid's class would wait that out several times over.
func checkingCost(took time.Duration, pieces payload.Payload) time.Duration {
	const perBid, perPiece, perByte = 20 * time.Millisecond, 100 * time.Microsecond, 20 * time.Nanosecond
	return min(took, perBid+time.Duration(len(pieces))*perPiece+time.Duration(pieces.Size())*perByte)
}

// limitUpload ends a context once the relay has run for uploadLimit. It counts steps, and
// leaves out one that overran, since the upload may have lain unread while the relay was paused.
func limitUpload(ctx context.Context, now func() time.Time) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	var count func(left time.Duration)
	count = func(left time.Duration) {
		began := now()
		time.AfterFunc(uploadStep, func() {
			if took := now().Sub(began); took < 2*uploadStep {
				left -= took
			}
			if left <= 0 {
				cancel()
			} else if ctx.Err() == nil {
				count(left)
			}
		})
	}
	count(uploadLimit)
	return ctx, cancel
}

func verifyAndFetch(ctx context.Context, network *eth.Network, offer *ingest.Offer, now func() time.Time, arrived func(payload.Piece)) (p payload.Payload, err error) {
	ctx, cancel := context.WithTimeout(ctx, web.BodyTimeout)
	defer cancel()
	verify := func() error { return offer.Trace.Verify(network) }
	// The wait for a signature check is the relay's own, so it takes none of the builder's time.
	fetch := func(ctx context.Context, from func(context.Context, func(payload.Piece)) (payload.Payload, error)) (err error) {
		ctx, cancel := limitUpload(ctx, now)
		defer cancel()
		p, err = from(ctx, arrived)
		return err
	}
	switch {
	case offer.SignedLast():
		// Pieces leave unsigned only under a grant, which an address gets for a key with which it has bid validly.
		if err := fetch(ctx, offer.FetchSigned); err != nil {
			return nil, err
		}
		if offer.Authenticated {
			return p, verify()
		}
		return p, offer.Throttle(ctx, verify)
	case offer.Authenticated:
		// The sender is the builder, so its upload need not wait for the check.
		group, ctx := errgroup.WithContext(ctx)
		group.Go(guard.Func(verify))
		group.Go(guard.Func(func() error { return fetch(ctx, offer.Fetch) }))
		err = group.Wait()
		return p, err
	}
	if err := offer.Throttle(ctx, verify); err != nil {
		return nil, err
	}
	err = fetch(ctx, offer.Fetch)
	return p, err
}

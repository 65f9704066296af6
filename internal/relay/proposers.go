package relay

import (
	"context"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/membership"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/ingest"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/web"
)

const (
	publishLimit = 3 * time.Second
	// termsPatience is how long a signed block waits for news of its auction,
	// which a relay whose feed is behind gets from its peers.
	termsPatience = 400 * time.Millisecond
	termsPoll     = 5 * time.Millisecond
)

// Network implements serve.Backend.
func (r *Relay) Network() *eth.Network { return r.network }

// PublicKey implements ingest.Backend.
func (r *Relay) PublicKey() auction.PublicKey { return auction.PublicKey(r.setup.Self.SigningKey) }

// Ready implements serve.Backend.
func (r *Relay) Ready() error {
	if err := r.whyNotOpen(); err != nil {
		return err
	}
	var refusal *auction.Refusal
	r.driver.inspect(func(l *membership.Epochs, now node.Time) { refusal = l.Ready(now) })
	return asError(refusal)
}

// Unblind implements serve.Backend.
func (r *Relay) Unblind(ctx context.Context, block *eth.BlindedBlock, reveal bool, transit time.Duration, throttle web.Throttle) (payload.Payload, error) {
	terms, err := r.awaitTerms(ctx, block.Key())
	if err != nil {
		return nil, err
	}
	if want := terms.attributes.ProposerIndex; block.ProposerIndex != want {
		return nil, auction.Refuse(auction.WrongProposer, "the proposer of slot %d on this parent has index %d", block.Slot, want)
	}
	if err := throttle(ctx, func() error { return block.Verify(r.network, terms.attributes.Proposer) }); err != nil {
		return nil, err
	}
	signed := node.SignedBlock{Slot: block.Slot, BlockHash: block.BlockHash, Seal: block.Seal, Root: block.Root, Bytes: block.SSZ()}
	answer, err := r.driver.ask(ctx, func(request host.RequestID) node.Event {
		return node.Deliver{Request: request, Block: signed, Reveal: reveal, Transit: transit}
	})
	if err != nil || !reveal {
		return nil, err
	}
	_, p, err := r.courier.Payload(answer.Bid.Ref())
	return p, err
}

// awaitTerms returns the terms of an auction. It never says that there is no such
// auction while the news may be on its way, since some proposers take that as final.
func (r *Relay) awaitTerms(ctx context.Context, key auction.Key) (*terms, error) {
	patience, cancel := context.WithTimeout(ctx, termsPatience)
	defer cancel()
	for {
		if t := r.auctions.get(key); t != nil {
			return t, nil
		}
		if !wait.For(patience, termsPoll) {
			break
		}
	}
	// Being ready for a later slot is not enough: a cold start may have forgotten this one.
	if bid, err := r.winner(ctx, key, time.Time{}); err != nil {
		return nil, err
	} else if bid != nil {
		return nil, auction.Refuse(auction.Unavailable, "this relay has yet to hear who proposes slot %d", key.Slot)
	}
	return nil, auction.Refuse(auction.UnknownBid, "no auction is open for slot %d on parent %s", key.Slot, key.Parent)
}

func (r *Relay) publish(job node.Publish) {
	verdict, detail := r.tryPublish(job)
	r.driver.step(node.Published{Publish: job, Verdict: verdict, Detail: detail})
	if verdict == auction.Broadcast {
		r.recordDelivery(job.Bid)
	} else {
		r.log.Warn("block not published", "slot", job.Bid.Key.Slot, "root", job.Root.String(), "reason", detail)
	}
}

func (r *Relay) tryPublish(job node.Publish) (auction.Verdict, string) {
	block, err := eth.ParseBlindedBlock(r.network, job.Block, true)
	if err != nil {
		return auction.Unreachable, err.Error()
	}
	_, p, err := r.courier.Payload(job.Bid.Ref())
	if err != nil {
		return auction.Unreachable, err.Error()
	}
	contents, err := eth.BlockContents(block.Fork, block, p)
	if err != nil {
		return auction.Unreachable, err.Error()
	}
	ctx, cancel := context.WithTimeout(context.Background(), publishLimit)
	defer cancel()
	return r.beacon.Publish(ctx, block.Fork, block.Root, contents)
}

// Register implements serve.Backend.
func (r *Relay) Register(ctx context.Context, registrations []eth.Registration) error {
	return r.registry.Register(ctx, registrations)
}

// Registration implements ingest.Backend.
func (r *Relay) Registration(validator auction.PublicKey) (eth.Registration, bool) {
	return r.registry.Get(validator)
}

// Duties implements ingest.Backend.
func (r *Relay) Duties() (duties []ingest.Duty) {
	for _, duty := range r.beacon.Duties() {
		duties = append(duties, ingest.Duty(duty))
	}
	return duties
}

package relay

import (
	"cmp"
	"context"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/delivery"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/membership"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/serve"
	"github.com/tollgate-relay/tollgate/internal/web"
)

const publishLimit = 3 * time.Second

var startedAt = time.Now()

// Network implements serve.Backend.
func (r *Relay) Network() *eth.Network { return r.network }

// PublicKey implements ingest.Backend.
func (r *Relay) PublicKey() auction.PublicKey { return auction.PublicKey(r.setup.Self.SigningKey) }

// Ready implements serve.Backend.
func (r *Relay) Ready() error {
	if err := r.whyNotOpen(); err != nil {
		return err
	}
	return cmp.Or(r.whyOutvoted(), r.onChain.WhyNotReady(r.network.SlotAt(r.wallClock())), r.whyOutOfStep())
}

// whyOutOfStep is Ready for what needs the network's time and tables, but not its on-chain builder.
func (r *Relay) whyOutOfStep() error {
	if err := r.whyNotOpen(); err != nil {
		return err
	}
	var refusal *auction.Refusal
	r.driver.inspect(func(l *membership.Epochs, now node.Time) { refusal = l.Ready(now) })
	return cmp.Or(asError(refusal), r.builders.Ready(), r.whyUninformed())
}

// Unblind implements serve.Backend.
func (r *Relay) Unblind(ctx context.Context, block *eth.SignedBlock, reveal bool, transit time.Duration, throttle web.Throttle) (payload.Payload, error) {
	start := time.Now()
	signed, err := r.authenticate(ctx, block, throttle)
	read := time.Now()
	if err == nil {
		if err = r.rules.Check(ctx, block); err != nil {
			r.Signed(block, signed.Proposer) // nodes that lack the rule would take it
		}
	}
	if err != nil {
		return nil, err
	}
	signed.Waited = time.Since(read)
	// A wait among forgeries comes out of the head start, and the queues before it will have been about as slow.
	transit += 2 * time.Since(start)
	deliver := func(request host.RequestID) node.Event {
		return node.Deliver{Request: request, Block: signed, Reveal: reveal, Transit: transit}
	}
	if !reveal {
		_, err = r.driver.ask(ctx, deliver)
		return nil, err
	}
	_, p, err := r.askForPayload(ctx, deliver)
	return p, err
}

// askForPayload makes a request that brings a payload into memory, and makes it again if that has not stayed there.
func (r *Relay) askForPayload(ctx context.Context, request func(host.RequestID) node.Event) (answer host.Answer, p payload.Payload, err error) {
	for range 3 {
		if answer, err = r.driver.ask(ctx, request); err != nil {
			return answer, nil, err
		}
		if _, p, err = r.payloads.Payload(answer.Bid.Ref()); err == nil {
			break
		}
	}
	return answer, p, err
}

func (r *Relay) authenticate(ctx context.Context, block *eth.SignedBlock, throttle web.Throttle) (delivery.SignedBlock, error) {
	proposer, keys, err := serve.Authenticate(ctx, r, block, throttle)
	if err != nil {
		return delivery.SignedBlock{}, err
	}
	if block.Fork >= eth.Gloas {
		if err := r.onChain.CheckOwnBid(block); err != nil {
			r.Signed(block, proposer)
			return delivery.SignedBlock{}, err
		}
	}
	signed := delivery.SignedBlock{Key: block.Key(), Proposer: proposer, BlockHash: block.BlockHash, Seal: block.Seal, Root: block.Root, Bytes: block.SSZ(), Worth: block.Worth()}
	if signed.Unannounced = len(keys) == 0; !signed.Unannounced {
		signed.Key, signed.Twins = keys[0], keys[1:]
	}
	return signed, nil
}

// ProposerOf implements serve.Auctions.
func (r *Relay) ProposerOf(slot auction.Slot, index uint64) (auction.PublicKey, bool) {
	for _, duty := range r.beacon.Duties() {
		if duty.Slot == slot && duty.Index == index {
			return duty.Proposer, true
		}
	}
	return auction.PublicKey{}, false
}

// Signed implements serve.Auctions.
func (r *Relay) Signed(block *eth.SignedBlock, proposer auction.PublicKey) {
	r.driver.step(node.Signed{Slot: block.Slot, Proposer: proposer, Root: block.Root})
}

// MayHaveMissed implements serve.Auctions.
func (r *Relay) MayHaveMissed(slot auction.Slot) bool {
	now := r.wallClock()
	return r.network.SlotAt(now) <= slot && slot <= r.network.SlotAt(now.Add(-time.Since(startedAt)))+1
}

// Announced implements serve.Auctions.
func (r *Relay) Announced(key auction.Key) []*eth.Attributes { return r.auctions.Attributes(key) }

// Leader implements serve.Auctions.
func (r *Relay) Leader(ctx context.Context, key auction.Key) (*auction.Bid, error) {
	return r.winner(ctx, key, time.Time{})
}

func (r *Relay) publish(job delivery.Publish) {
	if job.Bid == nil {
		r.publishAlone(job)
		return
	}
	start := time.Now()
	verdict, detail := r.tryPublish(job)
	if verdict.IsPublic() {
		r.ledger.Published(job.Bid)
	}
	job.Accused = r.beacon.Accuses(job.Root)
	r.slots.Published(job.Bid, time.Since(start), verdict, detail)
	r.driver.step(node.Published{Publish: job, Verdict: verdict, Detail: detail})
	if !verdict.IsPublic() {
		r.log.Warn("block not published", "slot", job.Bid.Key.Slot, "root", job.Root.String(), "reason", detail)
	}
}

func (r *Relay) tryPublish(job delivery.Publish) (auction.Verdict, string) {
	c := r.contentsOf(job.Block, job.Bid)
	if c.err != nil {
		return c.verdict, c.err.Error()
	}
	rules := r.rules.Known() // the peer that asked may not have heard of one
	if job.Supported && c.block.Fork >= eth.Gloas {
		rules = r.network.Rules() // the votes overrule any node's spec
	}
	if err := c.block.CheckRules(r.network, rules); err != nil {
		return auction.Rejected, err.Error()
	}
	ctx, cancel := context.WithTimeout(context.Background(), publishLimit)
	defer cancel()
	within := min(job.By-r.networkTime().Sub(r.network.GenesisTime), time.Hour)
	if c.block.Fork >= eth.Gloas {
		return r.beacon.PublishEnvelope(ctx, c.block, c.ssz, within, job.Supported)
	}
	return r.beacon.Publish(ctx, c.block.Fork, c.block.Root, c.ssz, within)
}

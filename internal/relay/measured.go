package relay

import (
	"context"
	"errors"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/headers"
	"github.com/tollgate-relay/tollgate/internal/core/membership"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/ingest"
	"github.com/tollgate-relay/tollgate/internal/ops/status"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/records/registry"
	"github.com/tollgate-relay/tollgate/internal/web"
)

// measured is the relay as a backend whose answers are timed and recorded.
type measured struct{ *Relay }

func (m measured) Now() time.Time { return m.networkTime() }

// Ready adds what the protocol cannot see, such as that no relay has a beacon node.
func (m measured) Ready() error {
	if err := m.Relay.Ready(); err != nil {
		return err
	}
	if p := m.monitor.Lasting().Stopping(status.ServeHeaders, status.DeliverBlocks); p != nil && p.Check != status.Refusing {
		return errors.New(p.Detail)
	}
	return nil
}

func (m measured) Bid(ctx context.Context, offers ...*ingest.Offer) {
	start := time.Now()
	for _, offer := range offers {
		answer, builder := offer.Answer, m.builderName(offer.Trace.Builder)
		m.verdicts.Arrived(&offer.Trace)
		offer.Answer = func(err error) {
			m.metrics.Bid.Observe(start, &err)
			if err == nil {
				m.reached("saved", offer.Trace.Key(), offer.Trace.Rank(), start)
			}
			m.recordAnswer(offer, builder, time.Since(start), err)
			answer(err)
		}
	}
	m.Relay.Bid(ctx, offers...)
}

// WhyUnheard leaves a relay that has just started to wait as Bid does.
func (m measured) WhyUnheard(offer *ingest.Offer) (err error) {
	if m.builders.Ready() != nil || !m.waiver.IsSettled() {
		return nil
	}
	m.driver.offer(func(l *membership.Epochs, now node.Time) {
		err = asError(l.WhyUnheard(now, node.Offer{Key: offer.Trace.Key(), Rank: offer.Trace.Rank(), ParentRoot: offer.ParentRoot}))
	})
	if err != nil {
		m.metrics.Bid.Observe(time.Now(), &err)
	}
	return err
}

func (m measured) TurnedAway(offer *ingest.Offer, err error) {
	m.verdicts.Arrived(&offer.Trace)
	m.recordAnswer(offer, m.builderName(offer.Trace.Builder), 0, err)
}

func (m measured) Holding(offer *ingest.Offer) (done func()) { return m.verdicts.Hold(&offer.Trace) }

// reached notes a step on the path of a bid that entered here.
func (r *Relay) reached(step string, key auction.Key, rank auction.Rank, arrived time.Time) {
	after := time.Since(arrived)
	r.metrics.Step(step, after)
	r.slots.Reached(key, rank, step, after)
}

func (m measured) Header(ctx context.Context, key auction.Key, parentRoot *auction.Hash, proposer auction.PublicKey, asOf time.Time) (*eth.SignedBuilderBid, error) {
	return m.NextHeader(ctx, key, parentRoot, proposer, asOf, nil, true)
}

func (m measured) NextHeader(ctx context.Context, key auction.Key, parentRoot *auction.Hash, proposer auction.PublicKey, asOf time.Time, held *eth.SignedBuilderBid, isLast bool) (*eth.SignedBuilderBid, error) {
	start, served := time.Now(), auction.Rank{}
	// Clients keep a stream's latest bid however it closes, so a pledge that was sent early could not be withdrawn.
	q := headers.Query{Key: key, Moment: m.moment(asOf), Passed: !isLast, Proposer: proposer, ParentRoot: parentRoot}
	if held != nil {
		q.Held = new(held.Trace.Rank())
	}
	header, err := m.header(ctx, q)
	if header != nil {
		served = header.Trace.Rank()
	}
	if isLast || header != nil && header != held || err != nil && asRefusal(err).Code != auction.Unavailable {
		m.metrics.Header.Observe(start, &err)
		m.slots.HeaderAnswered(ctx, key.Slot, served, err)
	}
	return header, err
}

func (m measured) HasBid(ctx context.Context, key auction.Key, parentRoot *auction.Hash, proposer auction.PublicKey, held *eth.SignedBuilderBid) (bool, error) {
	q := headers.Query{Key: key, Passed: true, Proposer: proposer, ParentRoot: parentRoot, RootOf: m.headers.parentRootOf, Held: new(held.Trace.Rank())}
	bid, err := m.query(ctx, q)
	return bid != nil, err
}

func (m measured) Unblind(ctx context.Context, block *eth.SignedBlock, reveal bool, transit time.Duration, throttle web.Throttle) (p payload.Payload, err error) {
	defer m.metrics.Delivery.Observe(time.Now(), &err)
	// The only work that goes through the throttle is the check of the proposer's signature.
	var authentic bool
	p, err = m.Relay.Unblind(ctx, block, reveal, transit, func(ctx context.Context, check func() error) error {
		err := throttle(ctx, check)
		authentic = err == nil
		return err
	})
	m.slots.BlockAnswered(ctx, block.Slot, block.BlockHash, authentic, err)
	return p, err
}

func (m measured) Register(ctx context.Context, batch registry.Batch) (err error) {
	defer m.metrics.Registration.Observe(time.Now(), &err)
	return m.registry.Register(ctx, batch)
}

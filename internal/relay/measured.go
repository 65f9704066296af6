package relay

import (
	"context"
	"time"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ingest"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/web"
)

// measured is the relay as a backend whose answers are timed.
type measured struct{ *Relay }

func (m measured) Bid(ctx context.Context, offers ...*ingest.Offer) {
	start := time.Now()
	for _, offer := range offers {
		answer := offer.Answer
		offer.Answer = func(err error) {
			m.metrics.Bid.Observe(start, &err)
			if err == nil {
				m.metrics.Step("saved", time.Since(start))
			}
			answer(err)
		}
	}
	m.Relay.Bid(ctx, offers...)
}

func (m measured) Header(ctx context.Context, key auction.Key, proposer auction.PublicKey, asOf time.Time) (_ *eth.SignedBuilderBid, err error) {
	defer m.metrics.Header.Observe(time.Now(), &err)
	return m.Relay.Header(ctx, key, proposer, asOf)
}

func (m measured) Unblind(ctx context.Context, block *eth.BlindedBlock, reveal bool, transit time.Duration, throttle web.Throttle) (_ payload.Payload, err error) {
	defer m.metrics.Delivery.Observe(time.Now(), &err)
	return m.Relay.Unblind(ctx, block, reveal, transit, throttle)
}

func (m measured) Register(ctx context.Context, registrations []eth.Registration) (err error) {
	defer m.metrics.Registration.Observe(time.Now(), &err)
	return m.Relay.Register(ctx, registrations)
}

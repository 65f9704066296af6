package gateway

import (
	"context"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/hedge"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// inServiceFor is how long a relay's status is believed, and how long it is waited for.
const inServiceFor = time.Second

var errConsentUnknown = auction.Refuse(auction.Unavailable, "no relay that is in service has told the gateway whether this builder is listed for firm bids")

// inService is a stream whose relay has said that it is in service.
type inService struct {
	stream *stream
	at     time.Time
}

func (o *offer) listsConsent(s *stream) bool { return s.Terms().FirmAt(o.untilSlot) }

// consents reports whether a builder is listed for firm bids. A relay that is cut off keeps its
// streams and their terms, however old. So unless all say yes, only one that is in service is believed.
func (g *Gateway) consents(ctx context.Context, o *offer, open []*stream) (bool, error) {
	a := o.account
	if !slices.ContainsFunc(open, func(s *stream) bool { return !o.listsConsent(s) }) {
		return true, nil
	}
	if known := a.inService.Load(); known != nil && time.Since(known.at) <= inServiceFor && known.stream.Err() == nil {
		return o.listsConsent(known.stream), nil
	}
	ctx, cancel := context.WithTimeout(ctx, inServiceFor)
	defer cancel()
	serving, err := hedge.First(ctx, open, lookUpPatience, func(wanted context.Context, s *stream) (*stream, error) {
		_, err := g.get(ctx, wanted, s.link.name+statusPath, "")
		return s, err
	})
	if err != nil {
		return false, errConsentUnknown
	}
	a.inService.Store(&inService{serving, time.Now()})
	return o.listsConsent(serving), nil
}

func (g *Gateway) askStatus(l *link) error {
	ctx, cancel := context.WithTimeout(context.Background(), inServiceFor)
	defer cancel()
	_, err := g.get(ctx, ctx, l.name+statusPath, "")
	return err
}

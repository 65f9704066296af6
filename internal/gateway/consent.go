package gateway

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/hedge"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// inServiceFor is how long a relay's status is believed, and how long it is waited for.
const inServiceFor = time.Second

var errConsentUnknown = auction.Refuse(auction.Unavailable, "no relay that is in service has told the gateway whether this builder is listed for firm bids")

// inService is the first of an account's streams whose relay was lately in service, or nil.
type inService struct {
	mu     sync.Mutex
	stream *stream
	at     time.Time
}

// consents reports whether a builder has agreed to firm bids. A relay that is cut off keeps its
// streams and their terms, however old. So unless all say yes, only one that is in service is believed.
func (g *Gateway) consents(ctx context.Context, a *account) (bool, error) {
	if a.firmBids {
		return true, nil
	}
	open := a.streams()
	if len(open) > 0 && !slices.ContainsFunc(open, func(s *stream) bool { return !s.Terms().FirmBids }) {
		return true, nil
	}
	known := &a.inService
	known.mu.Lock()
	defer known.mu.Unlock()
	if time.Since(known.at) > inServiceFor || known.stream != nil && known.stream.Err() != nil {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), inServiceFor)
		defer cancel()
		known.stream, _ = hedge.First(ctx, open, lookUpPatience, func(wanted context.Context, s *stream) (*stream, error) {
			_, err := g.get(ctx, wanted, s.link.name+statusPath, "")
			return s, err
		})
		known.at = time.Now()
	}
	if known.stream == nil {
		return false, errConsentUnknown
	}
	return known.stream.Terms().FirmBids, nil
}

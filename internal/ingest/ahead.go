package ingest

import (
	"context"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/guard"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ingest/stream"
	"github.com/tollgate-relay/tollgate/internal/payload"
	"github.com/tollgate-relay/tollgate/internal/web"
)

// aheadTimeout is how long one builder can keep others waiting to send pieces ahead.
const aheadTimeout = time.Second

func (s *session) mayOfferAhead(what string, slot auction.Slot) error {
	if !s.listed || !s.api.backend.ListsBuilder(s.builder) {
		return auction.Refuse(auction.BuilderNotAllowed, "only listed builders may send %s ahead", what)
	}
	switch now := s.api.backend.Network().SlotAt(s.api.backend.Now()); {
	case slot < now:
		return s.api.byTheClock(auction.Refuse(auction.PastSlot, "slot %d is over", slot))
	case slot > now+1:
		return s.api.byTheClock(auction.Refuse(auction.UnknownParent, "%s are taken for slots %d and %d", what, now, now+1))
	}
	return nil
}

// takeAhead answers an offer once take has returned. Until then it counts as a bid in flight.
func (s *session) takeAhead(id uint64, take func() error) error {
	inFlight, err := s.share.bidsInFlight.Take(s.account, 1, nil)
	if err != nil {
		return err
	}
	go func() {
		defer inFlight.Release()
		s.answer(id, stream.Taken, guard.Run(take))
	}()
	return nil
}

// inTurn runs an upload that no bid waits for.
func (s *session) inTurn(ctx context.Context, turns *web.Queue, fetch func(context.Context) (payload.Payload, error)) (pieces payload.Payload, err error) {
	err = turns.Run(ctx, web.ClientOf(s.request), func() (err error) {
		ctx, cancel := context.WithTimeout(ctx, aheadTimeout)
		defer cancel()
		pieces, err = fetch(ctx)
		return err
	})
	return pieces, err
}

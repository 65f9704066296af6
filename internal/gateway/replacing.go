package gateway

import (
	"context"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ingest/wholebody"
)

// A trace has no signed time, so only its sender can say which of two bids is the later. By their arrival, a replay would be.
var errUnordered = auction.Refuse(auction.NoCancellations,
	"cancellations are disabled for a bid with no %s header: send a number that rises with each bid, such as Unix nanoseconds. "+
		"For bids that stand until they are beaten, run `tollgate gateway authorize --firm-bids`", wholebody.SequenceHeader)

// wish is what a bid's sender expects of it.
type wish struct {
	// notFirm is set if it expects that a later bid will replace this one. It is the refusal if that can be neither done nor waived.
	notFirm error
	// sequence is zero if the sender has given none, or one that is unreadable.
	sequence   uint64
	unreadable error
}

// obey makes an offer replaceable if its sender expects that, unless the builder has consented to firm bids.
func (g *Gateway) obey(ctx context.Context, o *offer, w wish) error {
	if w.notFirm == nil {
		return nil
	}
	firm, err := g.consents(ctx, o.account)
	switch {
	case err != nil || firm:
	case !slices.ContainsFunc(o.account.streams(), func(s *stream) bool { return s.Terms().Replacing }):
		err = w.notFirm
	case w.unreadable != nil:
		err = w.unreadable
	case w.sequence == 0:
		err = errUnordered
	default:
		o.sequence = w.sequence
	}
	return err
}

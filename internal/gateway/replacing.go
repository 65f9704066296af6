package gateway

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ingest/wholebody"
)

// A trace has no signed time, so only its sender can say which of two bids is the later. By their arrival, a replay would be.
var errUnordered = auction.Refuse(auction.NoCancellations,
	"cancellations are disabled for a bid with no %s header: send a number that rises with each bid, such as Unix nanoseconds. "+
		"For bids that stand until they are beaten, run `tollgate gateway authorize --firm-bids`", wholebody.SequenceHeader)

// Relays have no sequence below one. To move a count up would make it tie with the same count at another gateway.
var errZero = auction.Refuse(auction.NoCancellations, "cancellations are disabled for a bid with sequence 0: count from 1")

// wish is what a bid's sender expects of it.
type wish struct {
	// notFirm is set if it expects that a later bid will replace this one. It is the refusal if that can be neither done nor waived.
	notFirm error
	// numbered is set if the sender has given a sequence that can be read.
	numbered   bool
	sequence   uint64
	unreadable error
}

// obstacle says why a bid cannot be sent as a replaceable one, or returns nil.
func (w wish) obstacle(open []*stream) error {
	switch {
	case !slices.ContainsFunc(open, func(s *stream) bool { return s.Terms().Replacing }):
		return w.notFirm
	case w.unreadable != nil:
		return w.unreadable
	case !w.numbered:
		return errUnordered
	case w.sequence == 0:
		return errZero
	}
	return nil
}

// obey makes an offer replaceable if its sender expects that, unless the builder is known to have consented to firm bids.
func (g *Gateway) obey(ctx context.Context, o *offer, w wish) error {
	if w.notFirm == nil || o.account.firmBids {
		return nil
	}
	open, err := o.account.awaitStreams(ctx)
	if err != nil {
		return err
	}
	if obstacle := w.obstacle(open); obstacle != nil || slices.ContainsFunc(open, listsConsent) {
		firm, unknown := g.consents(ctx, o.account, open)
		if o.onConsent = firm; firm {
			return nil
		}
		if obstacle != nil {
			return cmp.Or(unknown, obstacle)
		}
	}
	o.sequence = w.sequence
	return nil
}

// step is a replaceable bid's place among its builder's.
type step struct {
	key      auction.Key
	sequence uint64
}

func (o *offer) isReplaced() bool {
	latest := o.account.latest.Load()
	return o.sequence != 0 && latest.key == o.trace.Key() && latest.sequence > o.sequence
}

func takesVoid(s *stream) bool { return s.Terms().Void && !errors.Is(s.trouble(), errSilent) }

// suits reports whether a stream has the terms by which obey decided. A flawed bid goes where it can lower others, if it can anywhere.
func (o *offer) suits(s *stream) bool {
	if o.flaw != nil && !takesVoid(s) && slices.ContainsFunc(o.account.streams(), takesVoid) {
		return false
	}
	return (o.sequence == 0 || s.Terms().Replacing) && (!o.onConsent || listsConsent(s))
}

package gateway

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/builder"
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
	// came is the earliest that the bid may have reached the gateway.
	came time.Time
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
	if o.untilSlot = o.leadOf(w, open); (builder.Terms{FirmBefore: g.config.FirmBefore}).FirmAt(o.untilSlot) {
		return nil
	}
	if obstacle := w.obstacle(open); obstacle != nil || slices.ContainsFunc(open, o.listsConsent) {
		firm, unknown := g.consents(ctx, o, open)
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

// leadOf returns how long before its slot a bid has come. One that was replaced, or cannot be placed, counts as early, and so stays replaceable.
// Relays could not judge that, since a bid that was held up on its way would come back as a firm one.
func (o *offer) leadOf(w wish, open []*stream) time.Duration {
	if !w.numbered || !o.account.arrivals.isReplaced(o.trace.Key(), w.sequence) {
		for _, s := range open {
			if start, known := s.Terms().SlotStart(o.trace.Slot); known {
				return start.Sub(o.account.arrivals.cameBy(o.trace.Key(), w))
			}
		}
	}
	return math.MaxInt64
}

func (o *offer) isReplaced() bool {
	return o.sequence != 0 && o.account.arrivals.isReplaced(o.trace.Key(), o.sequence)
}

func takesVoid(s *stream) bool { return s.Terms().Void && !errors.Is(s.trouble(), errSilent) }

// suits reports whether a stream has the terms by which obey decided. A flawed bid goes where it can lower others, if it can anywhere.
func (o *offer) suits(s *stream) bool {
	if o.flaw != nil && !takesVoid(s) && slices.ContainsFunc(o.account.streams(), takesVoid) {
		return false
	}
	return (o.sequence == 0 || s.Terms().Replacing) && (!o.onConsent || o.listsConsent(s))
}

package gateway

import (
	"context"
	"slices"
	"sync"

	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/ingest/wholebody"
)

// maxNumbered bounds the bids of one slot whose sequence is remembered.
const maxNumbered = 1 << 16

var errTooManyToNumber = auction.Refuse(auction.Overloaded, "over %d replaceable bids for one slot need the header %s", maxNumbered, wholebody.SequenceHeader)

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
		o.sequence, err = o.account.arrivals.number(&o.trace, uint64(o.arrived.UnixNano()))
	default:
		o.sequence = w.sequence
		_, _ = o.account.arrivals.number(&o.trace, w.sequence) // with no room, a replay that has no sequence is refused
	}
	return err
}

// arrivals numbers the bids that come with no sequence. The number is the time in Unix nanoseconds, as rbuilder's
// is, so the order outlasts a restart. A trace that comes again keeps its number, and so lowers no later bid.
type arrivals struct {
	mu    sync.Mutex
	slots []numbered
}

type numbered struct {
	slot auction.Slot
	bids map[numberedBid]uint64
}

type numberedBid struct {
	block auction.Hash
	value auction.Value
}

func (a *arrivals) number(trace *eth.SignedTrace, ifNew uint64) (uint64, error) {
	const keptSlots = 4
	a.mu.Lock()
	defer a.mu.Unlock()
	at := slices.IndexFunc(a.slots, func(n numbered) bool { return n.slot == trace.Slot })
	if at < 0 {
		at, a.slots = 0, slices.Insert(a.slots[:min(len(a.slots), keptSlots-1)], 0, numbered{trace.Slot, map[numberedBid]uint64{}})
	}
	bids, bid := a.slots[at].bids, numberedBid{trace.BlockHash, trace.Value}
	if bids[bid] == 0 {
		if len(bids) == maxNumbered {
			return 0, errTooManyToNumber
		}
		bids[bid] = ifNew
	}
	return bids[bid], nil
}

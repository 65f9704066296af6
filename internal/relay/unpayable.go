package relay

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

const judgeLeadersEvery = 50 * time.Millisecond

// leaders finds the replaceable Gloas winners that can no longer pay their proposers, so that voters cut them.
// That may take a read of a quorum, and so cannot be done under the protocol's lock.
type leaders struct {
	// byParent has an *auction.Bid for each bare key.
	byParent sync.Map
	// unpayable is by the bid's ID.
	unpayable atomic.Pointer[map[auction.Hash]*auction.Refusal]
}

func (l *leaders) whyUnpayable(bid *auction.Bid) *auction.Refusal {
	if found := l.unpayable.Load(); found != nil {
		return (*found)[bid.ID]
	}
	return nil
}

func (r *Relay) judgeLeaders(ctx context.Context) {
	for range wait.Every(ctx, judgeLeadersEvery) {
		found := map[auction.Hash]*auction.Refusal{}
		for key, leader := range r.leaders.byParent.Range {
			if bid, _ := leader.(*auction.Bid); bid.Replaceable() && r.network.InGloas(bid.Key.Slot) && bid.Key.Slot >= r.network.SlotAt(r.networkTime()) {
				found[bid.ID] = asRefusal(r.checkPayment(ctx, bid))
			} else {
				r.leaders.byParent.CompareAndDelete(key, leader)
			}
		}
		r.leaders.unpayable.Store(&found)
	}
}

// checkPayment leaves out the doubts about the stake that may be this relay's alone, such as its roster file's.
func (r *Relay) checkPayment(ctx context.Context, bid *auction.Bid) error {
	header, err := eth.ParseHeader(bid)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, dutiesLimit)
	defer cancel()
	offer, book := header.Unsigned(), r.stakeBook
	if offer.Staked && book.Book().Stopped() && book.ConfirmBook(ctx, 0) == nil && book.Book().Stopped() {
		return auction.Refuse(auction.Unavailable, "the best bid is being withdrawn, as the stake has stopped")
	}
	return r.checkWishes(bid.Key, offer)
}

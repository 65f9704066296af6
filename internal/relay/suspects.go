package relay

import (
	"sync/atomic"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/delivery"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/core/notices"
)

// suspects has the latest slots' suspicions, for header requests, which must not wait for the protocol's lock.
type suspects [4]atomic.Pointer[delivery.Suspicion]

func (s *suspects) of(slot auction.Slot) *atomic.Pointer[delivery.Suspicion] {
	return &s[slot%auction.Slot(len(s))]
}

// heard obeys a notice from the board, under the driver's lock.
func (r *Relay) heard(n notices.Notice) {
	if !delivery.IsFinding(n) {
		r.heed(n)
		return
	}
	s := delivery.SuspicionOn(r.notices.board, n.Slot-1)
	r.suspects.of(s.Slot).Store(&s)
	r.slots.Unimported(s.Slot, len(s.Suspects) > 0)
}

func (r *Relay) whyNotSell(bid *auction.Bid) *auction.Refusal {
	return delivery.WhyNotSell(bid, r.builders.Standing(bid.Rank.Builder), r.suspects.of(bid.Key.Slot-1).Load(), r.leaders.whyUnpayable(bid))
}

// barred picks the bids that voters cut.
func (r *Relay) barred(bid *auction.Bid) bool { return r.started.Load() && r.whyNotSell(bid) != nil }

func (r *Relay) examine(job delivery.Examine) {
	r.beacon.Examine(job.Slot, job.Root, job.Final, func(verdict auction.Verdict) {
		r.driver.step(node.Examined{Examine: job, Verdict: verdict})
	})
}

package relay

import (
	"sync/atomic"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/delivery"
	"github.com/tollgate-relay/tollgate/internal/core/node"
)

// suspects has the latest slots' suspicions, for header requests, which must not wait for the protocol's lock.
type suspects [4]atomic.Pointer[delivery.Suspicion]

func (s *suspects) of(slot auction.Slot) *atomic.Pointer[delivery.Suspicion] {
	return &s[slot%auction.Slot(len(s))]
}

// whyNotSell covers a bid that was saved before its builder turned suspect.
func (s *suspects) whyNotSell(bid *auction.Bid) error {
	return asError(s.of(bid.Key.Slot-1).Load().Bars(bid.Key, bid.Rank.Builder))
}

func (r *Relay) examine(job delivery.Examine) {
	r.beacon.Examine(job.Slot, job.Root, job.Final, func(verdict auction.Verdict) {
		r.driver.step(node.Examined{Examine: job, Verdict: verdict})
	})
}

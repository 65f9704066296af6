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

func (r *Relay) grounds(bid auction.Bid) delivery.Grounds {
	return delivery.Grounds{Builder: r.builders.Standing(bid.Rank.Builder), LastSlot: r.suspects.of(bid.Key.Slot - 1).Load(), Payment: r.knownPayment(bid)}
}

// groundsOnceStarted is for the nodes, which run before the tables are open.
func (r *Relay) groundsOnceStarted(bid auction.Bid) delivery.Grounds {
	if !r.started.Load() {
		return delivery.Grounds{}
	}
	return r.grounds(bid)
}

func (r *Relay) examine(job delivery.Examine) {
	r.beacon.Examine(job.Slot, job.Root, job.Final, func(verdict auction.Verdict) {
		r.driver.step(node.Examined{Examine: job, Verdict: verdict})
	})
}

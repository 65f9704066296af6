package admission

import (
	"cmp"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/lanes"
)

// Of a builder's replaceable offers only the latest waits. It stays unread while two other builders are ahead of it, and is
// fetched as soon as one of them falls. Only a firm bid outbids it. It outbids nothing, and holds no firm bid back.
const (
	// benchLimit is how long it waits for that. Its builder then hears that it is not stored, and may send it again.
	benchLimit = time.Second
	// floorPatience is how long the best firm bid lets better replaceable ones have the region's grants.
	floorPatience = 200 * time.Millisecond
	// sweepBeat is how often the waiting offers are searched for those that were replaced at other relays.
	sweepBeat = 50 * time.Millisecond
)

// bench is an auction's replaceable offers. Every builder may have one, so no offer or grant walks them all.
type bench struct {
	byRank    *offers
	of        map[auction.PublicKey][]*waiting
	nextSweep time.Duration
}

func (b *bench) add(w *waiting) {
	if b.byRank == nil {
		b.byRank, b.of, b.nextSweep = newOffers(rankOrder), map[auction.PublicKey][]*waiting{}, w.arrived
	}
	b.byRank.ReplaceOrInsert(w)
	b.of[w.Rank.Builder] = append(b.of[w.Rank.Builder], w)
}

func (b *bench) remove(w *waiting) {
	b.byRank.Delete(w)
	builder := w.Rank.Builder
	if b.of[builder] = slices.DeleteFunc(b.of[builder], func(other *waiting) bool { return other == w }); len(b.of[builder]) == 0 {
		delete(b.of, builder)
	}
}

// replace has an offer take the place of its builder's earlier ones, or else refuses it.
func (a *Admission) replace(offer *Offer) (taken bool) {
	key := a.place(offer)
	replacement := lanes.Offer{Request: offer.Request, Key: key, Rank: offer.Rank, Sequence: offer.Sequence, ParentRoot: offer.ParentRoot, Trusted: offer.Listed && offer.Authenticated}
	unread := *offer
	replacement.Again = func() { a.take(unread, a.Now) }
	over := a.whyOver(key)
	shut := cmp.Or(over, a.whyShut(key))
	refusal := cmp.Or(offer.Refusal, shut)
	if refusal == nil {
		refusal = a.config.Lanes.Take(replacement)
	}
	switch {
	case refusal == nil:
		for _, q := range a.queues {
			a.dropReplaced(slices.Clone(q.replaceable.of[offer.Rank.Builder]))
		}
	case offer.Authenticated && over == nil:
		a.config.Lanes.Decline(replacement, refusal)
	default:
		a.Refuse(offer.Request, cmp.Or(shut, refusal))
	}
	return refusal == nil
}

// whyOver says why no builder may change an auction here any more. It comes before any other reason, which would imply that the offer had lowered its bids.
func (a *Admission) whyOver(key auction.Key) *auction.Refusal {
	switch c := &a.config; {
	case key.Slot < c.Window.Oldest() || a.TooLate(key.Slot) || c.Foreign(key.Slot):
		return a.whyShut(key)
	case c.Claimed(key):
		return slotClaimed
	}
	return a.whyLate(key.Slot, a.Now)
}

// WhyUnheard returns the reason, if any, to refuse a replacement before its signature is checked. None of them says that it has lowered a bid.
func (a *Admission) WhyUnheard(offer *Offer) *auction.Refusal {
	key := a.place(offer)
	if over := a.whyOver(key); over != nil || !a.isCutOff(key.Slot) {
		return over
	}
	return a.config.Gossip.WhyStale()
}

func (a *Admission) isReplaced(offer *Offer) bool {
	return offer.Sequence != 0 && a.config.Lanes.IsReplaced(offer.Key, &offer.Rank, offer.Sequence)
}

// dropReplaced answers those of some waiting offers whose place has been taken.
func (a *Admission) dropReplaced(some []*waiting) {
	for _, w := range some {
		if a.isReplaced(&w.Offer) {
			a.remove(w)
			a.refuse(lanes.Replaced, w)
		}
	}
}

func (a *Admission) sweepReplaced() {
	for _, q := range a.queues {
		if b := &q.replaceable; len(b.of) > 0 && a.Due(b.nextSweep) {
			all := make([]*waiting, 0, b.byRank.Len())
			b.byRank.Ascend(func(w *waiting) bool {
				all = append(all, w)
				return true
			})
			b.nextSweep = a.Now + sweepBeat
			a.dropReplaced(all)
		}
	}
}

// isNeeded reports whether an offer waits only for its turn, and not for others to fall. It then has as long as a firm one.
func (a *Admission) isNeeded(w *waiting) bool {
	return !a.config.Replicator.Bar(w.Key).Beats(&w.Rank) && a.config.Lanes.Field(w.Key, a.config.Replicator.Futile).Wants(&w.Rank, w.Sequence)
}

// contenderAmong returns the one of some offers that should go first, if any. An urgent
// one gives the auction a floor or a runner-up, and goes before better bids that only raise its top.
func (a *Admission) contenderAmong(q *queue, among func(*waiting) bool) (best *waiting) {
	best, q.urgent = a.firmContender(q, among), false
	if best == nil {
		q.firmSince = host.Forever
	} else if q.firmSince = min(q.firmSince, a.Now); a.Now-q.firmSince >= floorPatience && a.config.Window.Lanes(q.key).Any() {
		q.urgent = true
	}
	if len(q.replaceable.of) == 0 {
		return best
	}
	field, bar := a.config.Lanes.Field(q.key, a.config.Replicator.Futile), a.config.Replicator.Bar(q.key)
	q.replaceable.byRank.Descend(func(w *waiting) bool {
		if bar.Beats(&w.Rank) || field.Excludes(&w.Rank) {
			return false
		}
		believed := w.upload != nil || !w.account.busy() && w.account.credit.good(a.Now)
		if !believed || !among(w) || !field.Wants(&w.Rank, w.Sequence) || a.isReplaced(&w.Offer) {
			return true
		}
		urgent := field.Lacks(w.Rank.Builder)
		if best == nil || urgent && !q.urgent || urgent == q.urgent && w.Rank.Beats(&best.Rank) {
			best, q.urgent = w, urgent
		}
		return !urgent && field.IsShort() // a lower one may be urgent
	})
	return best
}

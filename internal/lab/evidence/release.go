package evidence

import (
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

// Release is what became of one slot's signed blocks. Each list is in time order.
type Release struct {
	Signings     []*history.Signing
	Deliveries   []*history.Delivery
	Publications []*history.Publication

	served map[history.Hash]bool
}

func indexReleases(h *history.History) map[uint64]*Release {
	releases := make(map[uint64]*Release)
	of := func(slot uint64) *Release {
		if releases[slot] == nil {
			releases[slot] = &Release{served: make(map[history.Hash]bool)}
		}
		return releases[slot]
	}
	for _, s := range InOrder(h.Signings, func(s *history.Signing) history.Time { return s.At }) {
		of(s.Slot).Signings = append(of(s.Slot).Signings, s)
	}
	for _, d := range InOrder(h.Deliveries, func(d *history.Delivery) history.Time { return d.Sent }) {
		of(d.Slot).Deliveries = append(of(d.Slot).Deliveries, d)
	}
	for _, p := range InOrder(h.Publications, func(p *history.Publication) history.Time { return p.At }) {
		of(p.Slot).Publications = append(of(p.Slot).Publications, p)
	}
	for _, ask := range h.Asks {
		if ask.Outcome == history.OK {
			of(ask.Slot).served[ask.Served.BlockHash] = true
		}
	}
	for _, offer := range h.Offers {
		of(offer.Slot).served[offer.Served.BlockHash] = true
	}
	return releases
}

// Release returns the records for a slot, which may be none.
func (x *Index) Release(slot uint64) *Release {
	if release := x.releases[slot]; release != nil {
		return release
	}
	return new(Release)
}

// SameBlock compares roots only if both are known.
func SameBlock(a, b history.Block) bool {
	var unknown history.Hash
	return a.Slot == b.Slot && a.BlockHash == b.BlockHash && (a.Root == b.Root || a.Root == unknown || b.Root == unknown)
}

// Signed returns the proposer's first signing of a block, or nil.
func (r *Release) Signed(block history.Block) *history.Signing {
	for _, signing := range r.Signings {
		if !signing.Forged && SameBlock(signing.Block, block) {
			return signing
		}
	}
	return nil
}

// Published returns the first publication of a block that a beacon node accepted, or nil.
func (r *Release) Published(block history.Block) *history.Publication {
	for _, publication := range r.Publications {
		if publication.Rejected == "" && SameBlock(publication.Block, block) {
			return publication
		}
	}
	return nil
}

// Handover is an honest proposer's attempts to get one block delivered by one relay.
type Handover struct {
	Signing *history.Signing
	// First is the first attempt that the relay had to honour.
	First *history.Delivery
	// Success is the first attempt from then on that succeeded, or nil.
	Success *history.Delivery
	// From is when the clock starts: when First was sent, or the slot began if later.
	From history.Time
}

// Handovers lists, in time order, the deliveries that P4 covers.
func (x *Index) Handovers() []Handover {
	type id struct {
		block  history.Block
		relay  string
		reveal bool
	}
	var handovers []Handover
	attempts := InOrder(x.Deliveries, func(d *history.Delivery) history.Time { return d.Sent })
	for _, group := range GroupBy(attempts, func(d *history.Delivery) id { return id{d.Block, d.Relay, d.Reveal} }) {
		for len(group) > 0 {
			first := group[0]
			if x.DeliveryExcuse(first) != NoExcuse {
				group = group[1:]
				continue
			}
			handover := Handover{Signing: x.Release(first.Slot).Signed(first.Block), First: first, From: x.clockStart(first)}
			end := slices.IndexFunc(group, func(d *history.Delivery) bool { return d.Outcome == history.OK })
			if end < 0 {
				group = nil
			} else {
				handover.Success, group = group[end], group[end+1:]
			}
			handovers = append(handovers, handover)
		}
	}
	return InOrder(handovers, func(h Handover) history.Time { return h.From })
}

func (x *Index) clockStart(attempt *history.Delivery) history.Time {
	return max(attempt.Sent, x.Run.SlotStart(attempt.Slot).Add(x.Margin()))
}

// SpreadsBy is the last moment at which a block can leave its proposer and still reach the attesters.
func (x *Index) SpreadsBy(slot uint64) history.Time {
	return x.Run.SlotStart(slot).Add(x.Run.AttestationsDue(slot) - x.Run.LengthOf(slot)/24)
}

// FirstSent returns the first attempt to hand a block to any relay, or nil.
func (r *Release) FirstSent(block history.Block) *history.Delivery {
	if i := slices.IndexFunc(r.Deliveries, func(d *history.Delivery) bool { return SameBlock(d.Block, block) }); i >= 0 {
		return r.Deliveries[i]
	}
	return nil
}

// Good reports whether an attempt's block is valid, is the only one signed for its slot, and first left in time.
func (x *Index) Good(attempt *history.Delivery) bool {
	release := x.Release(attempt.Slot)
	signing, first := release.Signed(attempt.Block), release.FirstSent(attempt.Block)
	timely := func(d *history.Delivery) bool {
		return d != nil && signing.At <= d.Sent.Add(x.Skew) && d.Sent <= x.SpreadsBy(d.Slot)
	}
	return signing != nil && signing.Invalid == "" && (timely(attempt) || timely(first)) &&
		!slices.ContainsFunc(release.Signings, func(s *history.Signing) bool { return !s.Forged && !SameBlock(s.Block, attempt.Block) })
}

// DeliveryExcuse applies P4's conditions: one valid block, for a served header, sent on
// time to a relay that stays on the majority side.
func (x *Index) DeliveryExcuse(attempt *history.Delivery) Excuse {
	deadline := x.clockStart(attempt).Add(DeliveryLimit)
	conditions := x.Network.During(attempt.Slot, attempt.Sent, deadline)
	if x.NoExcuses && x.Good(attempt) {
		return conditions.excuse(attempt.Relay)
	}
	release := x.Release(attempt.Slot)
	signing := release.Signed(attempt.Block)
	if signing == nil || signing.Invalid != "" || signing.At > attempt.Sent.Add(x.Skew) || !release.served[attempt.BlockHash] {
		return BadRequest
	}
	if attempt.Sent > x.Cutoff(attempt.Slot).Add(-x.Run.LengthOf(attempt.Slot)/24) { // a block needs time to spread
		return TooLate
	}
	for _, other := range release.Signings {
		signedTwice := !other.Forged && !SameBlock(other.Block, attempt.Block) && other.At <= deadline.Add(x.Skew)
		wasTheForgery := other.Forged && SameBlock(other.Block, attempt.Block) &&
			attempt.Outcome == history.Outcome(auction.BadSignature)
		if signedTwice || wasTheForgery {
			return BadRequest
		}
	}
	if x.undoneByReorg(signing) {
		return DeadParent
	}
	if conditions.Working(attempt.Relay) && !conditions.Obliged(attempt.Relay) {
		return Impaired // the promise is one of speed
	}
	return conditions.excuse(attempt.Relay)
}

// undoneByReorg reports whether beacon nodes held a block invalid after its parent
// left the chain, as when the reorg changed the proposer.
func (x *Index) undoneByReorg(signing *history.Signing) bool {
	release := x.Release(signing.Slot)
	return release.Published(signing.Block) == nil && slices.ContainsFunc(release.Publications, func(p *history.Publication) bool {
		return SameBlock(p.Block, signing.Block) && x.Chain.Disputed(signing.Parent, p.At, p.At)
	})
}

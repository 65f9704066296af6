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
	return max(attempt.Sent, x.Run.SlotStart(attempt.Slot).Add(x.Skew))
}

// DeliveryExcuse applies P4's conditions: one valid block, for a served header, sent on
// time to a relay that stays on the majority side.
func (x *Index) DeliveryExcuse(attempt *history.Delivery) Excuse {
	release := x.Release(attempt.Slot)
	signing := release.Signed(attempt.Block)
	if signing == nil || signing.Invalid != "" || signing.At > attempt.Sent.Add(x.Skew) || !release.served[attempt.BlockHash] {
		return BadRequest
	}
	if attempt.Sent > x.Cutoff(attempt.Slot).Add(-x.Run.LengthOf(attempt.Slot)/24) { // a block needs time to spread
		return TooLate
	}
	deadline := x.clockStart(attempt).Add(DeliveryLimit)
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
	conditions := x.Network.During(attempt.Slot, attempt.Sent, deadline)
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

package window

import (
	"cmp"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/level"
	"github.com/tollgate-relay/tollgate/internal/core/register"
)

// sweepBeat is how often ceilings are forgotten. Every builder may have some.
const sweepBeat = 100 * time.Millisecond

// Parent is what the auctions on one slot and parent share.
type Parent struct {
	Key   auction.Key
	Lanes register.Lanes
	// Unpledged are the lanes as they would be had no bid been pledged.
	Unpledged register.Lanes
	// FatesTold is set once the relay has said when each bid was replaced.
	FatesTold bool

	// past has each builder's steps for the whole slot, where the lanes keep only the latest.
	past     map[auction.PublicKey]*register.Register
	batches  batches
	ceilings map[auction.PublicKey]register.Ceilings
	// nextSweep is when it next looks for ceilings to forget.
	nextSweep time.Duration
	digested  [2]register.Lanes
	digest    *auction.Hash
}

// Digest returns that of the live lanes.
func (p *Parent) Digest() *auction.Hash {
	if p.digest == nil || !slices.Equal(p.digested[0].Live(), p.Lanes.Live()) || !slices.Equal(p.digested[1].Live(), p.Unpledged.Live()) {
		p.digested, p.digest = [2]register.Lanes{p.Lanes, p.Unpledged}, new(register.Digest(p.Lanes, p.Unpledged))
	}
	return p.digest
}

// Merge takes in a step or a ceiling, with the cuts that ceilings then call for, and reports whether that changed anything.
func (p *Parent) Merge(step register.Step) (changed bool) {
	var cuts []register.Step
	if builder := step.Bid.Rank.Builder; step.Bid.IsCeiling() {
		p.ceilings[builder], changed = p.ceilings[builder].Merge(step)
		for _, held := range slices.Concat(p.Lanes.AllOf(builder), p.Unpledged.AllOf(builder)) {
			cuts = append(cuts, p.ceilings[builder].Cuts(held)...)
		}
	} else {
		changed, cuts = p.mergeStep(step), p.ceilings[builder].Cuts(step)
	}
	for _, cut := range cuts {
		cut.MergedAt = step.MergedAt
		changed = p.mergeStep(cut) || changed
	}
	return changed
}

// Remember notes a step that replaces its builder's earlier ones, or a cut that stands for the news of such an offer.
func (p *Parent) Remember(step register.Step) {
	builder := step.Bid.Rank.Builder
	if p.past == nil {
		p.past = map[auction.PublicKey]*register.Register{}
	}
	if p.past[builder] == nil {
		p.past[builder] = new(register.Register)
	}
	p.past[builder].Merge(step)
}

// ReplacedAt returns the earliest stamp of what has taken a bid's place, or zero.
func (p *Parent) ReplacedAt(bid *auction.Bid) time.Duration {
	if past := p.past[bid.Rank.Builder]; past != nil && bid.Sequence != 0 {
		if at, found := past.Passes(bid); found {
			return at
		}
	}
	return 0
}

func (p *Parent) mergeStep(step register.Step) (changed bool) {
	p.Remember(step)
	if p.Lanes, changed = p.Lanes.Merge(step); changed {
		host.Assert(p.Lanes.For(step.Bid).IsStaircase(), "each step of a lane is newer than the last, and visible later")
	}
	if step.Bid.Pledged && !step.Bid.IsCut() {
		return changed
	}
	var beneath bool
	p.Unpledged, beneath = p.Unpledged.Merge(step)
	return changed || beneath
}

// Forget drops what has had no bearing on the winner since the horizon.
func (p *Parent) Forget(horizon, now time.Duration) {
	p.Change(func(ls register.Lanes) register.Lanes { return ls.Forget(horizon) })
	if now < p.nextSweep {
		return
	}
	p.nextSweep = now + sweepBeat
	for builder, ceilings := range p.ceilings {
		if p.ceilings[builder] = ceilings.Forget(p.Unpledged, horizon, now); len(p.ceilings[builder]) == 0 {
			delete(p.ceilings, builder)
		}
	}
}

// Change does the same to both sets of lanes.
func (p *Parent) Change(change func(register.Lanes) register.Lanes) {
	p.Lanes, p.Unpledged = change(p.Lanes), change(p.Unpledged)
}

// Parents returns those of every auction and cut in the window.
func (w *Window) Parents() []*Parent { return w.parents }

// Parent finds or makes the one for a key in the window. A cut may come before any auction on it.
func (w *Window) Parent(key auction.Key) *Parent {
	p := w.findParent(key)
	if p == nil {
		none := register.NewLanes(w.host.Level >= level.Facts)
		p = &Parent{Key: key.Bare(), Lanes: none, Unpledged: none, ceilings: map[auction.PublicKey]register.Ceilings{}, nextSweep: w.host.Now}
		w.parents = append(w.parents, p)
	}
	return p
}

func (w *Window) findParent(key auction.Key) *Parent {
	if at := slices.IndexFunc(w.parents, func(p *Parent) bool { return p.Key == key.Bare() }); at >= 0 {
		return w.parents[at]
	}
	return nil
}

// Lanes returns those on a key's slot and parent.
func (w *Window) Lanes(key auction.Key) register.Lanes {
	if p := w.findParent(key); p != nil {
		return p.Lanes
	}
	return register.Lanes{}
}

// Unpledged is Lanes without the pledges.
func (w *Window) Unpledged(key auction.Key) register.Lanes {
	if p := w.findParent(key); p != nil {
		return p.Unpledged
	}
	return register.Lanes{}
}

// Ceilings returns a builder's on a key's slot and parent.
func (w *Window) Ceilings(key auction.Key, builder auction.PublicKey) register.Ceilings {
	if p := w.findParent(key); p != nil {
		return p.ceilings[builder]
	}
	return nil
}

// Lanes returns the replaceable bids on the auction's parent.
func (a *Auction) Lanes() register.Lanes { return a.parent.Lanes }

// RegisterOf returns the firm register for a firm bid, and otherwise its builder's lane.
// No pledge stands in for a bid that has passed, so a vote for that bid ends the earlier ones in streams too.
func (a *Auction) RegisterOf(bid *auction.Bid) *register.Register {
	switch {
	case !bid.Replaceable():
		return &a.Register
	case bid.Pledged:
		return a.Lanes().For(bid)
	}
	return a.parent.Unpledged.Of(bid.Rank.Builder)
}

// Has reports whether a bid is stored, or one that takes its place for good.
func (a *Auction) Has(bid *auction.Bid) bool {
	top := a.RegisterOf(bid).Top()
	return top != nil && cmp.Or(top.CompareInLane(bid), top.Rank.Compare(&bid.Rank)) >= 0
}

// Passes reports whether a bid can no longer win: a firm one that is stored beats it, or its lane has moved on.
func (a *Auction) Passes(bid *auction.Bid) bool {
	top := a.RegisterOf(bid).Top()
	return a.Outbids(&bid.Rank) || top != nil && top.CompareInLane(bid) > 0
}

package lanes

import (
	"cmp"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/register"
	"github.com/tollgate-relay/tollgate/internal/core/window"
)

// A lowered bid should go just as a newer one takes its place. No sooner, or the auction may have none. Its builder's relay learns
// that moment too late to cut for it. So it says at once that the bid is lowered, and each relay passes it over from then (register/winner.go).
// No promise rests on this, so the news is sent once and gets no votes.

const (
	// yieldLimit outlasts the wait for the cut that ends a lowered bid anyway.
	yieldLimit  = lastPatience + 200*time.Millisecond
	maxYielding = 1024
)

// yielding is a bid that is known to have been lowered.
type yielding struct {
	message.Lowered
	heardAt time.Duration
}

func (y *yielding) names(bid *auction.Bid) bool {
	return y.Sequence == bid.Sequence && y.To.Builder == bid.Rank.Builder && y.Key == bid.Key
}

// lowering returns the earliest news that a bid is lowered, or nil.
func (k *Keeper) lowering(bid *auction.Bid) (earliest *register.Lowering) {
	for _, y := range k.yielding {
		if y.names(bid) && (earliest == nil || y.From < earliest.From) {
			earliest = &y.Lowering
		}
	}
	return earliest
}

// loweredFrom returns its stamp, or Forever.
func (k *Keeper) loweredFrom(bid *auction.Bid) time.Duration {
	if news := k.lowering(bid); news != nil {
		return news.From
	}
	return host.Forever
}

// threatenedFrom is loweredFrom for a stored bid and the later ones of its lane, since a cut for any of those ends it too.
// If none is known to be lowered, news with any stamp after now may be on its way.
func (k *Keeper) threatenedFrom(top *auction.Bid) time.Duration {
	from := host.Forever
	for _, y := range k.yielding {
		if y.Sequence >= top.Sequence && y.To.Builder == top.Rank.Builder && y.Key == top.Key {
			from = min(from, y.From)
		}
	}
	if from == host.Forever {
		return k.NetworkTime
	}
	return from
}

// announce tells every relay of the lowest of the offers that have followed a bid, unless one has told of any.
func (k *Keeper) announce(bid *auction.Bid, later []*replacement) {
	if k.lowering(bid) == nil {
		lowest := slices.MinFunc(later, func(a, b *replacement) int { return a.Rank.Compare(&b.Rank) })
		news := &message.Lowered{Key: bid.Key, Sequence: bid.Sequence, Lowering: register.Lowering{To: lowest.Rank, From: k.node.CutStamp()}}
		k.onLowered(news)
		k.Broadcast(k.Roster.AllVoters(), news)
	}
}

func (k *Keeper) onLowered(m *message.Lowered) {
	if !slices.ContainsFunc(k.yielding, func(y *yielding) bool { return y.Lowered == *m }) {
		k.yielding = append(k.yielding[max(len(k.yielding)+1-maxYielding, 0):], &yielding{*m, k.Now})
		k.node.TellFollowers(m)
		k.mark(m)
	}
}

// Stored gives a new step the news that came before it.
func (k *Keeper) Stored(bid *auction.Bid) {
	k.landed(bid)
	for _, y := range k.yielding {
		if y.names(bid) {
			k.mark(&y.Lowered)
		}
	}
}

// Mark returns a step that is not stored yet as it would be if it were.
func (k *Keeper) Mark(step register.Step) register.Step {
	step.Lowered, step.PassedOver = k.lowering(step.Bid), k.node.PassesOver(step.Bid)
	return step
}

// passOver marks the bids that may not be sold for now. Voters echo the next best, so relays still agree on each date.
// Once it is too late to sell, only a mark that is left could make an answer wrong.
func (k *Keeper) passOver() {
	for _, parent := range k.window.Parents() {
		if !k.TooLate(parent.Key.Slot) || passesAnyOver(parent) {
			parent.Change(func(ls register.Lanes) register.Lanes { return ls.PassOver(k.node.PassesOver) })
		}
	}
}

func passesAnyOver(p *window.Parent) bool {
	return p.Lanes.PassesAnyOver() || p.Unpledged.PassesAnyOver()
}

// HeedNotices ends each step. A new notice may clear a builder, whose bids must not wait for the next beat.
// The relay has taken it into its grounds only by the next step.
func (k *Keeper) HeedNotices() {
	if end := k.Notices.End(); end != k.heeded {
		if k.heeded = end; slices.ContainsFunc(k.window.Parents(), passesAnyOver) {
			k.nextReview = k.After(0)
		}
	}
}

func (k *Keeper) mark(m *message.Lowered) {
	if k.window.Lanes(m.Key).Any() {
		k.window.Parent(m.Key).Change(func(ls register.Lanes) register.Lanes { return ls.Lower(m.Sequence, &m.Lowering) })
		k.window.Parent(m.Key).Remember(register.Step{Bid: auction.Cut(m.Key, m.To.Builder, m.Sequence+1), VisibleAt: m.From})
		k.WakeAt(k.Now + max(m.From-k.NetworkTime, 0))
	}
}

// isLast reports whether cutting a bid may leave its auction with none. One that was lowered sooner does not count, as it may be being cut for this one.
// Keys settle a tie, since relays may not agree on any other time.
func (k *Keeper) isLast(bid *auction.Bid) bool {
	a := k.window.Find(bid.Key)
	if a == nil || a.Register.Top() != nil {
		return false
	}
	return !slices.ContainsFunc(a.Lanes().Live(), func(lane *register.Register) bool {
		top := lane.Steps()[len(lane.Steps())-1]
		other := top.Bid
		return other.Key == bid.Key && !other.IsCut() && !top.PassedOver && other.Rank.Builder != bid.Rank.Builder &&
			cmp.Or(cmp.Compare(k.threatenedFrom(other), k.loweredFrom(bid)), slices.Compare(other.Rank.Builder[:], bid.Rank.Builder[:])) > 0
	})
}

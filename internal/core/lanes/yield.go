package lanes

import (
	"cmp"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/register"
)

// A lowered bid should go just as a newer one takes its place. No sooner, or the auction may have none. Its builder's relay learns
// that moment too late to cut for it. So it says at once that the bid is lowered, and each relay makes the same cut when such a bid is stored.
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

// loweredFrom returns the earliest stamp of the news that a bid is lowered, or Forever. No bid makes way for one with an earlier stamp, so no two end each other.
func (k *Keeper) loweredFrom(bid *auction.Bid) time.Duration {
	from := host.Forever
	for _, y := range k.yielding {
		if y.Sequence == bid.Sequence && y.To.Builder == bid.Rank.Builder && y.Key == bid.Key {
			from = min(from, y.From)
		}
	}
	return from
}

// announce tells every relay of a bid that a later offer is below, unless one has.
func (k *Keeper) announce(bid *auction.Bid, to *auction.Rank) {
	if k.loweredFrom(bid) == host.Forever {
		news := &message.Lowered{Key: bid.Key, Sequence: bid.Sequence, To: *to, From: k.node.CutStamp()}
		k.onLowered(news)
		k.Broadcast(k.Roster.AllVoters(), news)
	}
}

func (k *Keeper) onLowered(m *message.Lowered) {
	if !slices.ContainsFunc(k.yielding, func(y *yielding) bool { return y.Lowered == *m }) {
		k.yielding = append(k.yielding[max(len(k.yielding)+1-maxYielding, 0):], &yielding{*m, k.Now})
		k.node.TellFollowers(m)
		k.yield(m)
	}
}

// Stored cuts each lowered bid of an auction whose place a new step takes.
func (k *Keeper) Stored(key auction.Key) {
	for _, y := range k.yielding {
		if y.Key == key {
			k.yield(&y.Lowered)
		}
	}
}

// yield cuts a lowered bid from the first moment at which a newer one stands that beats its builder's lower offer.
func (k *Keeper) yield(m *message.Lowered) {
	own := k.window.Lanes(m.Key).Of(m.To.Builder).Steps()
	i := slices.IndexFunc(own, func(s register.Step) bool { return s.Bid.Sequence == m.Sequence && !s.Bid.IsCut() })
	if i < 0 || endOf(own, i) <= max(m.From, k.NetworkTime) {
		return
	}
	a, at, loweredFrom := k.window.Find(own[i].Bid.Key), endOf(own, i), k.loweredFrom(own[i].Bid)
	for _, r := range append(register.Lanes{&a.Register}, a.Lanes()...) {
		for j, next := range r.Steps() {
			from := max(next.VisibleAt, m.From)
			if next.VisibleAt > own[i].VisibleAt && from < min(at, endOf(r.Steps(), j)) &&
				next.Bid.Key == a.Key && next.Bid.Rank.Beats(&m.To) && k.loweredFrom(next.Bid) > loweredFrom {
				at = from
			}
		}
	}
	if at < endOf(own, i) {
		k.node.MergeCut(auction.Cut(m.Key, m.To.Builder, m.Sequence+1), at)
	}
}

func endOf(steps []register.Step, i int) time.Duration {
	if i+1 == len(steps) {
		return host.Forever
	}
	return steps[i+1].VisibleAt
}

// isLast reports whether cutting a bid may leave its auction with none. An older bid does not count, as it may be being cut for this one.
func (k *Keeper) isLast(bid *auction.Bid) bool {
	a := k.window.Find(bid.Key)
	if a == nil || a.Register.Top() != nil {
		return false
	}
	visibleAt, stored := a.Lanes().Of(bid.Rank.Builder).Reaches(bid)
	if !stored {
		visibleAt = host.Forever
	}
	return !slices.ContainsFunc(a.Lanes(), func(lane *register.Register) bool {
		top := lane.Steps()[len(lane.Steps())-1]
		other := top.Bid
		return other.Key == bid.Key && !other.IsCut() && other.Rank.Builder != bid.Rank.Builder &&
			cmp.Or(cmp.Compare(k.loweredFrom(other), k.loweredFrom(bid)), cmp.Compare(top.VisibleAt, visibleAt)) > 0
	})
}

package replication

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

const (
	// parkLimit is how long a valid bid holds lower ones back, and overtakenLimit
	// how long each attempt to store it keeps lower ones from being tried again.
	parkLimit      = 250 * time.Millisecond
	overtakenLimit = 600 * time.Millisecond
)

// InFlight is an effect: a firm bid is being stored, so lower ones need not be simulated yet.
type InFlight struct{ Bid *auction.Bid }

// noteInFlight parks lower bids behind a firm one that is being stored, pledged or not. Trying it again does not renew that.
func (r *Replicator) noteInFlight(f *facts) {
	r.inFlight = slices.DeleteFunc(r.inFlight, func(other *facts) bool {
		return other == f || r.Now-other.latestAt > usualLimit || !other.bid.Rank.Beats(r.storedRank(other.bid.Key)) || other.bid.Sequence != 0 && !r.lags(other)
	})
	for _, other := range r.inFlight {
		if other.date.Entry == f.date.Entry {
			f.drySince = min(f.drySince, other.drySince)
		}
	}
	if f.latestAt == 0 && f.bid.Sequence == 0 && !r.isFutile(f) {
		r.Emit(InFlight{f.bid})
	}
	f.latestAt, r.inFlight = r.Now, append(r.inFlight, f)
}

func (r *Replicator) noteLanded(f *facts) {
	for _, other := range r.inFlight {
		if other.date.Entry == f.date.Entry {
			other.drySince = r.Now
		}
	}
}

// Bar returns the rank that a bid must reach to be worth replicating.
func (r *Replicator) Bar(key auction.Key) *auction.Rank {
	return r.best(key, func(f *facts) bool { return r.Now-f.firstAt < parkLimit+r.Peers.Backlog() })
}

// Underway reports whether the very bid that has a rank has been launched, and may yet be stored by its date. Launching it again
// would gain nothing: whatever way a second copy took, the first could have taken.
func (r *Replicator) Underway(key auction.Key, rank *auction.Rank) bool {
	return rank.Beats(r.storedRank(key)) && slices.ContainsFunc(r.inFlight, func(f *facts) bool {
		if f.bid.Rank != *rank || f.bid.Key != key || f.bid.Sequence != 0 || r.Now-f.firstAt >= parkLimit {
			return false
		}
		if f.bid.Pledged && len(f.receipts) >= r.Roster.Majority() { // it is on time, and awaits its verdict
			return !r.Due(f.firstAt + parkLimit)
		}
		date := r.stamps.DateOf(f.bid.StepID())
		return date != nil && !r.Due(r.Now+date.At.Time()+host.LateTimer-r.NetworkTime)
	})
}

// Lead returns how long a bid that is found valid here takes to be served everywhere.
func (r *Replicator) Lead() time.Duration { return r.soonest() }

// Silent returns the regions that seem lost.
func (r *Replicator) Silent() roster.Regions { return r.stamps.Silent() }

// AliveUntil returns when a region will first seem so, unless it is heard from.
func (r *Replicator) AliveUntil(region roster.Region) time.Duration {
	return r.stamps.AliveUntil(region)
}

// overtaken reports whether a better bid is stored, or still being tried.
func (r *Replicator) overtaken(bid *auction.Bid) bool {
	return r.best(bid.Key, func(f *facts) bool { return r.Now-f.latestAt <= overtakenLimit+r.Peers.Backlog() }).Beats(&bid.Rank)
}

// best returns the rank of an auction's best bid that is stored, or is in flight and still counts.
func (r *Replicator) best(key auction.Key, counts func(*facts) bool) *auction.Rank {
	best := r.storedRank(key)
	for _, f := range r.inFlight {
		if f.bid.Sequence == 0 && counts(f) && f.bid.Rank.Beats(best) && f.bid.Key == key && !r.isFutile(f) {
			best = &f.bid.Rank
		}
	}
	return best
}

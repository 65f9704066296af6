package evidence

import (
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

// Replaceable reports whether a bid was sent with a sequence.
func Replaceable(bid *history.Bid) bool { return bid.Sequence != 0 }

// LatestCopy returns the submission of a rank that is hardest to replace, of those sent by a time. A firm one never is.
func (a *Auction) LatestCopy(rank history.Rank, by history.Time) (latest *history.Bid) {
	for _, bid := range a.Copies(rank) {
		if bid.Sent <= by && (latest == nil || Replaceable(latest) && (!Replaceable(bid) || bid.Sequence > latest.Sequence)) {
			latest = bid
		}
	}
	return latest
}

// ReplacementOf returns a bid whose answer had promised by a time that another was replaced, or nil.
func (a *Auction) ReplacementOf(old *history.Bid, by history.Time) *history.Bid {
	for _, lane := range a.lanes {
		for _, bid := range lane {
			if bid.Builder != old.Builder || bid.Sent > by {
				break
			} else if bid.Sequence > old.Sequence && bid.Answered <= by && bid.Outcome.Decided() {
				return bid
			}
		}
	}
	return nil
}

// Unreplaced returns the submissions that have each builder's highest sequence, of those sent by a time.
func (a *Auction) Unreplaced(by history.Time) (latest []*history.Bid) {
	for _, lane := range a.lanes {
		from := len(latest)
		for _, bid := range lane {
			switch {
			case bid.Sent > by:
			case len(latest) == from || bid.Sequence > latest[from].Sequence:
				latest = append(latest[:from], bid)
			case bid.Sequence == latest[from].Sequence:
				latest = append(latest, bid)
			}
		}
	}
	return latest
}

// HasLanes reports whether any bid was replaceable.
func (a *Auction) HasLanes() bool { return len(a.lanes) > 0 }

// trulyStale reports whether a bid was refused for a later one that its builder had indeed sent.
func (x *Index) trulyStale(bid *history.Bid) bool {
	later := func(other *history.Bid) bool { return other.Builder == bid.Builder && other.Sequence > bid.Sequence }
	return Replaceable(bid) && auction.Code(bid.Outcome) == auction.StaleSequence && slices.ContainsFunc(x.Auction(bid.Key).Unreplaced(bid.Answered.Add(x.Skew)), later)
}

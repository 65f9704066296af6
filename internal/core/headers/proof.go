package headers

import (
	"errors"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/agreement"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/register"
	"github.com/tollgate-relay/tollgate/internal/core/visibility"
	"github.com/tollgate-relay/tollgate/internal/core/window"
)

// maxBehind is the longest that a request is expected to take to reach a relay.
const maxBehind = 150 * time.Millisecond

var (
	unproved  = auction.Refuse(auction.Unavailable, "this relay has heard too few voters to be sure of the winner at the request's date")
	unstored  = auction.Refuse(auction.Unavailable, "this relay has yet to hear that most regions hold the winner at the request's date")
	forgotten = auction.Refuse(auction.Unavailable, "this relay no longer knows the winner at the request's date: the request came late or from a slow clock, the relay was held up, or the voters in its reach differed")
	passed    = auction.Refuse(auction.Unavailable, "this relay was too slow to serve the winner at the request's date, and a better bid has fallen due since")
	withdrawn = auction.Refuse(auction.Unavailable, "the winner at the request's date may have been replaced")
	unbacked  = auction.Refuse(auction.Unavailable, "the best bid takes stake, and the simulators of two regions have not passed it")
	unnoted   = auction.Refuse(auction.Unavailable, "too few regions answered to note at which value this block is offered")
)

// CameLate reports whether a query was refused only because its date had grown too old.
func CameLate(err error) bool { return errors.Is(err, forgotten) || errors.Is(err, passed) }

// Waited is an effect: news that an answer was put off for proof, which came in time or did not.
type Waited struct {
	For    time.Duration
	Proved bool
}

// view is what decides an auction's winner as of a date, at one instant.
type view struct {
	key                          auction.Key
	register                     *register.Register
	lanes, unpledged             register.Lanes
	words                        *agreement.Words
	now, networkTime, freshUntil time.Duration
	// waited is how long ago the request came.
	waited time.Duration
	// freshAsOf, if set, reports whether the register's winner as of a moment keeps P2, whatever deadlines have passed.
	freshAsOf func(auction.Slot, time.Duration) bool
	notes     Notes
	// record, if set, finds a bid that is no longer a step.
	record func(auction.Hash) *window.Record
	// proved, if set, is the winner that words which may since have been dropped proved for the date.
	proved *auction.Bid
}

// winner returns the bid that every relay names for a date, or why this one cannot and what it expects.
func (v view) winner(date time.Duration) (*auction.Bid, *auction.Refusal) {
	bid, proved := v.words.Winner(v.key, message.MilliOf(date))
	if !proved && v.proved != nil && v.proved.Key == v.key {
		bid, proved = v.proved, true
	}
	if !proved {
		if horizon := visibility.Horizon(v.networkTime); date < horizon {
			if _, provedLater := v.words.Winner(v.key, message.MilliOf(horizon)); provedLater {
				return nil, forgotten
			}
		}
		return v.lanes.Winner(v.key, v.register, date, v.now), unproved
	}
	if bid != nil {
		// Another relay may have its receipts and have served it, so the next best is no answer.
		if bid = v.stored(bid); bid == nil {
			return nil, unstored
		}
	}
	if !v.isFresh(bid) {
		return bid, passed
	}
	if date < visibility.Horizon(v.networkTime-v.waited) && v.lanes.Outdate(v.key, bid, v.now-v.waited) {
		return bid, passed
	}
	if bid.Replaceable() && !v.stands(bid, date) {
		return nil, withdrawn
	}
	return bid, nil
}

// stored returns an echoed bid with its header if most regions are known to hold it, and otherwise nil.
func (v view) stored(echoed *auction.Bid) *auction.Bid {
	if v.record != nil {
		if r := v.record(echoed.StepID()); r != nil && r.Stored {
			return r.Bid
		}
		return nil
	}
	steps := v.register.Steps()
	if echoed.Replaceable() {
		steps = v.lanes.For(echoed).Steps()
	}
	if at := slices.IndexFunc(steps, func(s register.Step) bool { return register.Compare(s.Bid, echoed) == 0 }); at >= 0 {
		return steps[at].Bid
	}
	return nil
}

// latest returns the winner for a query that has no date.
func (v view) latest(q Query) *auction.Bid {
	if q.Firm {
		return v.register.Top() // gossip needs no agreement, and so need not wait until the bid is visible
	} else if q.Passed {
		best := v.bestPassed(v.unpledged)
		if best != nil && q.Held != nil && q.Held.Beats(&best.Rank) && (best.Rank.Builder != q.Held.Builder || !best.Replaceable()) && v.isMatchedByPledge(q.Held) {
			return nil
		}
		return best
	}
	return v.lanes.Winner(v.key, v.register, v.networkTime, v.now)
}

// bestPassed lets a bid stand while its replacement is only pledged, since that has had no answer yet. A rival that beats the pledge goes first.
func (v view) bestPassed(lanes register.Lanes) *auction.Bid {
	best := lanes.Winner(v.key, v.register, v.networkTime, v.now)
	if !best.Replaceable() {
		return best
	}
	newest := v.lanes.Of(best.Rank.Builder).Winner(v.networkTime, v.now).Bid
	if !best.Pledged && (newest == nil || !best.Rank.Beats(&newest.Rank)) {
		return best
	}
	rival := v.bestPassed(lanes.Without(best.Rank.Builder))
	if best.Pledged || register.Compare(rival, newest) > 0 {
		return rival
	}
	return best
}

func (v view) isMatchedByPledge(held *auction.Rank) bool {
	next := v.lanes.Of(held.Builder).Winner(v.networkTime, v.now).Bid
	return next != nil && next.Pledged && !next.IsCut() && next.Rank.Value.Big().Cmp(register.SlightlyBelow(held.Value)) >= 0
}

// mayKeep reports whether a query that has no date may still get the bid, if any, whose note it has waited for.
// Were it to follow the winner, a block that is raised fast enough would never be served.
func (v view) mayKeep(bid *auction.Bid) bool {
	return bid != nil && bid.Key == v.key && v.isFresh(bid) && (!bid.Replaceable() || v.stands(bid, v.networkTime))
}

// stands reports whether no replacement of a bid can have been answered 400 ms before a date. This relay's freshness may show that.
// So do the words, if every quorum has a voter that echoes the bid: none does for long after it has voted for a replacement.
// They do not for a date that was old when it came, since it may be network time that is wrong.
func (v view) stands(bid *auction.Bid, date time.Duration) bool {
	if due := v.now + max(date-v.networkTime, 0); due < v.freshUntil && !v.lanes.Replaced(bid, due) {
		return true
	}
	return date >= v.networkTime-v.waited-maxBehind && v.words.InEveryQuorum(bid, message.MilliOf(date))
}

// isFresh reports whether serving a bid keeps P2: no step that beats it can have been acknowledged long enough ago.
func (v view) isFresh(bid *auction.Bid) bool {
	if !v.register.Outdated(bid, v.now) || bid != nil && v.notes != nil && v.notes.NotedFresh(bid) {
		return true
	}
	beaten, known := v.register.BeatenFrom(bid)
	return known && v.freshAsOf != nil && v.freshAsOf(v.key.Slot, beaten-1)
}

// awaits says what a request lacks before it can have a bid, and seeks it: a quorum's note, or a second simulator's opinion.
func (s *Server) awaits(r *request, bid *auction.Bid) *auction.Refusal {
	switch {
	case !r.ToSign || bid == nil:
	case bid.Raises && !s.Notes.MayServe(bid):
		return unnoted
	case !s.Opinions.MayServe(bid):
		return unbacked
	}
	return nil
}

// nameWinner answers a query that the relay is fresh for, unless it must wait for proof.
func (s *Server) nameWinner(r *request, key auction.Key, held *register.Register, freshUntil time.Duration) (answered bool) {
	h := s.host
	var bid *auction.Bid
	var refusal *auction.Refusal
	v := view{key, held, s.window.Lanes(key), s.window.Unpledged(key), s.gossip.Visibility.Words(), h.Now, h.NetworkTime, freshUntil, h.Now - r.askedAt + r.Age, s.gossip.FreshAsOf, s.Notes, s.window.Record, r.proved}
	if r.Moment != nil {
		if bid, refusal = v.winner(*r.Moment); refusal == unstored && r.proved == nil {
			r.proved, _ = v.words.Winner(key, message.MilliOf(*r.Moment))
		}
	} else {
		if !v.mayKeep(r.chosen) && s.awaits(r, r.chosen) == nil {
			r.chosen = v.latest(r.Query)
		}
		bid = r.chosen
	}
	// A likely winner is noted while its proof comes. The answers may show that one which seems passed is not.
	if lacks := s.awaits(r, bid); lacks != nil && refusal != unproved {
		if refusal = lacks; !s.hasWaited(r, proofPatience) {
			return false
		}
	}
	switch {
	case (refusal == unproved || refusal == unstored) && !s.hasWaited(r, proofPatience):
		s.gossip.Hurry(*r.Moment)
		return false
	case refusal != nil:
		bid = nil
	}
	if r.Moment != nil && (h.Now > r.askedAt || refusal != nil) {
		h.Emit(Waited{For: h.Now - r.askedAt, Proved: refusal == nil})
	}
	h.Emit(host.Answer{Request: r.id, Bid: bid, Refusal: refusal})
	return true
}

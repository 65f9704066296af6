// Package hedge decides when to try the next peer. One peer is asked at a time, and the
// next as well once that one has failed or is late. Any of them may yet answer.
package hedge

import (
	"cmp"
	"slices"
	"time"
)

// Policy paces the tries of one request. It has no clock: times are the caller's, from any
// origin. The zero value has no peers, and its first try is due at once.
type Policy[P comparable] struct {
	// BackOff doubles the patience with each try. It suits replies so large that asking
	// twice would make both later.
	BackOff bool

	peers   []candidate[P]
	tries   int
	latest  P
	waiting bool
	// repeating is set if the latest try was not that peer's first.
	repeating bool
	lateAt    time.Duration
}

type candidate[P comparable] struct {
	peer  P
	tries int
}

// Add makes peers candidates, after those that already are. A new one does not wait for a peer that has been late before.
func (h *Policy[P]) Add(peers ...P) {
	for _, peer := range peers {
		if !slices.ContainsFunc(h.peers, func(c candidate[P]) bool { return c.peer == peer }) {
			h.peers = append(h.peers, candidate[P]{peer: peer})
			h.waiting = h.waiting && !h.repeating
		}
	}
}

// Next returns the peer to ask now, if a try is due. That is the one tried least, and of those
// the one expected to answer soonest, or else the first added. It has that long to answer.
func (h *Policy[P]) Next(now time.Duration, patience func(P) time.Duration) (peer P, due bool) {
	return h.NextBy(now, patience, patience)
}

// NextBy is Next for a caller that doubts some peers. Of those tried least, it returns the one that costs least.
func (h *Policy[P]) NextBy(now time.Duration, cost, patience func(P) time.Duration) (peer P, due bool) {
	if len(h.peers) == 0 || h.waiting && now < h.lateAt {
		return peer, false
	}
	best := &h.peers[0]
	for i, c := range h.peers {
		if cmp.Or(cmp.Compare(c.tries, best.tries), cmp.Compare(cost(c.peer), cost(best.peer))) < 0 {
			best = &h.peers[i]
		}
	}
	wait := patience(best.peer)
	if h.BackOff {
		const mostDoublings = 16
		wait <<= min(h.tries, mostDoublings)
	}
	best.tries++
	h.tries++
	h.latest, h.waiting, h.repeating, h.lateAt = best.peer, true, best.tries > 1, now+wait
	return best.peer, true
}

// LateAt returns when the latest try runs out of patience, if one is being waited for.
func (h *Policy[P]) LateAt() (at time.Duration, waiting bool) { return h.lateAt, h.waiting }

// Tries counts the tries so far.
func (h *Policy[P]) Tries() int { return h.tries }

// Len counts the candidates.
func (h *Policy[P]) Len() int { return len(h.peers) }

// Drop gives up on a peer. If it was the latest to be asked, the next try is due at once.
func (h *Policy[P]) Drop(peer P) {
	h.peers = slices.DeleteFunc(h.peers, func(c candidate[P]) bool { return c.peer == peer })
	h.waiting = h.waiting && h.latest != peer
}

// Package headers names each auction's winner.
//
// Most proposers are answered from a Snapshot, which needs no lock. When that cannot
// answer, the request comes to the Server, which says why, or waits briefly: to become
// fresh, or for proof of the winner at its date (proof.go).
package headers

import (
	"maps"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/gossip"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/opinions"
	"github.com/tollgate-relay/tollgate/internal/core/register"
	"github.com/tollgate-relay/tollgate/internal/core/tips"
	"github.com/tollgate-relay/tollgate/internal/core/window"
)

const (
	// patience is how long a request waits for the relay to become fresh.
	patience = 180 * time.Millisecond
	// proofPatience is how long it waits for proof. A late header is worth more than none, and by then P2 rules out a winner that has been beaten.
	proofPatience = 400 * time.Millisecond
	maxWaiting    = 10_000
)

var (
	askedLate = auction.Refuse(auction.TooLate, "too little time is left to sign a header and publish its block before attestations are due")
	disputed  = auction.Refuse(auction.Unavailable, "beacon nodes disagree on whether this parent is on the chain, or on its payload attributes")
)

// Leading is an effect: news that a query for the bid's slot and parent, with no root, would now get this bid.
type Leading struct{ Bid *auction.Bid }

// Vacant is an effect: news that an auction's leader has been cut, and that a query would now get no bid.
type Vacant struct{ Key auction.Key }

// Notes is how a quorum learns that a bid which Raises will be served.
type Notes interface {
	// MayServe sees to that, and reports whether it is done.
	MayServe(*auction.Bid) bool
	// NotedFresh reports whether the quorum's answers show that serving the bid now keeps P2.
	NotedFresh(*auction.Bid) bool
}

// Server answers queries from the window, as far as gossip vouches for it.
type Server struct {
	host   *host.Host
	window *window.Window
	gossip *gossip.Gossip
	// foreign reports whether a slot may belong to another roster.
	foreign func(auction.Slot) bool
	// whyNotDeliver says why a header that was signed now would get no payload.
	whyNotDeliver func(auction.Slot) *auction.Refusal
	// Notes must be set if any bid Raises.
	Notes Notes
	// Opinions must be replaced if any bid takes stake.
	Opinions *opinions.Panel

	waiting []*request
	// leaders has, for each slot and parent, the bid last announced as Leading, or a cut with the key of the auction that was Vacant.
	leaders map[auction.Key]*auction.Bid
}

type request struct {
	id host.RequestID
	Query
	// crowded is set if there is no room for it to wait.
	crowded bool
	askedAt time.Duration
	// chosen is the latest winner that it has been given, if it has no date.
	chosen *auction.Bid
	// proved is its date's winner, if that was proved before it was stored. A request waits for longer than words are kept.
	proved *auction.Bid
}

// hasWaited reports whether a request's time is up, and otherwise arranges a tick for then.
func (s *Server) hasWaited(r *request, limit time.Duration) bool {
	return r.crowded || s.host.Due(r.askedAt+limit)
}

// New returns a server with nobody waiting.
func New(h *host.Host, w *window.Window, g *gossip.Gossip, foreign func(auction.Slot) bool, whyNotDeliver func(auction.Slot) *auction.Refusal) *Server {
	return &Server{host: h, window: w, gossip: g, foreign: foreign, whyNotDeliver: whyNotDeliver, Opinions: &opinions.Panel{}, leaders: map[auction.Key]*auction.Bid{}}
}

// Ask answers a query, now or within proofPatience.
func (s *Server) Ask(id host.RequestID, q Query) {
	if q.AgeAt != 0 { // it may have waited for a core or the lock while others went ahead
		q.Age += s.host.Now - q.AgeAt
	}
	r := &request{id: id, Query: q, askedAt: s.host.Now, crowded: len(s.waiting) >= maxWaiting}
	if s.gossip.Visibility.Speak(); !s.answer(r, s.gossip.Choose(q.Key, q.root())) {
		s.waiting = append(s.waiting, r)
	}
}

func (s *Server) answer(r *request, choice gossip.Choice) (answered bool) {
	h := s.host
	refusal := s.whyNotServe(r.Key.Slot, choice)
	if refusal == auction.ParentGone {
		refusal = s.gossip.WhyGone(r.Key.Slot)
	}
	if refusal == nil && r.ToSign && h.NetworkTime > s.lastCall(r.Key.Slot) {
		refusal = s.window.Doubt(r.Key.Slot, askedLate)
	}
	if refusal == nil && r.ToSign {
		refusal = s.whyNotDeliver(r.Key.Slot)
	}
	if refusal == nil && choice.Auction != nil {
		refusal = s.whyNotUse(r.Query, choice.Auction)
	}
	switch {
	case refusal == nil && choice.Auction == nil:
		return s.nameWinner(r, r.Key, &register.Register{}, choice.FreshUntil)
	case refusal == nil:
		return s.nameWinner(r, choice.Auction.Key, &choice.Auction.Register, choice.FreshUntil)
	case refusal.Code != auction.Unavailable || s.hasWaited(r, patience):
		h.Refuse(r.id, refusal)
	default:
		return false
	}
	return true
}

// whyNotUse says why a query cannot use the auction that is served. That is not final while some feed
// announces the root that it names, since the quorum for another may be of voters that are dead or behind.
func (s *Server) whyNotUse(q Query, served *window.Auction) *auction.Refusal {
	refusal := q.mismatch(served.Opening)
	if refusal != nil && s.gossip.AnyStands(func(key auction.Key) bool {
		rival := s.window.Find(key)
		return key.Bare() == q.Key.Bare() && (!rival.IsOpen() || q.mismatch(rival.Opening) == nil)
	}) {
		return disputed
	}
	return refusal
}

// lastCall is the last moment at which a proposer is served.
func (s *Server) lastCall(slot auction.Slot) time.Duration {
	return s.host.SlotStart(slot) + s.host.Deadlines(slot).Header
}

// whyNotServe returns the reason, if any, why this relay cannot name an auction's winner.
func (s *Server) whyNotServe(slot auction.Slot, choice gossip.Choice) *auction.Refusal {
	switch stale := s.host.Now >= choice.FreshUntil; {
	case slot < max(s.window.Oldest(), s.host.Notices.Oldest()):
		return s.window.WhyOver(slot)
	case s.foreign(slot):
		return auction.OtherRoster
	case choice.Standing == tips.Abandoned:
		return auction.ParentGone
	case stale:
		return s.gossip.WhyStale()
	case choice.Standing == tips.Unvouched:
		return gossip.Unvouched
	case choice.Standing == tips.Disputed:
		return disputed
	}
	return nil
}

// Update answers whoever it now can, and announces new leaders. Call it on each
// tick, and whenever a register, a standing, freshness or proof may have changed.
func (s *Server) Update() {
	if len(s.waiting) > 0 {
		s.gossip.Visibility.Speak() // once for all, as many wait just when it is most work
		key, root := s.waiting[0].Key, s.waiting[0].root()
		choice := s.gossip.Choose(key, root)
		s.waiting = slices.DeleteFunc(s.waiting, func(r *request) bool {
			if r.Key != key || r.root() != root {
				key, root, choice = r.Key, r.root(), s.gossip.Choose(r.Key, r.root())
			}
			return s.answer(r, choice)
		})
	}
	s.gossip.AnswerProved()
	for _, a := range s.window.Auctions() {
		s.announceLeader(a)
	}
}

func (s *Server) announceLeader(a *window.Auction) {
	h := s.host
	if wait, pending := a.Register.NextChange(h.NetworkTime, h.Now); pending {
		h.WakeAt(h.Now + wait)
	}
	if wait, pending := a.Lanes().NextChange(h.NetworkTime, h.Now); pending {
		h.WakeAt(h.Now + wait)
	}
	winner, last := a.Lanes().Winner(a.Key, &a.Register, h.NetworkTime, h.Now), s.leaders[a.Key.Bare()]
	if register.Compare(winner, last) > 0 {
		if winner = s.provedUpTo(a, winner, last); winner == last {
			return
		}
	}
	if winner != nil && winner == last || winner == nil && !s.isNewlyVacant(a, last) {
		return
	}
	if _, served := s.servedUntil(a, auction.Hash{}); served {
		if s.leaders[a.Key.Bare()] = winner; winner == nil {
			vacancy := auction.Cut(a.Key, auction.PublicKey{}, 1)
			vacancy.Key, s.leaders[a.Key.Bare()] = a.Key, vacancy
			h.Emit(Vacant{Key: a.Key})
		} else {
			h.Emit(Leading{Bid: winner})
			s.Opinions.Leads(winner)
			s.gossip.Showed()
		}
	}
}

// provedUpTo returns the best bid that has won a date, from the last leader up to the one that is due. Voters may have heard of that too late to echo it yet.
func (s *Server) provedUpTo(a *window.Auction, due, last *auction.Bid) *auction.Bid {
	// No lower bid can be served here any more, so words that have stopped do not stop the stream.
	if isOutdated(a, last, s.host.Now-gossip.MaxStaleness) {
		return due
	}
	won := s.gossip.Visibility.Won(a.Key)
	if register.Compare(won, due) >= 0 {
		return due
	}
	// Words from before a cut may prove a bid that P2 has since ruled out.
	if s.gossip.SeekEchoes(dateOf(a, due)); register.Compare(won, last) > 0 && !a.Lanes().Replaced(won, s.host.Now) && !isOutdated(a, won, s.host.Now) {
		return won
	}
	return last
}

func isOutdated(a *window.Auction, bid *auction.Bid, at time.Duration) bool {
	return a.Register.Outdated(bid, at) || a.Lanes().Outdate(a.Key, bid, at)
}

// dateOf returns when a leader became visible.
func dateOf(a *window.Auction, leader *auction.Bid) time.Duration {
	held := &a.Register
	if leader.Replaceable() {
		held = a.Lanes().For(leader)
	}
	at, _ := held.Reaches(leader)
	return at
}

// servedUntil reports whether a query that names a root, or with zero none, would be served from an auction, and until when.
func (s *Server) servedUntil(a *window.Auction, root auction.Hash) (freshUntil time.Duration, served bool) {
	choice := s.gossip.Choose(a.Key, root)
	return choice.FreshUntil, choice.Auction == a && s.whyNotServe(a.Key.Slot, choice) == nil
}

// isNewlyVacant reports whether an empty auction may have lost a bid, which another relay or an earlier run may have announced.
func (s *Server) isNewlyVacant(a *window.Auction, last *auction.Bid) bool {
	if last != nil && last.Key != a.Key { // subscribers know only the parent hash, which a reorg has kept
		return true
	}
	if last.Replaceable() {
		return !last.IsCut()
	}
	return a.Lanes().AnyRests() || slices.ContainsFunc(a.Lanes().Live(), func(lane *register.Register) bool { return lane.Winner(s.host.NetworkTime, s.host.Now).Bid != nil })
}

// Waiting returns the number of queries in hand.
func (s *Server) Waiting() int { return len(s.waiting) }

// Forget drops what concerns the slots that have left the window.
func (s *Server) Forget() {
	maps.DeleteFunc(s.leaders, func(key auction.Key, _ *auction.Bid) bool { return key.Slot < s.window.Oldest() })
}

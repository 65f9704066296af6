package admission

import (
	"cmp"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

const (
	wantLife = 3 * wantRefresh
	// maxUnproven is how many of a builder's bids may have had a grant, at all the region's relays, and not yet be known to be valid.
	// A large one holds the others back for longer, so it counts as several.
	maxUnproven, unprovenBytes = 6, 1 << 19
	// maxUploads lets a better bid overtake an upload. More would only share the same cores.
	maxUploads = 2
	// haste is how many times sooner a bid is granted if it may be its slot's last.
	haste = 4
)

type want struct {
	message.Want
	from host.Route
	// at is when it was last heard, and since when it was first.
	at, since time.Duration
	// last is set if the offers have stopped since.
	last bool
}

func (w *want) precedes(other *want) bool {
	return cmp.Or(oneIf(w.Urgent)-oneIf(other.Urgent), w.Rank.Compare(&other.Rank)) > 0
}

// scheduler paces one region's bids. Any voter can be the scheduler, and two at
// once cost only bandwidth, so relays need not agree on which it is.
type scheduler struct {
	flights
	bar           func(auction.Key) *auction.Rank
	underway      func(auction.Key, *auction.Rank) bool
	strangersDisk *meter
	// wants has the auction that has waited longest first.
	wants []want
	// borrower sent the latest bid, and lent says whether it may send the next unasked. More would all launch as a burst opens.
	borrower roster.RelayID
	lent     bool
	// inUse is set if a relay has reported to this scheduler since its last loan. One that has been replaced sees no flights, and must not go on lending.
	inUse bool
	race  race
	way   way
	// floors says how well each region is placed, by its latest launches.
	floors [roster.MaxRegions]time.Duration
}

func (s *scheduler) onWant(from host.Route, m *message.Want) {
	latest := want{Want: *m, from: from, at: s.Now, since: s.Now}
	s.inUse = true
	at := slices.IndexFunc(s.wants, func(w want) bool { return w.from.Peer == from.Peer && w.Key == m.Key })
	switch {
	case !m.Valid && s.unproven(m.Rank.Builder) >= maxUnproven:
		s.answer(latest, message.Grant{Doubted: &m.Rank.Builder})
		return
	case at < 0:
		s.wants = append(s.wants, latest)
	case s.wants[at].Rank == m.Rank:
		s.wants[at].at, s.wants[at].Urgent = s.Now, m.Urgent
	default:
		s.wants[at] = latest
	}
	if !m.Replaceable {
		s.climb(m.Key, &m.Rank)
	}
	if m.Streaming && m.Key == s.race.key {
		s.betOnTheOpening()
	}
	if m.Probe {
		s.answer(latest, message.Grant{})
	}
	s.grant()
}

func (s *scheduler) answer(to want, grant message.Grant) {
	grant.Key, grant.StrangersOwe, grant.Pace = to.Key, s.strangersDisk.owed(s.Now), s.pace()
	s.Send(to.from, &grant)
}

func (s *scheduler) pace() message.Pace {
	pace := message.Pace{Gap: s.usualGap(), Crowded: s.Now < s.room.noneUntil, Backlog: s.Peers.Backlog()}
	if pace.Late = s.scarce(); !pace.Late {
		pace.Light, pace.Untimed = s.light(), !s.scales.known(s.Now)
	}
	return pace
}

func (s *scheduler) unproven(builder auction.PublicKey) (bids int) {
	for _, f := range s.list {
		if f.rank.Builder == builder && s.Now < f.lostAt && !f.proven && f.rank.Beats(s.bar(f.key)) {
			bids += 1 + f.bytes/unprovenBytes
		}
	}
	return bids
}

func (s *scheduler) onSent(from host.Route, m *message.Sent) {
	if s.correct(from.Peer, m); m.Heavy {
		s.noteHeavy()
	}
	if m.Starts() && !m.Replaceable {
		s.climb(m.Key, &m.Rank)
	}
	s.inUse = true
	s.wants = slices.DeleteFunc(s.wants, func(w want) bool { return w.from.Peer == from.Peer && w.Rank == m.Rank })
	if from.Peer != s.borrower {
		s.lend(false)
		s.borrower = from.Peer
	}
	s.grant()
}

func (s *scheduler) onReceipt(m *message.Receipt) {
	if s.held(m.Write, m.Receipt.Region) {
		s.grant()
	}
}

// grant lets the relay with an auction's best bid go ahead, if there is room. While nobody waits and
// little is in flight, it lends the next grant ahead, so that a bid in a quiet auction waits for no round trip.
func (s *scheduler) grant() {
	s.wants = slices.DeleteFunc(s.wants, func(w want) bool {
		return s.Now-w.at > wantLife || s.bar(w.Key).Beats(&w.Rank) || !w.Replaceable && s.underway(w.Key, &w.Rank)
	})
	s.forget()
	word := message.Way{Holds: s.holds(s.list)}
	next, _ := s.next(s.list)
	s.lend(s.uploads(s.list) == 0 && len(s.wants) == 0 && !s.scarce() && s.reached(max(next, s.betEnds())))
	best, found := s.ready(s.wants, s.list)
	// A stuck relay's bids hold back only those that are stuck.
	if stuck := s.stuck(); !found && len(stuck) > 0 {
		best, found = s.ready(
			slices.DeleteFunc(slices.Clone(s.wants), func(w want) bool { return slices.Contains(stuck, w.from.Peer) }),
			slices.DeleteFunc(slices.Clone(s.list), func(f *flight) bool { return slices.Contains(stuck, f.from) }))
	}
	if found {
		word.Ask, found = s.ask(&best)
	}
	if !found {
		s.say(word)
		return
	}
	s.wants = slices.DeleteFunc(s.wants, func(w want) bool { return w.Key == best.Key && w.from.Peer == best.from.Peer })
	// Auctions are served in rotation.
	slices.SortStableFunc(s.wants, func(a, b want) int { return oneIf(a.Key == best.Key) - oneIf(b.Key == best.Key) })
	s.launch(best.from.Peer, best.Key, best.Rank).hadWay = s.scarce()
	s.answer(best, message.Grant{Granted: true})
	s.grant() // for the timer
}

func (s *scheduler) lend(open bool) {
	if open != s.lent && (s.inUse || !open) {
		s.lent, s.inUse = open, s.inUse && !open
		s.Send(host.Direct(s.borrower), &message.Loan{Open: open, Pace: s.pace()})
	}
}

// reached is Due for a time that recedes while a flight is overdue, and would otherwise be closed in on by ever shorter waits.
func (s *scheduler) reached(at time.Duration) bool {
	return s.Now >= at || s.Due(max(at, s.Now+time.Millisecond))
}

// ready returns the best of some wants, if some flights leave room for it.
func (s *scheduler) ready(wants []want, inFlight []*flight) (_ want, found bool) {
	best, found := s.best(wants, inFlight)
	if !found || s.uploads(inFlight) >= maxUploads || s.holds(inFlight) {
		return best, false
	}
	next, hastened := s.next(inFlight)
	if next = max(next, s.yieldsUntil(&best)); best.last {
		next = hastened
	}
	return best, s.reached(next)
}

// best returns the best bid of the auction whose turn it is. A bid waits for a better one's upload and verdict, but never for a worse one's.
func (s *scheduler) best(wants []want, inFlight []*flight) (best want, found bool) {
	for _, w := range wants {
		if s.prospects.Stalled(w.Key) {
			w.Urgent = !s.prospects.Doubts(w.Key, &w.Rank.Builder)
		}
		if (!found || w.Key == best.Key && w.precedes(&best)) && !s.outranked(inFlight, w.Key, &w.Rank) && !s.awaitsVerdict(&w, inFlight) && !s.isFull(w.from.Peer, inFlight) {
			best, found = w, true
		}
	}
	return best, found
}

// awaitsVerdict keeps a grant from a bid that is about to be outbid. Its own wait has a limit too, or blocks that hang could hold it in turn.
func (s *scheduler) awaitsVerdict(w *want, inFlight []*flight) bool {
	return s.Now < w.since+uploadHold && s.onTrial(inFlight, w.Key, &w.Rank)
}

func oneIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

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
	// A large one holds the others back for longer, so it counts as several once it has failed or is overdue.
	maxUnproven, unprovenBytes = 6, 1 << 19
	// maxUploads lets a better bid overtake an upload. More would only share the same cores.
	maxUploads = 2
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
	// words has this region's own too.
	words [roster.MaxRegions]word
	// floors says how well each region is placed, until nextOrder.
	floors    [roster.MaxRegions]time.Duration
	nextOrder time.Duration
	// further is the cost of the copies that the region has sent again.
	further    meter
	heavyUntil time.Duration
	// A heavy bid has waited here since waitingSince, and last for room at shutAt. The region is out once it has left the empty window to a better one.
	waitingSince, shutAt time.Duration
	out, shut            bool
	// Other regions have urgent bids that wait for the window, until roundEnds. This one is served once it has had its turn in that round.
	roundEnds time.Duration
	served    bool
}

func (s *scheduler) onWant(from host.Route, m *message.Want) {
	latest := want{Want: *m, from: from, at: s.Now, since: s.Now}
	s.inUse = true
	at := slices.IndexFunc(s.wants, func(w want) bool { return w.from.Peer == from.Peer && w.Key == m.Key })
	switch unproven, _ := s.unproven(m.Rank.Builder); {
	case !m.Valid && unproven >= maxUnproven:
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
	if m.Streaming {
		s.onStream(m.Key)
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

// unproven counts a builder's launches that would lead if they were valid, and reports whether one has failed or is overdue.
func (s *scheduler) unproven(builder auction.PublicKey) (bids int, failed bool) {
	for _, f := range s.list {
		if f.rank.Builder == builder && s.Now < f.launchedAt+longestFlight && !f.proven && f.rank.Beats(s.bar(f.key)) {
			late := f.refused || s.Now >= f.overdueAt
			bids, failed = bids+1+f.bytes/unprovenBytes*oneIf(late), failed || late
		}
	}
	return bids, failed
}

func (s *scheduler) onSent(from host.Route, m *message.Sent) {
	if s.correct(from.Peer, m); m.Heavy {
		s.heavyUntil = s.Now + heavyMemory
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
	word := s.word()
	s.lend(len(s.wants) == 0 && !s.isHeavy() && s.uploads(s.list) == 0 && s.Due(s.race.streamUntil) && s.isOpen(s.list, false))
	best, found := s.best(s.wants, s.list)
	open := found && s.isOpen(s.list, best.last)
	// A stuck relay's bids hold back only those that are stuck.
	if stuck := s.stuck(s.list); !open && len(stuck) > 0 {
		others := slices.DeleteFunc(slices.Clone(s.list), func(f *flight) bool { return slices.Contains(stuck, f.from) })
		if w, waits := s.best(slices.DeleteFunc(slices.Clone(s.wants), func(w want) bool { return slices.Contains(stuck, w.from.Peer) }), others); waits {
			best, found, open = w, true, s.isOpen(others, w.last)
		}
	}
	if found && s.isHeavy() {
		ask := message.Ask{Key: best.Key, Rank: best.Rank, Urgent: best.Urgent && (!s.served || s.Due(s.roundEnds))}
		if !open || s.shut || s.waitingSince == host.Forever {
			s.shutAt = s.Now
		}
		s.shut = !open
		s.waitingSince, s.out = min(s.waitingSince, s.Now), s.out && open
		if open = open && s.goesFirst(&ask); !s.out {
			word.Waiting = ask
		}
	} else {
		s.waitingSince, s.out, open = host.Forever, false, open && !s.yields(&best)
	}
	if !open {
		s.say(word)
		return
	}
	s.wants = slices.DeleteFunc(s.wants, func(w want) bool { return w.Key == best.Key && w.from.Peer == best.from.Peer })
	// Auctions are served in rotation.
	slices.SortStableFunc(s.wants, func(a, b want) int { return oneIf(a.Key == best.Key) - oneIf(b.Key == best.Key) })
	s.launch(best.from.Peer, best.Key, best.Rank).alone, s.served = s.isHeavy(), true
	s.answer(best, message.Grant{Granted: true})
	s.grant() // for the timer
}

func (s *scheduler) lend(open bool) {
	if open != s.lent && (s.inUse || !open) {
		s.lent, s.inUse = open, s.inUse && !open
		s.Send(host.Direct(s.borrower), &message.Loan{Open: open, Pace: s.pace()})
	}
}

// isOpen reports whether some flights leave room for another. A bid that may be its slot's last waits for no gap.
func (s *scheduler) isOpen(inFlight []*flight, last bool) bool {
	return s.uploads(inFlight) < maxUploads && s.hasRoom(inFlight) && (last || s.Due(s.next(inFlight)))
}

// word returns what the other regions should know of this one's launches.
func (s *scheduler) word() message.Launches {
	m := message.Launches{Unstored: s.unstored(s.list)}
	m.Heavy = s.Now < s.heavyUntil
	for _, f := range s.list {
		m.Replaceable = m.Replaceable || f.replaceable && (s.awaited(f) || s.Now < f.believedUntil())
		// A valid bid is named until its Valid has surely been heard.
		believed := s.Now < f.believedUntil() && !f.replaceable && !s.doubts(f) || s.onTrial(f) || f.proven && !f.replaceable && s.Now < f.shippedAt+wantRefresh
		if !believed || f.key == m.Launched.Key && !f.rank.Beats(&m.Launched.Rank) {
			continue
		}
		if _, failed := s.unproven(f.rank.Builder); !failed {
			m.Launched = message.Ask{Key: f.key, Rank: f.rank}
		}
	}
	return m
}

// onLull hastens an auction's waiting bids, until a newer one tops them.
func (s *scheduler) onLull(m *message.Lull) {
	for i := range s.wants {
		s.wants[i].last = s.wants[i].last || s.wants[i].Key == m.Key
	}
	s.grant()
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
	return s.Now < w.since+uploadHold && slices.ContainsFunc(inFlight, func(f *flight) bool { return f.key == w.Key && f.rank.Beats(&w.Rank) && s.onTrial(f) })
}

func oneIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

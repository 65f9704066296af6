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
	maxUnproven = 6
	// maxBorrowers bounds the bids that can start unasked at once, whatever the region's size.
	maxBorrowers = 8
	// maxUploads lets a better bid overtake an upload. More would only share the same cores.
	maxUploads = 2
	// haste is how many times sooner a bid is granted if nothing tops it meanwhile.
	haste = 4
)

type want struct {
	message.Want
	from host.Route
	// at is when it was last heard, and since when it was first.
	at, since time.Duration
}

func (w *want) precedes(other *want) bool {
	return cmp.Or(oneIf(w.Urgent)-oneIf(other.Urgent), w.Rank.Compare(&other.Rank)) > 0
}

// scheduler paces one region's bids. Any voter can be the scheduler, and two at
// once cost only bandwidth, so relays need not agree on which it is.
type scheduler struct {
	flights
	bar           func(auction.Key) *auction.Rank
	strangersDisk *meter
	// wants has the auction that has waited longest first.
	wants []want
	// borrowers are the relays that sent the latest bids, and lent says whether they may send the next unasked.
	borrowers []roster.RelayID
	lent      bool
	// inUse is set if a relay has reported to this scheduler since its last loan. One that has been replaced sees an empty window, and must not go on lending it.
	inUse bool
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
	if m.Probe {
		s.answer(latest, message.Grant{})
	}
	s.grant()
}

func (s *scheduler) answer(to want, grant message.Grant) {
	grant.Key, grant.StrangersOwe, grant.Room = to.Key, s.strangersDisk.owed(s.Now), s.room.at(s.Now)
	s.Send(to.from, &grant)
}

func (s *scheduler) unproven(builder auction.PublicKey) (bids int) {
	for _, f := range s.list {
		if f.rank.Builder == builder && s.Now < f.lostAt && !f.proven && f.rank.Beats(s.bar(f.key)) {
			bids += 1 + f.bytes/windowBytes
		}
	}
	return bids
}

func (s *scheduler) onSent(from host.Route, m *message.Sent) {
	s.correct(from.Peer, m)
	s.inUse = true
	s.wants = slices.DeleteFunc(s.wants, func(w want) bool { return w.from.Peer == from.Peer && w.Rank == m.Rank })
	if !slices.Contains(s.borrowers, from.Peer) {
		s.borrowers = append(s.borrowers[max(len(s.borrowers)+1-maxBorrowers, 0):], from.Peer)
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
	s.wants = slices.DeleteFunc(s.wants, func(w want) bool { return s.Now-w.at > wantLife || s.bar(w.Key).Beats(&w.Rank) })
	s.refresh()
	bytes, uploads, changesAt := s.load(s.list)
	s.WakeAt(changesAt)
	calm := len(s.wants) == 0 && uploads == 0 && s.Due(s.restUntil) && bytes+max(s.usualBytes, launchBytes) <= windowAt(s.foreseen())
	if calm != s.lent && (s.inUse || !calm) {
		s.lent, s.inUse = calm, s.inUse && !calm
		s.Broadcast(s.borrowers, &message.Loan{Open: calm, Room: s.room.at(s.Now)})
	}
	if s.grantAmong(s.wants, s.list) {
		return
	}
	// A stuck relay's bids fill the window only for those that are stuck.
	if stuck := s.stuck(); len(stuck) > 0 {
		s.grantAmong(
			slices.DeleteFunc(slices.Clone(s.wants), func(w want) bool { return slices.Contains(stuck, w.from.Peer) }),
			slices.DeleteFunc(slices.Clone(s.list), func(f *flight) bool { return slices.Contains(stuck, f.from) }))
	}
}

// grantAmong grants the best of some wants, if some flights leave room for it.
func (s *scheduler) grantAmong(wants []want, inFlight []*flight) (granted bool) {
	bytes, uploads, _ := s.load(inFlight)
	best, found := s.best(wants, inFlight)
	// Waiting is for choosing among bids that top each other, so one that stays on top waits less.
	onTop := max(best.since, s.launchedAt) + max(gap(bytes, s.delay), s.foreseen())/haste
	if !found || uploads >= maxUploads || !s.Due(max(min(s.launchedAt+gap(bytes, s.foreseen()), onTop), s.restUntil)) {
		return false
	}
	s.wants = slices.DeleteFunc(s.wants, func(w want) bool { return w.Key == best.Key && w.from.Peer == best.from.Peer })
	// Auctions are served in rotation.
	slices.SortStableFunc(s.wants, func(a, b want) int { return oneIf(a.Key == best.Key) - oneIf(b.Key == best.Key) })
	s.launch(best.from.Peer, best.Key, best.Rank)
	s.answer(best, message.Grant{Granted: true})
	s.grant() // for the timer
	return true
}

// best returns the best bid of the auction whose turn it is. A bid waits for a better one's upload and verdict, but never for a worse one's.
func (s *scheduler) best(wants []want, inFlight []*flight) (best want, found bool) {
	for _, w := range wants {
		if (!found || w.Key == best.Key && w.precedes(&best)) && !s.outranked(inFlight, w.Key, &w.Rank) && !s.awaitsVerdict(&w, inFlight) {
			best, found = w, true
		}
	}
	return best, found
}

// awaitsVerdict keeps the window from a bid that is about to be outbid. Its own wait has a limit too, or blocks that hang could hold it in turn.
func (s *scheduler) awaitsVerdict(w *want, inFlight []*flight) bool {
	return s.Now < w.since+uploadHold && s.onTrial(inFlight, w.Key, &w.Rank)
}

func oneIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

package admission

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/freshness"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
)

const (
	// wantRefresh is how often a relay repeats itself to the scheduler, which forgets one that falls silent.
	wantRefresh = 30 * time.Millisecond
	wantLife    = 3 * wantRefresh
	// settled is how long a bid must go unbeaten to be taken for the last of its burst.
	settled = 20 * time.Millisecond
)

type want struct {
	message.Want
	from host.Route
	// at is when it was last heard, and since when it was first.
	at, since time.Duration
	// contested is set if it came while another bid for its auction was waiting.
	contested bool
}

// scheduler paces one region's bids. Any voter can be the scheduler, and two at
// once cost only bandwidth, so relays need not agree on which it is.
type scheduler struct {
	*host.Host
	bar func(auction.Key) *auction.Rank
	// wants has the auction that has waited longest first.
	wants []want
	// granted is the latest want that was.
	granted  message.Want
	inFlight inFlight
	race     race
}

func newScheduler(h *host.Host, bar func(auction.Key) *auction.Rank, transferTime func(bytes int) time.Duration) scheduler {
	return scheduler{
		Host: h, bar: bar, race: race{Host: h, rivalAt: freshness.Never},
		inFlight: inFlight{Host: h, transferTime: transferTime, grantedAt: freshness.Never, pacedFrom: freshness.Never},
	}
}

func (s *scheduler) onWant(from host.Route, m *message.Want) {
	if m.Probe {
		s.Send(from, &message.Grant{Key: m.Key, Late: s.inFlight.lateRegions()})
	}
	latest := want{Want: *m, from: from, at: s.Now, since: s.Now}
	latest.contested = slices.ContainsFunc(s.wants, func(w want) bool { return w.Key == m.Key && w.Rank != m.Rank })
	if at := slices.IndexFunc(s.wants, func(w want) bool { return w.from.Peer == from.Peer && w.Key == m.Key }); at >= 0 {
		if s.wants[at].Rank == m.Rank {
			latest.since, latest.contested = s.wants[at].since, s.wants[at].contested
		}
		s.wants[at] = latest
	} else {
		s.wants = append(s.wants, latest)
	}
	s.grant()
}

func (s *scheduler) onReceipt(m *message.Receipt) {
	if s.inFlight.receipt(m.Write.ID, m.Receipt.Region) {
		s.grant()
	}
}

// grant lets the relay with an auction's best bid go ahead, if there is room. Auctions are served in rotation.
func (s *scheduler) grant() {
	s.wants = slices.DeleteFunc(s.wants, func(w want) bool { return s.Now-w.at > wantLife || s.bar(w.Key).Beats(&w.Rank) })
	if len(s.wants) == 0 {
		return
	}
	var best want
	var others, beaten []want
	for i, w := range s.wants {
		switch {
		case i == 0:
			best = w
		case w.Key != best.Key:
			others = append(others, w)
		case w.Rank.Beats(&best.Rank):
			best, beaten = w, append(beaten, best)
		default:
			beaten = append(beaten, w)
		}
	}
	if at := s.dueAt(best); s.Now < at {
		// That time recedes while a bid is late, so waking for it exactly could spin.
		s.WakeAt(max(at, s.Now+time.Millisecond))
		return
	}
	s.wants, s.granted = slices.Concat(others, beaten), best.Want
	s.inFlight.granted()
	s.Send(best.from, &message.Grant{Key: best.Key, Granted: true, Late: s.inFlight.lateRegions()})
	if len(s.wants) > 0 {
		s.WakeAt(s.Now + leastSpacing)
	}
}

// dueAt returns when an auction's best bid may be granted, if nothing lands before.
func (s *scheduler) dueAt(best want) time.Duration {
	spacings := 1
	if best.contested {
		spacings = s.race.spacings()
	}
	// Pacing is for choosing among bids that overtake each other, so the last of a burst may go early.
	// One that is below the latest grant only seems to be the last, while that is being uploaded.
	early := best.since + settled
	if best.Key == s.granted.Key && !best.Rank.Beats(&s.granted.Rank) {
		early = host.Forever
	}
	return s.inFlight.roomAt(spacings, early)
}

// lead returns the best rank that waits for a grant or is being uploaded, or zero.
func (s *scheduler) lead(key auction.Key) (lead auction.Rank) {
	if s.granted.Key == key && s.Now-s.inFlight.grantedAt < leastSpacing {
		lead = s.granted.Rank
	}
	for _, w := range s.wants {
		if w.Key == key && s.Now-w.at <= wantLife && w.Rank.Beats(&lead) {
			lead = w.Rank
		}
	}
	return lead
}

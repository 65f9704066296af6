package admission

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/message"
)

// A stream of offers is streamOffers or more, at under streamSpacing on average. It has stopped once none has come for lullAfter.
const streamOffers, streamSpacing, lullAfter = 32, 2500 * time.Microsecond, 14 * time.Millisecond

// streamStart offers are enough to expect one.
const streamStart = 6

// stream is the offers for one auction that have come to this relay since its last lull.
type stream struct {
	offers      int
	first, last time.Duration
}

func (s *stream) add(now, silence time.Duration) {
	if now >= s.last+silence {
		*s = stream{first: now}
	}
	s.offers, s.last = s.offers+1, now
}

// flows reports whether there have been so many offers, and close enough together.
func (s *stream) flows(offers int) bool {
	return s.offers >= offers && s.last-s.first <= time.Duration(s.offers)*streamSpacing
}

// silence is longer on a slow network, whose builders and relays stall too.
func (a *Admission) silence() time.Duration { return max(lullAfter, a.pace.Gap/2) }

// tellOfLull tells the scheduler when a stream has stopped, since the region's best bid may then be the slot's last.
func (a *Admission) tellOfLull(q *queue) {
	s := &q.stream
	if !s.flows(streamOffers) || !a.Due(s.last+a.silence()) {
		return
	}
	*s = stream{}
	if !a.HeldUpWithin(a.silence()) { // or the offers may only be unread
		a.tellScheduler(&message.Lull{Key: q.key})
	}
}

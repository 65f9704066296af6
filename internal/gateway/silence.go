package gateway

import "time"

// silence is how long the gateway has listened for a relay in vain. A longer gap between two looks
// counts only in part: the gateway itself was held up, and the answer may lie unread in its socket.
type silence struct {
	lookedAt time.Time
	length   time.Duration
}

// look takes the time since the relay was last pinged or heard. It is due each checkEvery.
func (s *silence) look(now time.Time, unheard time.Duration) time.Duration {
	s.length, s.lookedAt = min(s.length+min(now.Sub(s.lookedAt), 2*checkEvery), unheard), now
	return s.length
}

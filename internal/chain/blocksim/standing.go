package blocksim

import (
	"sync"
	"time"
)

// restTime is how often one block gives a resting node its full time. A rest lapses if no block comes to do so
// within as long again, since nothing then shows that the node is still silent.
const restTime = time.Second

// rest is the state of a node that has let a block's full time run out, and has answered none since.
type rest struct {
	resting bool
	// stuck is set once it has answered a ping but not the block beside it, so that pings prove nothing.
	stuck bool
}

// standing is what is known of whether a node has hung.
type standing struct {
	mu                  sync.Mutex
	rest                rest
	answeredAt, retryAt time.Time
}

func (s *standing) answered() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.rest, s.answeredAt = rest{}, time.Now()
}

// missed notes that a question's time has run out. If the node has answered another meanwhile, only that block was slow.
func (s *standing) missed(q *question) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !q.resting && !s.answeredAt.After(q.askedAt) {
		s.rest.resting, s.rest.stuck, s.retryAt = true, s.rest.stuck || q.pinged, time.Now().Add(restTime)
	}
}

// next returns the node's state, as far as one more block is concerned.
func (s *standing) next() rest {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch now := time.Now(); {
	case now.Before(s.retryAt):
		return s.rest
	case now.Before(s.retryAt.Add(restTime)):
		s.retryAt = now.Add(timeout) // other blocks go by this one's result
	default:
		s.rest = rest{}
	}
	return rest{}
}

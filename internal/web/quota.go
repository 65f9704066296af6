package web

import (
	"sync"
	"sync/atomic"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Quota shares out something that is taken and given back, so that no one
// holder can have it all.
type Quota struct {
	what             string
	total, perHolder int
	refused          atomic.Uint64

	mu   sync.Mutex
	used int
	held map[string]int
}

func NewQuota(what string, total, perHolder int) *Quota {
	return &Quota{what: what, total: total, perHolder: perHolder, held: make(map[string]int)}
}

func (q *Quota) Take(holder string, amount int) error {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.held[holder]+amount > q.perHolder {
		q.refused.Add(1)
		return auction.Refuse(auction.Overloaded, "over the limit of %d %s for one sender", q.perHolder, q.what)
	}
	if q.used+amount > q.total {
		q.refused.Add(1)
		return auction.Refuse(auction.Overloaded, "the relay is at its limit of %d %s", q.total, q.what)
	}
	q.used += amount
	q.held[holder] += amount
	return nil
}

func (q *Quota) GiveBack(holder string, amount int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.used -= amount
	if q.held[holder] -= amount; q.held[holder] == 0 {
		delete(q.held, holder)
	}
}

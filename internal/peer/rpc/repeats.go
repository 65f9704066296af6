package rpc

import (
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// probeGap is the time between repeats to a peer that may only be slow, however many calls wait for it.
// It is under lastRetry, so that no one call takes every turn.
const probeGap = lastRetry / 2

// repeats keeps late calls from adding to the load that made them late. A request was probably
// lost if a later one has been answered. Otherwise it may well be in a queue, which its repeat would join.
type repeats struct {
	mu    sync.Mutex
	peers map[roster.RelayID]*record
}

// record has when the latest answered request was sent, and when the next probe may be.
type record struct{ answeredUpTo, probeAt time.Time }

func (r *repeats) of(peer roster.RelayID) *record {
	if r.peers == nil {
		r.peers = map[roster.RelayID]*record{}
	}
	if r.peers[peer] == nil {
		r.peers[peer] = &record{}
	}
	return r.peers[peer]
}

func (r *repeats) answered(peer roster.RelayID, sent time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if p := r.of(peer); sent.After(p.answeredUpTo) {
		p.answeredUpTo = sent
	}
}

// take returns zero if a late request may be repeated now, and otherwise the time until the next turn.
func (r *repeats) take(peer roster.RelayID, sent, now time.Time) (wait time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch p := r.of(peer); {
	case p.answeredUpTo.After(sent):
	case now.Before(p.probeAt):
		return p.probeAt.Sub(now)
	default:
		p.probeAt = now.Add(probeGap)
	}
	return 0
}

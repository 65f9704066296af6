package admission

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

const (
	// TurnInterval is the least time between two turns in one region. It bounds
	// the payloads copied when every bid beats the last, and is the longest that
	// the best bid waits while the links keep up.
	TurnInterval = 40 * time.Millisecond
	// WantRefresh is how often a relay repeats itself to the gate, which forgets
	// a relay that falls silent.
	WantRefresh = 30 * time.Millisecond
	wantLife    = 3 * WantRefresh
)

type want struct {
	relay roster.RelayID
	rank  auction.Rank
	at    time.Duration
}

// Gate paces one auction in one region. Any voter can be the gate, and two at
// once cost only bandwidth, so relays need not agree on which it is.
type Gate struct {
	Pace
	wants    []want
	turns    int
	lastTurn time.Duration
}

// Want records the best bid waiting at a relay.
func (g *Gate) Want(relay roster.RelayID, rank auction.Rank, now time.Duration) {
	g.wants = slices.DeleteFunc(g.wants, func(w want) bool { return w.relay == relay })
	g.wants = append(g.wants, want{relay: relay, rank: rank, at: now})
}

// Grant gives a turn to the relay with the best bid, unless bar beats that bid
// or the gate is still shut.
func (g *Gate) Grant(bar *auction.Rank, now time.Duration) (relay roster.RelayID, granted bool) {
	g.wants = slices.DeleteFunc(g.wants, func(w want) bool { return now-w.at > wantLife || bar.Beats(&w.rank) })
	if at, wanted := g.OpensAt(now); !wanted || now < at {
		return 0, false
	}
	relay = slices.MaxFunc(g.wants, func(a, b want) int { return a.rank.Compare(&b.rank) }).relay
	g.wants = slices.DeleteFunc(g.wants, func(w want) bool { return w.relay == relay })
	g.turns, g.lastTurn = g.turns+1, now
	return relay, true
}

// OpensAt returns when the next turn is due, if anybody wants one.
func (g *Gate) OpensAt(now time.Duration) (at time.Duration, wanted bool) {
	if g.turns == 0 || len(g.wants) == 0 {
		return now, len(g.wants) > 0
	}
	return g.lastTurn + g.Interval(now), true
}

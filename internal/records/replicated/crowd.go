package replicated

import (
	"errors"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/freshness"
)

// All followers want the voters at the same moments. If the voters are slow, a crowd that asks more
// of them keeps them slow for good. So its followers stop while gossip is stale, and come back one by one.
const (
	// mostUnrationed is the most followers that are not a crowd.
	mostUnrationed = 64
	// Turns are turnGap apart, and go round after so many.
	turnGap, turns = 2 * time.Millisecond, 1024
)

var errGivesWay = errors.New("this relay has lately lost touch with the voters, and is giving them time to recover")

// turn returns how much later than the first this relay may add to the voters' work.
func (t *Table) turn(view View) (_ time.Duration, inCrowd bool) {
	members, followers := view.Roster, 0
	for region := range members.Regions() {
		followers += len(members.Followers(region))
	}
	// A voter of the roster before may still be selling its slots.
	if followers <= mostUnrationed || members.Votes(t.config.Self) || view.Previous != nil && view.Previous.Votes(t.config.Self) {
		return 0, false
	}
	return time.Duration(t.config.Self%turns) * turnGap, true
}

func (t *Table) givesWay(view View) bool {
	g := t.config.Group
	turn, inCrowd := t.turn(view)
	if !inCrowd || g.Gossip == nil {
		return false
	}
	return g.absence.lasts(g.now(), turn, g.Gossip.Age() >= freshness.Limit)
}

// absence is a follower's wait for its turn. A further stall suspends it, since one that began it again could keep the last followers out for good.
type absence struct {
	mu           sync.Mutex
	left, lookAt time.Duration
}

func (a *absence) lasts(now, turn time.Duration, stale bool) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if !stale {
		a.left -= max(now-a.lookAt, 0)
	} else if a.left <= 0 {
		a.left = turn
	}
	a.lookAt = now
	return stale || a.left > 0
}

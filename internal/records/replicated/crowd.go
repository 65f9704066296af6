package replicated

import (
	"errors"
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
	if g.Gossip.Age() >= freshness.Limit {
		g.resumeAt.Store(int64(g.now() + turn))
		return true
	}
	return g.now() < time.Duration(g.resumeAt.Load())
}

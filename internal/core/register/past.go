package register

import (
	"sort"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Passes returns the time from which a lane is at a step that takes a bid's place.
func (r *Register) Passes(bid *auction.Bid) (at time.Duration, found bool) {
	i := sort.Search(len(r.steps), func(i int) bool { return compareTo(r.steps[i], bid) > 0 })
	if i == len(r.steps) {
		return 0, false
	}
	return r.steps[i].VisibleAt, true
}

package check

import (
	"fmt"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/lab/evidence"
	"github.com/tollgate-relay/tollgate/internal/lab/history"
)

// backInService judges the first header request that each restarted relay owed an
// answer. Among a whole run's requests, one slow restart would pass as the odd failure.
func backInService(x *evidence.Index, c *Check) {
	asks := evidence.InOrder(x.Asks, func(a *history.Ask) history.Time { return a.Sent })
	for _, restart := range x.Network.Restarts() {
		first := slices.IndexFunc(asks, func(ask *history.Ask) bool {
			return ask.Sent > restart.Fault.End && ask.Relay == restart.Relay && x.Owed(ask)
		})
		switch {
		case first < 0:
		case evidence.Answered(asks[first]):
			c.pass()
		default:
			c.miss(asks[first].Slot, fmt.Sprintf("%s was not serving %v after it restarted",
				restart.Relay, between(restart.Fault.End, asks[first].Sent)), restart.Fault, asks[first])
		}
	}
}

package status

import (
	"math"
	"time"

	"github.com/tollgate-relay/tollgate/internal/peer/transport"
)

const (
	// bearableLoss is the most for which P4 is promised.
	bearableLoss = 0.03
	// leastSample is so many packets that one unlucky run is no verdict.
	leastSample = 30
	// lossLasts is how long a verdict stands with no other, as when its peer has stopped.
	lossLasts = 30 * time.Second
)

// Loss is how the links from a region's relays lose packets on their way here.
type Loss struct {
	// Share is that of the worst link.
	Share float64  `json:"share"`
	From  []string `json:"from"`
}

// LossMeter judges the link from one peer. The zero value has seen no packet.
type LossMeter struct {
	// judged is the tally at the last verdict, and heavy how many in a row have found too much loss.
	judged   transport.Tally
	judgedAt time.Time
	heavy    int
	share    float64
}

// Update returns the share that is lost, or zero unless two samples in a row have lost more than chance explains.
// One would not do, as a burst can overflow a socket.
func (m *LossMeter) Update(now time.Time, tally transport.Tally) float64 {
	due := float64(tally.Due) - float64(m.judged.Due)
	lost, bearable := due-(float64(tally.Arrived)-float64(m.judged.Arrived)), bearableLoss*due
	switch {
	case due >= leastSample && lost > bearable+3*math.Sqrt(bearable)+1:
		*m = LossMeter{tally, now, m.heavy + 1, lost / due}
	case due >= leastSample && lost <= bearable, now.Sub(m.judgedAt) > lossLasts:
		*m = LossMeter{judged: tally, judgedAt: now}
	}
	if m.heavy < 2 {
		return 0
	}
	return m.share
}

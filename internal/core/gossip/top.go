package gossip

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/freshness"
	"github.com/tollgate-relay/tollgate/internal/core/host"
)

// wordsOverdue is later after a date than pushed words come to the farthest region.
const wordsOverdue = wordBeat * 3 / 4

// SeekEchoes asks a neighbour, once, for the words about a date if they are overdue. A push has probably been lost.
func (g *Gossip) SeekEchoes(date time.Duration) {
	h, v := g.host, g.voter
	if v == nil || h.Peers.ShortOfCPU(h.Now) {
		return
	}
	if due := h.Now + date - h.NetworkTime + wordsOverdue; h.Due(due) && v.soughtAt < due-wordsOverdue {
		if next, found := v.successor(); found {
			v.soughtAt = h.Now
			v.pullFor(date, host.Direct(next))
		}
	}
}

// Showed feeds the followers at once, since they wait for the words that have proved a top bid here.
func (g *Gossip) Showed() {
	if !g.host.Peers.ShortOfCPU(g.host.Now) {
		g.fedAt = freshness.Never
		g.feed()
	}
}

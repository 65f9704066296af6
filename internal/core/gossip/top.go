package gossip

import (
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/agreement"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
)

// wordsOverdue is later after a date than pushed words come to the farthest region.
const wordsOverdue = wordBeat * 3 / 4

const echoTries = 3

// pushEcho hands a new echo over while words are not pushed. The one whose turn it is may have stalled, so it tries the next too.
func (v *voter) pushEcho(isNew bool) {
	h := v.host
	if isNew && !h.Peers.ShortOfCPU(h.Now) {
		v.tries = echoTries
	} else if v.tries == 0 || !h.Due(v.nextBeat) {
		return
	}
	v.tries--
	v.nextBeat = h.After(wordBeat)
	v.handOver()
}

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

// Showed pushes to the followers the words that have proved a top bid here.
func (g *Gossip) Showed() {
	if len(g.downstream) > 0 && !g.host.Peers.ShortOfCPU(g.host.Now) {
		g.sendDownstream(&message.Said{Words: g.Visibility.Tell(agreement.Everyone)})
	}
}

package gossip

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/register"
)

// A voter's freshness for its own region is new just after a poll, and a whole round old just before
// the next. So it answers other regions' pulls just after. That costs no packets, and takes
// up to a round off their staleness.

// maxHeld is far more than one round's pulls from every other region.
const maxHeld = 256

// LongestHold is how long a pull waits for a poll or a feed.
const LongestHold = longestRound

type heldPull struct {
	from host.Route
	pull *message.Pull
	at   time.Duration
}

func (v *voter) pullPatiently(from host.Route) {
	if !v.mayPull(from) {
		return
	}
	pull := v.pullOf(from.Peer, register.TopStep)
	pull.Patient = true
	v.host.SendExactly(from, pull)
}

// hold keeps a pull for the next poll, unless there will be nobody to poll.
func (v *voter) hold(from host.Route, pull *message.Pull) bool {
	if _, linked := v.successor(); !linked || len(v.held) >= maxHeld {
		return false
	}
	v.held = append(v.held, heldPull{from: from, pull: pull, at: v.host.Now})
	if pull.Wants != nil {
		v.pollNeighbours()
	}
	return true
}

// replyToHeld dates the reply by the pull alone if the relay has been held up, since its beacon nodes' events may lie unread.
func (g *Gossip) replyToHeld(p heldPull, heldUp bool) {
	held := g.host.Now - p.at
	if heldUp {
		held = 0
	}
	g.reply(p.from, p.pull, held)
}

// release answers the pulls that came by a time.
func (v *voter) release(by time.Duration) {
	v.held = slices.DeleteFunc(v.held, func(p heldPull) bool {
		if p.at <= by {
			v.replyToHeld(p, v.host.CatchingUp())
		}
		return p.at <= by
	})
}

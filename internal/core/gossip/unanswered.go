package gossip

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// Rounds, polls for proof and news of unknown bids all send pulls, and send more when replies are late. A peer
// that is only behind would then fall further behind. So they share a bound on the pulls that it has yet to answer.
const (
	// maxUnanswered is more than the longest link holds.
	maxUnanswered = 12
	// probeBeat is how often a peer that owes so many is still pulled from, since they may all have been lost.
	probeBeat = 150 * time.Millisecond
)

// way is to a peer, by its own link or by any other.
type way struct {
	peer   roster.RelayID
	direct bool
}

// unanswered has when the latest pulls left by each way that no reply has overtaken.
type unanswered map[way][]time.Duration

// mayPull notes a pull that is about to leave, or reports that none should.
func (g *Gossip) mayPull(from host.Route) bool {
	w, now := way{from.Peer, from.Hop == from.Peer}, g.host.Now
	switch sent := g.unanswered[w]; {
	case len(sent) > 0 && sent[len(sent)-1] == now: // a search goes by several hops at once
	case len(sent) < maxUnanswered:
		g.unanswered[w] = append(sent, now)
	case now-sent[len(sent)-1] >= probeBeat:
		sent[len(sent)-1] = now
	default:
		return false
	}
	return true
}

// answered settles a pull, and those before it.
func (u unanswered) answered(peer roster.RelayID, asked time.Duration) {
	for _, w := range [...]way{{peer, true}, {peer, false}} {
		if sent := u[w]; len(sent) > 0 {
			u[w] = slices.DeleteFunc(sent, func(at time.Duration) bool { return at <= asked })
		}
	}
}

// A peer that can send but not hear lacks more with every pull. So its pulls are answered by lot, the less
// often the more that takes. No way is passed over for good, and one reply from anybody makes all the rest small again.
const (
	// A peer counts as deaf once it has missed so many replies, over so long.
	deafReplies, deafAfter = 4, 500 * time.Millisecond
	// spareSize is what its pull costs on average, in cuts, until the odds are longestOdds to one.
	spareSize, longestOdds = 32, 12
)

// unheard are the replies to a peer since its pulls last showed that one had come.
type unheard struct {
	asker
	since   time.Duration
	replies int
}

// isWorthSending notes a reply, or reports that it should be dropped.
func (g *Gossip) isWorthSending(to roster.RelayID, pull *message.Pull, state *message.State) bool {
	u, from := g.unheard[to], askerOf(host.Direct(to), pull)
	if u.asker != from || state.Written == nil {
		u = unheard{asker: from, since: g.host.Now}
	}
	u.replies++
	g.unheard[to] = u
	odds := min(sizeOfLanes(state)/spareSize, longestOdds)
	return u.replies <= deafReplies || g.host.Now-u.since < deafAfter || odds <= 1 || g.host.Random.IntN(odds) == 0
}

package gossip

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/freshness"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/notices"
	"github.com/tollgate-relay/tollgate/internal/core/register"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// Replies carry notices, so a relay is as fresh for those as for bids, with one exception. A voter
// may vouch for its votes while its tables are partial. Its tip says so, and it then does not count here.

// longestWrite is how long after a voter's answer a write to a table may still be confirmed.
const longestWrite = 5 * time.Second

// Uninformed refuses a header at a relay that is fresh for bids, and not for notices.
var Uninformed = auction.Refuse(auction.Unavailable, "too few voters have whole tables to be sure which builders are banned, and what the proposer has asked for")

// informed is how fresh a relay is for notices.
type informed struct {
	// informedAt is the instant as of which it has every notice that a quorum had stored.
	informedAt time.Duration
	// wholeSince has, by region and seat, when each voter was heard to be partial no more. That may be Never, or Forever.
	wholeSince [roster.MaxRegions][roster.MaxVotersPerRegion]time.Duration
	// whole is set once this voter's board has every notice that it has ever stored. No later loss of a table undoes that.
	whole bool
}

func newInformed() informed {
	i := informed{informedAt: freshness.Never}
	for region := range i.wholeSince {
		for seat := range i.wholeSince[region] {
			i.wholeSince[region][seat] = freshness.Never
		}
	}
	return i
}

// pullOf is NewPull for a known peer.
func (g *Gossip) pullOf(peer roster.RelayID, depth register.Depth) *message.Pull {
	pull := g.newPull(depth, g.lanesHeard[peer])
	pull.Notices = g.host.Notices.Known(peer)
	return pull
}

// mergeNotices reports whether this relay now has all of the sender's.
func (g *Gossip) mergeNotices(from host.Route, page notices.Page) (complete bool) {
	if g.host.Notices.Refuses(from.Peer, page) {
		return false
	}
	news, advanced := g.host.Notices.Merge(from.Peer, page)
	for _, n := range news {
		g.host.Emit(notices.Heard(n))
	}
	if page.More && advanced {
		pull := g.pullOf(from.Peer, g.depthFor(from.Peer))
		pull.Notices.Rest = true
		g.host.Send(from, pull)
	}
	return !page.More
}

// checkWhole also takes the word of a quorum of others, so that a table which cannot be refilled costs no vote.
func (g *Gossip) checkWhole() {
	if !g.whole && g.voter != nil {
		g.whole = g.informedAt > g.startedAt+longestWrite || g.host.TablesWhole(g.host.Roster)
		g.tips.SetPartial(!g.whole, g.host.Wall)
	}
}

// IsWhole reports whether this voter has every notice that it has ever stored, and those of the rosters before.
func (g *Gossip) IsWhole() bool { return g.whole }

// reckonInformed follows each change of freshness.
func (g *Gossip) reckonInformed() {
	h := g.host
	g.checkWhole()
	g.countOwnReply()
	var room [roster.MaxRegions]time.Duration
	times := room[:0]
	for region := range h.Roster.Regions() {
		times = append(times, g.informedBy(region))
	}
	g.informedAt = max(g.informedAt, freshness.NthLatest(times, h.Roster.Majority()))
	host.Assert(g.informedAt <= h.Now, "no relay is informed as of the future")
	h.Notices.Complete(g.informedAt)
	if g.informedAt > g.startedAt {
		g.clock.HeardQuorum(g.informedAt)
	}
}

// informedBy returns the instant as of which this relay has the notices of most of a region's voters, all of them whole.
func (g *Gossip) informedBy(region roster.Region) time.Duration {
	voters, at := g.host.Roster.Voters(region), g.freshness.Region(region, noSlot-1)
	wholeSince := g.wholeSince[region][:len(voters)]
	for seat, voter := range voters {
		if g.tips.IsPartial(voter) {
			wholeSince[seat] = host.Forever
		} else if wholeSince[seat] == host.Forever {
			wholeSince[seat] = g.host.Now
		}
	}
	if !wasPartial(slices.Max(wholeSince), at) {
		return at
	}
	var room [roster.MaxVotersPerRegion]time.Duration
	for seat, voter := range voters {
		if room[seat] = min(g.tips.HeardAt(voter), g.host.Now); wasPartial(wholeSince[seat], room[seat]) {
			room[seat] = freshness.Never
		}
	}
	return freshness.NthLatest(room[:len(voters)], len(voters)/2+1)
}

func wasPartial(since, at time.Duration) bool {
	ever := since != freshness.Never
	return ever && at < since
}

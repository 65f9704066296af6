package gossip

import (
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/freshness"
	"github.com/tollgate-relay/tollgate/internal/core/tips"
	"github.com/tollgate-relay/tollgate/internal/core/visibility"
	"github.com/tollgate-relay/tollgate/internal/core/window"
)

// A vote is for an auction's whole name, so one node's wrong attributes get no bid acknowledged while the
// others work. If they do not, the bid is acknowledged, and then no lower one is served in its place.

// Backs reports whether this voter may vote in an auction: its feed or a quorum's
// announces it, or its feed has had time to give other attributes and gives none.
func (g *Gossip) Backs(key auction.Key) bool {
	if g.tips.Announces(key) || g.tips.QuorumAnnounces(key) {
		return true
	}
	a := g.window.Find(key)
	missed, _ := g.tips.Missed(key) // no node repeats an announcement
	return a.IsOpen() && !g.tips.AnnouncesParent(key) && (missed || g.host.Due(a.OpenedAt+feedLag))
}

// Back must come before each vote.
func (g *Gossip) Back(key auction.Key) { g.tips.Back(key, g.host.Wall) }

// undercuts reports whether an auction's winner may be lower than a bid that was acknowledged for the same parent on other attributes.
// From Gloas on a proposer names its parent by the beacon root too.
func (g *Gossip) undercuts(a *window.Auction, fresh tips.Fresh) bool {
	return slices.ContainsFunc(g.window.Rivals(a.Key), func(rival *window.Auction) bool {
		top := rival.Register.Top()
		if rival == a || top == nil || g.host.PayloadDue(a.Key.Slot) > 0 && a.IsOpen() && rival.IsOpen() && rival.ParentRoot != a.ParentRoot {
			return false
		}
		// No request is answered as of a moment before the horizon.
		lowest := a.Register.Winner(visibility.Horizon(g.host.NetworkTime), freshness.Never).Bid
		return (lowest == nil || top.Rank.Beats(&lowest.Rank)) && g.tips.MayBeBacked(rival.Key, fresh) && !g.tips.IsSeenGone(rival.Key, fresh)
	})
}

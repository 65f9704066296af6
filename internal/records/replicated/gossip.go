package replicated

import (
	"context"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/notices"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// Gossip is the auction's own. It carries the records that bids and headers depend on, and proves them up to date.
type Gossip interface {
	// Post passes on a record that this relay obeys. It does not block.
	Post(notices.Notice)
	// Age returns how long ago this relay had every record that a quorum had stored.
	Age() time.Duration
	// Cover follows a write. It takes the records to any other quorum that still sells slots.
	Cover(context.Context, []notices.Notice) error
}

// Post does nothing for tables that have no Gossip.
func (g *Group) Post(n notices.Notice) {
	if g.Gossip != nil {
		g.Gossip.Post(n)
	}
}

// Cover does nothing for tables that have no Gossip.
func (g *Group) Cover(ctx context.Context, written []notices.Notice) error {
	if g.Gossip == nil {
		return nil
	}
	return g.Gossip.Cover(ctx, written)
}

// CountsAmong reports whether this copy may answer for a voter of a roster that sells slots.
func (t *Table) CountsAmong(members *roster.Roster) bool {
	view, err := t.InForce()
	return err == nil && (view.Roster.SameQuorums(members) || view.Previous != nil && view.Previous.SameQuorums(members)) && t.Counts() == nil
}

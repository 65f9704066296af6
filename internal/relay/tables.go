package relay

import (
	"context"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/membership"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/records/replicated"
)

// noticeBy is how long after a signed block was sent its answer may wait for the ledger.
const noticeBy = 500 * time.Millisecond

// shareTables has the tables go by the oldest roster in force, as its members do, even if this relay has yet to join.
func (r *Relay) shareTables(epochs []membership.Epoch) {
	self := r.setup.Self
	r.tables.SetView(replicated.View{
		Roster: epochs[0].Members, Proposed: epochs[0].From == membership.Undecided,
		Elect: slices.ContainsFunc(epochs, func(e membership.Epoch) bool { return e.Members.Votes(self.ID) && e.Keys[self.ID] == self.PeerKey }),
	})
}

// passOnWaiver lets the tables do without the voters that `tollgate recover` has named, at any relay.
func (r *Relay) passOnWaiver() {
	var gone []roster.RelayID
	r.driver.inspect(func(l *membership.Epochs, _ node.Time) { gone = l.Gone() })
	r.tables.Waive(gone)
}

// noticePublished tells a quorum that a block was published, so that its row outlives this relay.
func (r *Relay) noticePublished(ctx context.Context, bid *auction.Bid) {
	if err := r.ledger.Notice(ctx, bid); err != nil {
		r.log.Debug("no quorum has heard of a published block yet", "slot", bid.Key.Slot, "error", err)
	}
}

// awaitNotice holds a proposer's answer until a quorum has the notice, as long as the answer can still be in time.
func (r *Relay) awaitNotice(ctx context.Context, bid *auction.Bid, sent time.Time) {
	ctx, cancel := context.WithDeadline(ctx, sent.Add(noticeBy))
	defer cancel()
	r.noticePublished(ctx, bid)
}

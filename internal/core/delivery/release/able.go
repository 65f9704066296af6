package release

import (
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/message"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

var (
	noPublisher = auction.Refuse(auction.Unavailable, "neither this relay nor any voter has a working beacon node, so no block could be published")
	noVoucher   = auction.Refuse(auction.Unavailable, "Grandine could not show that a block is public if its relay died, and some quorum has no voter with another client that works")
	fewSigners  = auction.Refuse(auction.Unavailable, "no quorum of voters has both the builder's key and a working beacon node, so an envelope might not follow")
	fewVotes    = auction.Refuse(auction.Unavailable, "too few voters can write to their disks, so a signed block could not claim its slot")
)

// WhyNotDeliver says why a slot's header must not be signed just now. A proposer that is refused builds its own block.
// From Gloas on a signed bid is the co-op's debt, so it takes a quorum, which outlives the loss of any one relay.
func (d *Releaser) WhyNotDeliver(slot auction.Slot) *auction.Refusal {
	able := func(job message.Abilities) func(roster.RelayID) bool {
		return func(id roster.RelayID) bool { return d.Peers.Able(id, job, d.Now) }
	}
	stuck := able(message.StuckIn(slot))
	votes := func(id roster.RelayID) bool { return d.Peers.Able(id, message.Answers, d.Now) && !stuck(id) }
	switch {
	case d.Peers.AnyAble(message.StuckIn(slot), d.Now) && !d.Roster.IsQuorum(votes):
		return fewVotes
	case d.HasEnvelope(slot) && !d.Roster.IsQuorum(able(message.Publishes|message.SignsEnvelopes)):
		return fewSigners
	case !d.Node.FeedConnected() && !d.Peers.AnyAble(message.Publishes, d.Now):
		return noPublisher
	case !d.HasEnvelope(slot) && d.lacksVouchers():
		return noVoucher
	}
	return nil
}

// lacksVouchers reports whether a fault could leave a quorum with working nodes, but none that can vouch for a block. Relays ask only voters.
func (d *Releaser) lacksVouchers() bool {
	unvouching := func(id roster.RelayID) bool { return d.Peers.Able(id, message.Publishes|message.Unvouching, d.Now) }
	needed := d.Node.FeedConnected() && !d.Node.FeedVouches() || d.Peers.AnyAble(message.Publishes|message.Unvouching, d.Now)
	publishes := func(id roster.RelayID) bool { return d.Peers.Able(id, message.Publishes, d.Now) }
	return needed && (d.Roster.IsQuorum(unvouching) || !d.Roster.IsQuorum(publishes))
}

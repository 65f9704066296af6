package handover

import (
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// Once a successor is accepted, a lien needs its quorum too, and a header must not depend on that. So none is accepted
// while a pledged bid can be sold. From the first ballot on a voter takes no pledge, and backs nothing until
// those that it took are over. Storing a pledge and accepting a successor each need a quorum, and the two share a voter.

// Pledges is what the voter knows of the bids that it holds on collateral.
type Pledges interface {
	// Outstanding reports whether one may still be sold.
	Outstanding() bool
}

// Accepted reports whether a successor is known to have been.
func (h *Handover) Accepted() bool { return h.state.Accepted.To != 0 || h.state.Chosen.To != 0 }

// UnderWay reports whether a successor may be accepted, or may have been, with this relay's help.
func (h *Handover) UnderWay() bool {
	return h.Accepted() || h.state.Begun() && (h.backs.To != 0 || h.host.Self.Voter && !h.lapsed)
}

// backing returns the successor that a promise is to name.
func (h *Handover) backing() roster.Fingerprint {
	if h.state.Accepted.To != 0 {
		return h.state.Accepted.To // the disk may lack it, and the change must not seem given up
	}
	if h.backs.To == 0 || h.state.Begun() && h.pledges.Outstanding() {
		return 0
	}
	h.backedAt, h.lapsed = h.host.Now, false
	return h.backs.To
}

// noteLapse lets pledges resume after a change is given up. That takes every voter's word, since a leader accepts alone.
func (h *Handover) noteLapse() {
	h.lapsed = h.lapsed || !slices.ContainsFunc(h.host.Roster.AllVoters(), func(voter roster.RelayID) bool {
		p := h.promises[voter]
		return p == nil || p.Backs != 0 || p.Asked.At < h.backedAt+host.VoteExpiry
	})
}

package node

import (
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/host"
	"github.com/tollgate-relay/tollgate/internal/core/message"
)

// claim is a grow-only set of the signed blocks accepted for a slot. A voter
// votes for a block only while the set holds that block alone, and any two
// quorums share a voter, so at most one block gets a quorum.
//
// Claims are not synced to disk. A restarted voter would not trust its disk
// anyway: it learns them from a quorum, or never votes in that slot again.
type claim struct {
	slot auction.Slot
	// roots stops growing at two, since a third could change nothing.
	roots []auction.Hash
}

func (n *Node) claimedRoots(slot auction.Slot) []auction.Hash {
	for _, c := range n.claimed {
		if c.slot == slot {
			return c.roots
		}
	}
	return nil
}

func (n *Node) claims() (claimed []message.Claimed) {
	for _, c := range n.claimed {
		claimed = append(claimed, message.Claimed{Slot: c.slot, Roots: c.roots})
	}
	return claimed
}

func (n *Node) mergeClaim(claimed message.Claimed) {
	for _, root := range claimed.Roots {
		roots := n.claimedRoots(claimed.Slot)
		if claimed.Slot >= n.window.Oldest() && len(roots) < 2 && !slices.Contains(roots, root) {
			n.claimed = slices.DeleteFunc(n.claimed, func(c claim) bool { return c.slot == claimed.Slot })
			n.claimed = append(n.claimed, claim{slot: claimed.Slot, roots: append(slices.Clip(roots), root)})
		}
	}
}

// onClaim accepts the first signed block that a voter sees for a slot. Voters
// never judge lateness, as their clocks could split them.
func (n *Node) onClaim(from host.Route, m *message.Claim) {
	if !n.mayVote(m.Slot) {
		return
	}
	n.noteVote(m.Slot)
	if !m.Probe && len(n.claimedRoots(m.Slot)) == 0 {
		n.mergeClaim(message.Claimed{Slot: m.Slot, Roots: []auction.Hash{m.Root}})
	}
	n.Send(from, &message.ClaimVote{Asked: m.Asked, Claimed: message.Claimed{Slot: m.Slot, Roots: n.claimedRoots(m.Slot)}})
}

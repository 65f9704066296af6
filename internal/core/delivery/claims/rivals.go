package claims

import (
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/delivery/env"
)

// A payload that leaves for a block that then loses is given away. So a turn is contested once two blocks are known to bear its
// proposer's signature, whoever built them and wherever they were seen. Each may be known to another relay, so voters hear of the first.

// knowsAnother reports whether the proposer has signed some other block.
func (c Claim) knowsAnother(root auction.Hash) bool {
	other := func(known auction.Hash) bool { return known != root }
	return slices.ContainsFunc(c.signed, other) || slices.ContainsFunc(c.Roots, other)
}

func (c *Claim) addSigned(root auction.Hash) {
	if c.Contested = c.Contested || c.knowsAnother(root); len(c.signed) == 0 {
		c.signed = []auction.Hash{root}
	}
}

// Contest takes in proof that a turn has two blocks.
func (d *Book) Contest(t env.Turn) {
	if c := d.EditClaim(t); !c.Contested && t.Slot >= d.Window.Oldest() {
		c.Contested = true
		d.TellVoters(t)
		d.WakeAt(d.Now)
	}
}

// Compare contests a turn that has another block. It does not remember this one, which nodes may yet find invalid.
func (d *Book) Compare(t env.Turn, root auction.Hash) {
	if d.ClaimOf(t).knowsAnother(root) {
		d.Contest(t)
	}
}

// NoteSigned remembers a block that bears its proposer's signature. The voters need no telling of one that their own nodes will show them.
func (d *Book) NoteSigned(t env.Turn, root auction.Hash, tell bool) {
	d.Compare(t, root)
	c := d.EditClaim(t)
	isNews := len(c.signed) == 0
	if c.addSigned(root); isNews && tell && len(d.describeClaim(t).Signed) > 0 {
		d.TellVoters(t)
	}
}

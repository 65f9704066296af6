package courier

import (
	"maps"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/placement"
	"github.com/tollgate-relay/tollgate/internal/payload"
)

const (
	// Most builders seldom have a bid stored, and would use few of the transactions that went ahead for them.
	// So each valid bid earns its builder creditPerBid of sending ahead, up to maxCredit.
	creditPerBid, maxCredit = 128 << 10, 4 << 20
	maxCreditors            = 1024
)

// Credit notes that a listed builder's bid has entered here, and is valid.
func (c *Courier) Credit(builder auction.PublicKey) {
	for least := creditPerBid; len(c.credits) >= maxCreditors; least *= 2 {
		maps.DeleteFunc(c.credits, func(_ auction.PublicKey, credit int) bool { return credit <= least })
	}
	c.credits[builder] = min(c.credits[builder]+creditPerBid, maxCredit)
}

// ForwardAhead is Forward for transactions that no bid has yet, if their builder has the credit. It pays
// for them all, or what it has left would tell it how many of them a rival had sent.
func (c *Courier) ForwardAhead(slot auction.Slot, builder auction.PublicKey, to placement.Placement, pieces payload.Payload) (bytes int) {
	if len(to) == 0 || len(pieces) == 0 || c.credits[builder] < max(pieces.Size(), 1) {
		return 0
	}
	c.credits[builder] -= pieces.Size()
	return c.Forward(slot, to, pieces)
}

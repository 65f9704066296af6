package books

import (
	"fmt"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/stake"
	"github.com/tollgate-relay/tollgate/internal/ops/config"
)

// owedEpochs is for how long the chain may leave a bid in its builder's balance.
const owedEpochs = 4

// Balance is the chain's figure for the network's builders, after a slot.
type Balance struct {
	Slot  auction.Slot
	Stake stake.Gwei
	// Entered are the builders that the balance before it did not have, such as a spare that the members have moved to.
	Entered []Builder

	builders []Builder
}

// balances checks that the lines explain each change in the stake.
type balances struct {
	epoch auction.Slot
	// blindUntil is the slot up to which a missing page may have bids that are still owed.
	blindUntil auction.Slot
	// ahead were read after the last line that has come.
	ahead []Balance
	last  *Balance
	// recent are the bids that may not have left the balance, and wasOwed their sum at the last one.
	recent                   []Block
	wasOwed, spent, deposits stake.Gwei
}

// note takes a page's balance if that was read as the page became final, so that they come in order.
func (c *balances) note(page *Page) {
	if page.ReadAt < page.First+2*c.epoch {
		c.ahead = append(c.ahead, Balance{Slot: page.ReadAt, Stake: total(page.Builders), builders: page.Builders})
	}
}

func (c *balances) add(b Block) {
	if c.spent, c.deposits = c.spent+b.Bid, c.deposits+b.Deposit; b.Bid > 0 {
		c.recent = append(c.recent, b)
	}
}

// before returns the next balance from before a slot, once all of the blocks up to it have been added.
func (c *balances) before(slot auction.Slot) (now Balance, difference string, found bool) {
	if len(c.ahead) == 0 || c.ahead[0].Slot >= slot {
		return now, "", false
	}
	now, c.ahead = c.ahead[0], c.ahead[1:]
	c.recent = slices.DeleteFunc(c.recent, func(b Block) bool { return b.Slot+owedEpochs*c.epoch < now.Slot })
	var owed stake.Gwei
	for _, b := range c.recent {
		owed += b.Bid
	}
	if c.last != nil {
		now.Entered = slices.DeleteFunc(slices.Clone(now.builders), func(b Builder) bool {
			return slices.ContainsFunc(c.last.builders, func(old Builder) bool { return old.Key == b.Key })
		})
	}
	if c.last != nil && c.last.Slot >= c.blindUntil {
		// Any of the deposits may be part of what those builders brought.
		brought := total(now.Entered)
		least, most, out := c.last.Stake+max(c.deposits, brought), c.last.Stake+c.deposits+brought, now.Stake+c.spent
		switch {
		case least > out+c.wasOwed:
			difference = fmt.Sprintf("at least %s ETH has left the stake since slot %d with no bid, as in an exit", config.InEther(least-out-c.wasOwed), c.last.Slot)
		case out > most+owed:
			difference = fmt.Sprintf("the stake has at least %s ETH more than its deposits and bids since slot %d explain", config.InEther(out-most-owed), c.last.Slot)
		}
	}
	c.last, c.wasOwed, c.spent, c.deposits = &now, owed, 0, 0
	return now, difference, true
}

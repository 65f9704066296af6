package beacon

import (
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Consult gives the client network time, which must take no lock.
func (c *Client) Consult(networkTime func() time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.networkTime = networkTime
}

// SlotNow returns the slot in progress by two of three: this relay's clock, network time and its best node. Any one may be wrong.
func (c *Client) SlotNow() auction.Slot {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.slotNow()
}

func (c *Client) slotNow() auction.Slot {
	own := c.network.SlotAt(time.Now())
	if c.networkTime == nil {
		return own
	}
	agreed, best := c.network.SlotAt(c.networkTime()), ranked(c.feeds)[0]
	if !best.Connected {
		return agreed
	}
	slots := []auction.Slot{own, agreed, max(best.HeadSlot(), max(best.Latest(), 1)-1)}
	slices.Sort(slots)
	return slots[1]
}

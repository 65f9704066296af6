package beacon

import (
	"context"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// CheckProposer refuses unless a validator proposes a slot. Clients ask as soon as their own nodes name them,
// so it waits while the duties lack the slot or may be another branch's. It is unavailable if ctx ends first.
func (c *Client) CheckProposer(ctx context.Context, slot auction.Slot, validator auction.PublicKey) error {
	for {
		c.CatchUp()
		news, err := c.checkProposer(slot, validator)
		if news == nil {
			return err
		}
		select {
		case <-news:
		case <-ctx.Done():
			return auction.Refuse(auction.Unavailable, "this relay does not know yet who proposes slot %d", slot)
		}
	}
}

// checkProposer returns a channel to wait on if it cannot tell.
func (c *Client) checkProposer(slot auction.Slot, validator auction.PublicKey) (news <-chan struct{}, refusal error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	named := func(r reading) (_ auction.PublicKey, found bool) {
		if i := slices.IndexFunc(r.duties, func(d Duty) bool { return d.Slot == slot }); i >= 0 {
			return r.duties[i].Proposer, true
		}
		return auction.PublicKey{}, false
	}
	if proposer, found := named(c.bestDuties()); found && proposer == validator {
		return nil, nil
	}
	// A lender does not say how old its duties are, so only these nodes' word refuses for good.
	doubted := false
	for _, f := range c.feeds {
		switch proposer, found := named(f.believed); {
		case !c.givesDuties(f) || !found:
		case proposer == validator:
			return nil, nil
		case f.doubted:
			doubted = true
		default:
			refusal = auction.Refuse(auction.WrongProposer, "the proposer of slot %d is %s", slot, proposer)
		}
	}
	if refusal != nil && !doubted {
		return nil, refusal
	}
	if c.newDuties == nil {
		c.newDuties = make(chan struct{})
	}
	return c.newDuties, nil
}

// announceDuties must be called under the lock.
func (c *Client) announceDuties() {
	if c.newDuties != nil {
		close(c.newDuties)
		c.newDuties = nil
	}
}

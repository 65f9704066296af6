package beacon

import (
	"context"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Duty says who proposes in a slot.
type Duty struct {
	Slot     auction.Slot
	Index    uint64
	Proposer auction.PublicKey
	// DependentRoot is the block that decided the duty. From Gloas on it is the one that proposers' preferences name.
	DependentRoot auction.Hash
}

// reading is the duties of an epoch and the next, and when a node gave them.
type reading struct {
	duties []Duty
	at     time.Time
}

// Duties returns the proposers of an epoch and the next, as last heard. The caller must not modify the result.
func (c *Client) Duties() []Duty { return c.latestDuties().duties }

// CurrentDuties is Duties, unless those were heard too long ago to be this epoch's and the next's.
func (c *Client) CurrentDuties() ([]Duty, error) {
	r, n := c.latestDuties(), c.network
	if len(r.duties) == 0 || !c.isRecent(r) && n.Epoch(r.duties[0].Slot) != n.Epoch(n.SlotAt(time.Now())) {
		return nil, auction.Refuse(auction.Unavailable, "no beacon node, at this relay or any in reach, has said who proposes in this epoch")
	}
	return r.duties, nil
}

// OwnDuties returns those that one of these nodes has just given, or nil.
func (c *Client) OwnDuties() []Duty {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.ownDuties().duties
}

// Borrow takes another relay's OwnDuties, to go by while this one has none.
func (c *Client) Borrow(duties []Duty) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.borrowed = reading{duties, time.Now()}
}

// isRecent allows for one poll that fails.
func (c *Client) isRecent(r reading) bool { return time.Since(r.at) < c.network.SlotDuration*5/8 }

func (c *Client) ownDuties() reading {
	for _, f := range ranked(c.feeds) {
		if r := (reading{f.duties, f.dutiesAt}); len(r.duties) > 0 && f.unfit == nil && c.isRecent(r) {
			return r
		}
	}
	return reading{}
}

func (c *Client) latestDuties() reading {
	c.mu.Lock()
	defer c.mu.Unlock()
	if own := c.ownDuties(); own.duties != nil {
		return own
	}
	latest := c.borrowed
	for _, f := range c.feeds {
		if len(f.duties) > 0 && f.dutiesAt.After(latest.at) {
			latest = reading{f.duties, f.dutiesAt}
		}
	}
	return latest
}

// keepDuties polls, as duties can change with any new head. An auction does not
// wait for it: the attributes name the proposer.
func (f *follower) keepDuties(ctx context.Context) {
	var this, next []Duty
	for n := f.network; ; {
		epoch := n.Epoch(n.SlotAt(time.Now()))
		pause := min(n.SlotDuration/4, time.Until(n.SlotStart(auction.Slot((epoch+1)*n.SlotsPerEpoch))))
		if err := f.refreshDuties(ctx, &this, &next); err != nil {
			f.logger.Debug("cannot read the proposer duties", "node", f.feed.node.name, "error", err)
			pause = retryDelay
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(pause):
		case <-f.feed.dutiesDue:
		}
	}
}

func (f *follower) refreshDuties(ctx context.Context, this, next *[]Duty) error {
	f.mu.Lock()
	unfit, rebranched := f.feed.unfit, f.feed.rebranched
	f.feed.rebranched = false
	f.mu.Unlock()
	if rebranched {
		*next = nil
	}
	if unfit != nil {
		return unfit
	}
	slot := f.network.SlotAt(time.Now())
	epoch := f.network.Epoch(slot)
	duties, err := f.feed.node.duties(ctx, f.network, epoch)
	if err != nil {
		return err
	}
	// The next epoch's can cost the node an epoch transition each time, so they are
	// read again only if they may have changed, or their first slot is on sale.
	if len(*next) == 0 || !slices.Equal(duties, *this) || f.network.Epoch(slot+1) > epoch {
		*next, _ = f.feed.node.duties(ctx, f.network, epoch+1) // not every client will say
	}
	*this = duties
	f.update(func() { f.feed.duties, f.feed.dutiesAt = slices.Concat(*this, *next), time.Now() })
	return nil
}

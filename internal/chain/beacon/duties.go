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

// CurrentDuties is Duties, unless those were heard too long ago to be this epoch's and the next's, or lack the slot on sale.
func (c *Client) CurrentDuties() ([]Duty, error) {
	r, n := c.latestDuties(), c.network
	now := c.SlotNow()
	if len(r.duties) == 0 || !c.isRecent(r) && n.Epoch(r.duties[0].Slot) != n.Epoch(now) || r.duties[len(r.duties)-1].Slot <= now {
		return nil, auction.Refuse(auction.Unavailable, "no beacon node, at this relay or any in reach, has said who proposes in the coming slots")
	}
	return r.duties, nil
}

// OwnDuties returns those that one of these nodes has just given, or nil, and whether they have the next epoch's.
func (c *Client) OwnDuties() (_ []Duty, whole bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	own := c.ownDuties()
	return own.duties, c.isWhole(own)
}

// Borrow takes another relay's OwnDuties, to go by while this one has none as good. It reports whether they have the next epoch's.
func (c *Client) Borrow(duties []Duty) (whole bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	lent := reading{duties, time.Now()}
	if c.isWhole(lent) || !c.isWhole(c.borrowed) {
		c.borrowed = lent
		c.announceDuties()
	}
	return c.isWhole(lent)
}

// isRecent allows for one poll that fails.
func (c *Client) isRecent(r reading) bool {
	return len(r.duties) > 0 && time.Since(r.at) < c.network.SlotDuration*5/8
}

// isWhole reports whether a reading is recent and has both its epochs.
func (c *Client) isWhole(r reading) bool {
	return c.isRecent(r) && c.network.Epoch(r.duties[len(r.duties)-1].Slot) > c.network.Epoch(r.duties[0].Slot)
}

func (c *Client) givesDuties(f *feed) bool {
	return f.unfit == nil && f.Connected && c.isRecent(f.believed)
}

func (c *Client) ownDuties() (best reading) {
	for _, f := range ranked(c.feeds) {
		switch {
		case !c.givesDuties(f):
		case c.isWhole(f.believed):
			return f.believed
		case best.duties == nil:
			best = f.believed
		}
	}
	return best
}

func (c *Client) latestDuties() reading {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.bestDuties()
}

func (c *Client) bestDuties() reading {
	own, latest := c.ownDuties(), c.borrowed
	if c.isWhole(own) || own.duties != nil && !c.isWhole(latest) {
		return own
	}
	if c.isWhole(latest) {
		return latest
	}
	for _, f := range c.feeds {
		if len(f.believed.duties) > 0 && f.believed.at.After(latest.at) {
			latest = f.believed
		}
	}
	return latest
}

// keepDuties polls, as duties can change with any new head. An auction does not
// wait for it: the attributes name the proposer.
func (f *follower) keepDuties(ctx context.Context) {
	var this, next []Duty
	for n := f.network; ctx.Err() == nil; {
		slot, pause := f.SlotNow(), n.SlotDuration/4
		if err := f.refreshDuties(ctx, slot, &this, &next); err != nil {
			f.logger.Debug("cannot read the proposer duties", "node", f.feed.node.name, "error", err)
			pause = retryDelay
		} else if len(next) == 0 && time.Since(n.SlotStart(auction.Slot(n.Epoch(slot)*n.SlotsPerEpoch))).Abs() < pause/2 {
			pause = min(pause, retryDelay) // the node's clock may still be in the last epoch
		}
		f.restFromDuties(ctx, slot, pause)
	}
}

// restFromDuties ends early once a slot's epoch is over by SlotNow, which no one clock foretells.
func (f *follower) restFromDuties(ctx context.Context, slot auction.Slot, pause time.Duration) {
	var glances <-chan time.Time
	epoch, rested := f.network.Epoch(slot), time.After(pause)
	if f.network.Epoch(slot+1) > epoch {
		glances = time.Tick(10 * time.Millisecond)
	}
	for f.network.Epoch(f.SlotNow()) == epoch {
		select {
		case <-glances:
			continue
		case <-ctx.Done():
		case <-rested:
		case <-f.feed.dutiesDue:
		}
		return
	}
}

func (f *follower) refreshDuties(ctx context.Context, slot auction.Slot, this, next *[]Duty) error {
	f.mu.Lock()
	unfit, following, rebranched := f.feed.unfit, f.feed.Connected && !f.feed.isStalled(f.slotNow()), f.feed.rebranched
	f.feed.rebranched = false
	f.mu.Unlock()
	if rebranched || !following {
		*next = nil
	}
	if unfit != nil {
		return unfit
	}
	epoch := f.network.Epoch(slot)
	duties, err := f.feed.node.duties(ctx, f.network, epoch)
	if err != nil {
		return err
	}
	if !slices.Equal(duties, *this) {
		*this, *next = duties, nil
	}
	// The next epoch's can cost the node an epoch transition each time, so they are
	// read again only if they may have changed, or their first slot is on sale.
	if following && (len(*next) == 0 || f.network.Epoch(slot+1) > epoch) {
		if later, err := f.feed.node.duties(ctx, f.network, epoch+1); err == nil { // not every client will say
			*next = later
		}
	}
	f.update(func() {
		// A node that has stalled still answers, from an old state.
		if f.feed.duties = slices.Concat(*this, *next); following {
			f.feed.believed, f.feed.doubted = reading{f.feed.duties, time.Now()}, f.feed.rebranched
			f.announceDuties()
		}
	})
	return nil
}

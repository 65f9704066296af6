package ledger

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"sync"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/payload/store"
)

// A folder that is new or a copy has not seen the slots since it was last in use, and repair can bring only the bids
// that some disk still has. So its voter vouches for none of those slots until the voters that do have met every
// quorum. If they cannot, as when a quorum was lost at once, the slot is closed without proof.

// unseenKey has those slots.
var unseenKey = []byte("UNSEEN")

// unseenSlots is what a folder keeps of them.
type unseenSlots struct {
	Slots spans
	// Founding is set while the network may be new, and those slots therefore empty.
	Founding bool `json:",omitempty"`
}

type unseen struct {
	mu sync.Mutex
	unseenSlots
	// sinceUse is those of them that this run began without, if its folder is an old one.
	sinceUse span
	// losses counts the times that slots were added, and damage is the store's as of the last look.
	losses uint64
	damage store.Losses
	// judged is set while none of them waits for repair or for a voter.
	judged bool
}

func (u *unseen) add(slots span) {
	u.Slots, u.losses, u.judged = spansOf(append(u.Slots, slots)...), u.losses+1, false
}

func (l *Ledger) openUnseen() error {
	c, u := &l.config, &l.unseen
	newest, _, err := c.Store.SlotBefore(c.Closed() + openSlots + 1)
	if newest > 0 { // or else the bids may have gone without the other files
		newest = max(newest, c.LastOnSale)
	}
	// The slot before the newest was still taking bids.
	u.sinceUse = span{max(newest, 1) - 1, l.firstUnsold()}
	_, unread := l.readClaim(unseenKey, &u.unseenSlots)
	if err := errors.Join(err, unread); err != nil || !c.Copied {
		return err
	}
	u.Founding = c.MayBeFounding && newest == 0
	return l.Doubt()
}

func (l *Ledger) firstUnsold() auction.Slot {
	if l.config.FirstUnsold == nil {
		return l.config.Closed() + openSlots
	}
	return l.config.FirstUnsold()
}

// Doubt says that this run began on an old folder. It returns once a restart would know that too.
func (l *Ledger) Doubt() error {
	u := &l.unseen
	u.mu.Lock()
	defer u.mu.Unlock()
	u.add(u.sinceUse)
	return l.saveUnseen()
}

// saveUnseen is called under the lock.
func (l *Ledger) saveUnseen() error {
	next, err := json.Marshal(l.unseen.unseenSlots)
	stored, unread := l.table.claim(unseenKey)
	if err = errors.Join(err, unread); err != nil || slices.Equal(stored, next) || stored == nil && len(l.unseen.Slots) == 0 {
		return err
	}
	return l.table.setClaim(unseenKey, stored, next)
}

// unseenNow brings them up to date, and returns them with the count of losses.
func (l *Ledger) unseenNow() (unseenSlots, uint64) {
	u := &l.unseen
	u.mu.Lock()
	defer u.mu.Unlock()
	// A pack that only ends early is left out, since a power cut during a write leaves the same at every holder.
	if found := l.config.Store.Losses(); found.Times != u.damage.Times {
		if found.Last == lastSlot || found.Dropped != u.damage.Dropped {
			u.add(span{found.First, min(found.Last, max(l.firstUnsold(), 1)-1) + 1})
		}
		u.damage = found
	}
	if u.Founding && l.book.Counts() == nil {
		// A network that has run has closed some slot. One that has not may still have lost every disk, long ago.
		closed, _, err := l.book.contents()
		if u.Founding = err != nil; err == nil && len(closed) == 0 {
			u.Slots = u.Slots.within(span{0, l.keepFrom()})
		}
	}
	return u.unseenSlots, u.losses
}

func (l *Ledger) keepFrom() auction.Slot {
	if l.config.KeepFrom == nil {
		return 0
	}
	return l.config.KeepFrom(l.config.Closed())
}

// awaitsWord reports whether another voter's wipe could cost a slot its proof.
func (l *Ledger) awaitsWord() bool {
	now, _ := l.unseenNow()
	l.unseen.mu.Lock()
	defer l.unseen.mu.Unlock()
	return len(now.Slots) > 0 && !l.unseen.judged
}

// reviewUnseen strikes off the slots that others vouch for, and those that have been given up.
func (l *Ledger) reviewUnseen(ctx context.Context) (err error) {
	now, losses := l.unseenNow()
	left, judged := now.Slots, false
	if len(left) > 0 && !now.Founding && l.votes() && l.hasAllBids() && l.isRepaired() {
		left, judged, err = l.stillUnseen(ctx, left)
	}
	_, _ = l.unseenNow() // for damage meanwhile
	u := &l.unseen
	u.mu.Lock()
	defer u.mu.Unlock()
	if err == nil && u.losses == losses && !now.Founding {
		u.Slots, u.judged = left, judged
	}
	return errors.Join(err, l.saveUnseen())
}

func (l *Ledger) stillUnseen(ctx context.Context, slots spans) (left spans, judged bool, _ error) {
	heard, err := l.sound(ctx, slots)
	if err != nil {
		return slots, false, nil //nolint:nilerr // no quorum yet, which the status shows
	}
	var givenUp auction.Slot
	judged = true
	for _, s := range slots {
		for _, part := range heard.parts(s) {
			verdict := heard.verdict(part.First)
			if verdict == nil || part.First < heard.marks().Horizon {
				continue
			}
			// The mark covers all earlier slots too, so they must have had their chance.
			if gaps, err := l.gapsIn(span{0, part.End}); err == nil && len(gaps) == 0 && errors.Is(verdict, errExpired) {
				givenUp = part.End
			} else {
				left, judged = left.followedBy(part), judged && errors.Is(verdict, errExpired)
			}
		}
	}
	if givenUp > 0 {
		// Voters that come later must not vouch for them either.
		if err = l.proveAgain(ctx); err == nil {
			err = l.write(ctx, [][]byte{deletions{lapsed: givenUp}.encode()})
		}
	}
	return left, judged, err
}

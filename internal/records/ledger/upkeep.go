package ledger

import (
	"context"
	"errors"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

const (
	// fileBids is how many bids are checked against the book in one step.
	fileBids = 2048
	// sparePercent is the share of the disk below which retention waits for no record.
	sparePercent = 5
	// askSlots is how often a follower that once voted asks for the horizon.
	askSlots = 16
)

// tend adds to the book the bids that it lacks, deletes what has expired, and reports whether there may be more to do.
func (l *Ledger) tend(ctx context.Context) (more bool, err error) {
	l.hasAllBids()
	err = errors.Join(l.tellDeletions(ctx), l.book.dropExpired(), l.checkEarlier(l.earlier.Load()))
	closed, _, unread := l.book.contents()
	if unread != nil {
		return false, errors.Join(err, unread)
	}
	horizon, votes := auction.Slot(l.book.horizon.Load()), l.votes()
	if closed = spansOf(append(slices.Clone(closed), span{0, horizon})...); !votes {
		closed = closed.within(span{0, horizon}) // what it had as a voter may no longer be anywhere else
	}
	moreOld, undropped := l.dropEarlier(ctx, closed, horizon)
	if !votes {
		closed = spans{{0, l.settledBelow()}}
	}
	more, unfiled := l.file(ctx, closed)
	if !more && unfiled == nil {
		l.expirable.Store(uint64(closed.gaps(span{l.config.Store.ExpiredBelow(), lastSlot})[0].First))
	}
	l.behind.Store(votes && len(closed.gaps(l.older())) > 0)
	return more || moreOld, errors.Join(err, undropped, unfiled)
}

// file sees that the book has some of the stored bids of closed slots. One that it lacks was never acknowledged, or came from a backup.
func (l *Ledger) file(ctx context.Context, closed spans) (more bool, _ error) {
	disk := l.config.Store
	for _, s := range closed.within(span{l.earlier.Load().End, lastSlot}) {
		refs, err := disk.Unlisted(s.First, s.End-1, fileBids)
		if err != nil {
			return false, err
		} else if len(refs) == 0 {
			continue
		}
		rows, err := l.rowsOf(refs)
		if err == nil {
			err = l.write(ctx, l.book.newsIn(rows))
		}
		if err == nil {
			err = disk.Listed(refs)
		}
		if err != nil || len(refs) == fileBids {
			return err == nil, err
		}
	}
	return false, nil
}

// Pending is 1 while this voter's book lacks a slot that should have been closed by now, or it cannot vouch for an open one yet.
func (l *Ledger) Pending() int {
	if l.votes() && (l.behind.Load() || l.awaitsWord()) {
		return 1
	}
	return 0
}

// Expirable lowers the slot before which retention would delete bids, so that none goes before the book has its slot.
// A disk that is nearly full does not wait.
func (l *Ledger) Expirable(before auction.Slot) auction.Slot {
	disk := l.config.Store
	if space := disk.Space(); !disk.Writable() || space.Free < space.Total/100*sparePercent {
		return before
	}
	return min(before, max(auction.Slot(l.expirable.Load()), disk.ExpiredBelow()))
}

// wish returns the slot before which this relay's settings keep no record.
func (l *Ledger) wish() auction.Slot {
	before := l.config.Store.KeepsFrom()
	if l.config.TraceSlots != nil {
		before -= min(before, l.config.TraceSlots())
	}
	return before
}

// DeletedBelow returns the slot before which some voter is known here to have deleted bids.
func (l *Ledger) DeletedBelow() auction.Slot {
	m, _ := l.marks() // HasLapsed asks the others
	return m.Deleted
}

// HasLapsed asks the voters whether a slot's bids may have expired. It fails if some must answer, and do not.
func (l *Ledger) HasLapsed(ctx context.Context, slot auction.Slot) (bool, error) {
	heard, err := l.sound(ctx, spans{{slot, slot + 1}})
	switch {
	case err != nil:
		return false, err
	case slot < heard.marks().Deleted:
		return true, nil
	case len(heard.heard) < len(heard.voters(span{slot, slot + 1})):
		return false, errIncomplete
	}
	return false, nil
}

// learnHorizon is for a follower that still has records or old rows from its time as a voter.
func (l *Ledger) learnHorizon(ctx context.Context) {
	if !l.votes() && (l.book.Count() > 1 || l.earlier.Load().End > 0) {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		_, _ = l.book.Lookup(ctx, [][]byte{marks{}.sheet().key()}) // which stores it, or the next one does
	}
}

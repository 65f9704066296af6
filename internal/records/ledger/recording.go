package ledger

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/peer/rpc"
	"github.com/tollgate-relay/tollgate/internal/peer/transport"
	"github.com/tollgate-relay/tollgate/internal/records/replicated"
)

// bookSuffix names the book's folder, which lies beside the ledger's.
const bookSuffix = "-slots"

// recording is the part of a Ledger that keeps the slots' records.
type recording struct {
	book    book
	earlier atomic.Pointer[earlier]
	unsent  unsent
	losses  losses
	unseen  unseen
	// firstSlot had not gone on sale when this run began.
	firstSlot auction.Slot
	// settled and expirable are slots, before which no bid counts any more, and before which the book has each stored one.
	settled, expirable atomic.Uint64
	// behind is set until the book is seen to lack no older slot.
	behind atomic.Bool
}

func (l *Ledger) openBook() error {
	c, left := &l.config, new(earlier)
	l.firstSlot, l.unsent.notes = c.Closed()+openSlots, map[note]bool{}
	l.behind.Store(true)
	table := replicated.Config{
		Name: "slots' records", Dir: c.Dir + bookSuffix, Self: c.Self, Roster: c.Roster, Peers: c.Peers, Group: c.Group,
		Key: sheetKey, Merge: union, Index: l.book.index, Needless: l.book.hasExpired, Bulky: true, AwaitLull: c.AwaitLull, Logger: c.Logger,
		Writable: func() bool { return c.Store.Writable() || c.Store.Space().Free > lastTraceRoom },
		Options:  &pebble.Options{CacheSize: 8 << 20, MemTableSize: 4 << 20, MaxOpenFiles: 128},
	}
	opened, err := l.readClaim(earlierKey, left)
	if err == nil && !opened {
		// Were its new book taken for a lost one, an upgraded network would wait for every voter.
		table.Like = l.delivered
		left, err = l.findEarlier()
	}
	if err == nil {
		err = l.openUnseen()
	}
	if err != nil {
		return err
	}
	l.earlier.Store(left)
	if l.book.Table, err = replicated.Open(table); err != nil {
		return err
	}
	if !opened {
		if err := l.saveEarlier(left); err != nil {
			return errors.Join(err, l.book.Close())
		}
	}
	l.Retire(0) // a full disk deletes before the ledger opens
	factsCall.Handle(c.Peers, l.handleFacts)
	c.Peers.SetUrgency(rpc.Method(factsCall), transport.Background)
	return nil
}

// keepRecords does nothing at the height of an auction.
func (l *Ledger) keepRecords(ctx context.Context) {
	var loops sync.WaitGroup
	defer loops.Wait()
	loops.Go(func() { l.book.Run(ctx) })
	loops.Go(func() { l.keepClosing(ctx, l.recent, recentTurn) })
	loops.Go(func() { l.keepClosing(ctx, l.older, olderTurn) })
	loops.Go(func() { l.keepProving(ctx) })
	loops.Go(func() {
		for range wait.Every(ctx, closePoll) {
			l.config.AwaitLull(ctx)
			_ = l.sendNotes(ctx) // they stay for the next time
		}
	})
	var asked, warned auction.Slot
	for range wait.Every(ctx, closePoll) {
		closed := l.config.Closed()
		if closed/askSlots != asked {
			asked = closed / askSlots
			l.learnHorizon(ctx)
		}
		for more := true; more && ctx.Err() == nil; {
			l.config.AwaitLull(ctx)
			var err error
			if more, err = l.tend(ctx); err != nil && closed != warned && ctx.Err() == nil {
				warned = closed
				l.config.Logger.Warn("could not update the slots' records", "error", err)
			}
			more = more && err == nil
		}
	}
}

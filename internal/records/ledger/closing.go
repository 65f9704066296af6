package ledger

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Once a slot is settled, some voter closes it: it lists the slot's bids as a query would, and writes them
// down with the verdict. Any voter may, at any later time, since each keeps its bids until its own book has the slot.

const (
	// recentSlots are closed apart from older ones, so that neither waits for the other.
	recentSlots = 8
	// Voters take turns at gaps that stay as they are. One that is dead so costs a turn.
	recentTurn, olderTurn = time.Second, 2 * time.Second
	// closeRows is about how many rows are closed at once, and closeBytesPerSecond bounds what that draws from peers.
	closeRows           = 2000
	closeBytesPerSecond = 8 << 20
)

// IsSettled reports whether a slot may have been closed. A bid that is stored after that may not be in its record, so it must not count as a copy.
func (l *Ledger) IsSettled(slot auction.Slot) bool { return slot < l.settledBelow() }

// settledBelow never goes back, whatever the clock does.
func (l *Ledger) settledBelow() auction.Slot {
	for now := uint64(l.config.SettledBelow()); ; {
		if held := l.settled.Load(); held >= now || l.settled.CompareAndSwap(held, now) {
			return auction.Slot(max(held, now))
		}
	}
}

func (l *Ledger) recent() span {
	end := l.settledBelow()
	return span{end - min(end, recentSlots), end}
}

func (l *Ledger) older() span { return span{0, l.recent().First} }

// gapsIn returns the slots that this voter's book has yet to close.
func (l *Ledger) gapsIn(slots span) (spans, error) {
	closed, _, err := l.book.contents()
	return closed.gaps(slots.within(span{auction.Slot(l.book.horizon.Load()), lastSlot})), err
}

func (l *Ledger) votes() bool { return l.book.Roster().Votes(l.config.Self) }

func (l *Ledger) keepClosing(ctx context.Context, slots func() span, turn time.Duration) {
	var seen spans
	var since time.Time
	for now := range wait.Every(ctx, closePoll) {
		voters := l.book.Roster().AllVoters()
		// A copy that is being refilled would close again all that the others have.
		if !slices.Contains(voters, l.config.Self) || !l.book.IsSettled() {
			continue
		}
		gaps, err := l.gapsIn(slots())
		if err != nil || len(gaps) == 0 || !slices.Equal(gaps, seen) {
			seen, since = gaps, now // the wait of one poll lets the others' clocks settle the slot too
			continue
		}
		turns := gaps[len(gaps)-1].End + auction.Slot(max(now.Sub(since)-closePoll, 0)/turn)
		if voters[turns%auction.Slot(len(voters))] == l.config.Self {
			if err := l.closeAll(ctx, slots()); err != nil {
				l.config.Logger.Debug("could not record some slots yet", "error", err)
			}
		}
	}
}

// closeAll works down through the gaps in some slots, and passes over those that cannot be decided yet.
func (l *Ledger) closeAll(ctx context.Context, slots span) error {
	return l.closeGaps(ctx, slots, l.gapsIn)
}

func (l *Ledger) closeGaps(ctx context.Context, left span, gapsIn func(span) (spans, error)) (undecided error) {
	for width := auction.Slot(1); ctx.Err() == nil; {
		gaps, err := gapsIn(left)
		if err != nil || len(gaps) == 0 {
			return errors.Join(err, undecided)
		}
		next := gaps[len(gaps)-1]
		next.First = next.End - min(next.End-next.First, width*recentSlots)
		l.config.AwaitLull(ctx)
		rows, heard, listed, err := l.list(ctx, next, true)
		if err != nil {
			return err
		}
		var records [][]byte
		for _, part := range heard.parts(listed) {
			if verdict := heard.verdict(part.First); errors.Is(verdict, errIncomplete) {
				undecided = verdict
			} else {
				records = append(records, closingSheets(part, rows, verdict == nil)...)
			}
		}
		if len(records) == 0 {
			left.End = gaps[len(gaps)-1].First // the rest of a long gap would be listed in vain, at each turn
			continue
		} else if err := l.write(ctx, append(records, marks{Horizon: heard.marks().Horizon}.sheet().encode())); err != nil {
			return err
		}
		// Empty years go by in a few steps, and busy slots about as many at a time as one answer holds.
		if left.End = listed.First; len(rows) == 0 {
			width = min(width*64, 1<<32)
		} else {
			width = max(1, min((listed.End-listed.First)/recentSlots*auction.Slot(1+closeRows/2/len(rows)), 1<<32))
		}
	}
	return ctx.Err()
}

// list returns all the rows of the newest of some slots, and at least one of those. Final is for closing them.
func (l *Ledger) list(ctx context.Context, slots span, final bool) (rows []Row, heard *coverage, listed span, _ error) {
	q, drawn := Query{Kind: Received, Oldest: slots.First, Newest: slots.End - 1, Limit: closeRows, PastFirstSlot: true}, 0
	for more := true; more; {
		part, next, err := l.ask(ctx, request{Query: q, Final: final}, func(int) {})
		if err != nil {
			return nil, nil, listed, err
		} else if heard != nil && slices.ContainsFunc(append(heard.parts(listed), next.parts(listed)...), func(s span) bool {
			return !errors.Is(heard.verdict(s.First), next.verdict(s.First))
		}) {
			return nil, nil, listed, errIncomplete // a slot's parts must all prove the same
		}
		rows, heard, listed, drawn = append(rows, part.rows...), next, slots, drawn+part.drawn
		full := len(part.rows) > 0 && q.isFull(part.rows)
		if full {
			listed.First = part.rows[len(part.rows)-1].Key.Slot
		}
		if q, more = q.Rest(part.rows); full && !more {
			listed.First++
		}
	}
	// One answer has room for only so many stored bids, and the next has the rest.
	for _, part := range heard.parts(span{listed.First, listed.End - 1}) {
		if heard.any(func(h holding) bool { return h.Unread.has(part.First) }) {
			listed.First = part.End
		}
	}
	if len(rows) >= closeRows/4 && final {
		wait.For(ctx, time.Duration(drawn)*time.Second/closeBytesPerSecond)
	}
	return rows, heard, listed, nil
}

// AwaitRecords returns once this voter's book has the slots that are settled, or ctx ends. A backup then has them too.
func (l *Ledger) AwaitRecords(ctx context.Context) {
	for slots := l.recent(); l.votes(); {
		if gaps, _ := l.gapsIn(slots); len(gaps) == 0 || !wait.For(ctx, closePoll/5) {
			return
		}
	}
}

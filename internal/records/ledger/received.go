package ledger

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/repair"
	"github.com/tollgate-relay/tollgate/internal/payload/store"
)

// A voter answers from its book, and for slots that its book has yet to close, from its stored bids.

const (
	// openSlots is how far beyond the last closed slot the first one lies that has yet to go on sale.
	openSlots = 3
	// readBids is about how many stored bids one query may read.
	readBids = 8192
	// lateBids is how many it reads of closed slots. Those that the book lacks were never acknowledged.
	lateBids = 256
)

// repairedKey has the first slot and the voters of the roster under which repair last found that this relay's bids were all there.
var repairedKey = []byte("REPAIRED")

// received returns this relay's rows for a query, and what they prove. What only grows is read before the rows, and what may be lost after.
func (l *Ledger) received(q Query) (rows []Row, h holding, _ error) {
	round, earlier, hadAll := l.book.Round(), l.earlier.Load(), l.hasAllBids()
	lostBefore := l.lostSlots()
	unseenBefore, _ := l.unseenNow()
	closed, whole, err := l.book.contents()
	if err != nil {
		return nil, h, err
	}
	listed, err := l.listedSlots(earlier)
	if err != nil {
		return nil, h, err
	}
	h = l.holdingAsVoter()
	h.Closed, h.Whole = closed.within(q.slots()), whole.within(q.slots())
	rows, h.Unread, err = l.storedRows(q, closed, whole, listed)
	recorded, unread := l.book.find(q)
	old, unreadOld := l.earlierRows(q, earlier)
	gone, unknown := l.goneBelow()
	if err := errors.Join(err, unread, unreadOld, unknown); err != nil {
		return nil, h, err
	}
	if h.Marks, err = l.marks(); err != nil || l.book.Round() != round {
		return nil, h, errors.Join(err, errIncomplete)
	}
	// Old rows that went meanwhile are in the book, which was read first.
	if l.earlier.Load() != earlier {
		return l.received(q)
	}
	h.Unsure, h.Tenures, h.Wish = spansOf(span{0, gone}), l.tenuresIn(q.slots(), earlier, h.Marks), l.wish()
	if unseen, _ := l.unseenNow(); unseenBefore.Founding {
		h.Unread = spansOf(slices.Concat(h.Unread, unseenBefore.Slots)...) // it cannot say yet
	} else {
		h.Unsure = spansOf(slices.Concat(h.Unsure, unseenBefore.Slots, unseen.Slots)...)
	}
	if h.Lost = spansOf(append(lostBefore, l.lostSlots()...)...); !hadAll {
		h.PartialBelow = max(l.firstSlot, l.book.View().From)
		if l.isRefilling() {
			h.Lost = spansOf(append(h.Lost, span{0, h.PartialBelow})...)
		}
	}
	rows = merge(q, slices.Concat(recorded, old, newTo(slices.Concat(recorded, old), rows)))
	return rows, h, l.book.addFates(rows)
}

// newTo returns the rows that add a bid or an earlier time to some others. A row that is stored thus stays as its release wrote it.
func newTo(held, rows []Row) []Row {
	times := make(map[auction.Hash]int64, len(held))
	for _, row := range held {
		times[row.ID] = row.ReceivedMs
	}
	return slices.DeleteFunc(slices.Clone(rows), func(row Row) bool {
		at, known := times[row.ID]
		return known && at <= row.ReceivedMs
	})
}

// storedRows reads the bids that are in no other list. It stops at some thousands, and says which slots it has left unread.
func (l *Ledger) storedRows(q Query, closed, whole spans, listed span) (rows []Row, unread spans, _ error) {
	var refs []auction.Ref
	disk, gaps := l.config.Store, closed.gaps(q.slots())
	for _, s := range slices.Backward(gaps) {
		for _, part := range []span{s.within(span{listed.End, lastSlot}), s.within(listed), s.within(span{0, min(listed.First, listed.End)})} {
			if part.isEmpty() {
				continue
			} else if len(refs) >= readBids {
				unread = append(unread, part)
				continue
			}
			more, floor, err := l.refsIn(part, listed.has(part.First))
			if err != nil {
				return nil, nil, err
			}
			refs, unread = append(refs, more...), append(unread, span{part.First, floor})
		}
	}
	late, err := disk.Unlisted(q.Oldest, q.Newest, lateBids)
	if err != nil {
		return nil, nil, err
	}
	if len(late) == lateBids {
		unread = append(unread, closed.without(whole).within(span{q.Oldest, late[len(late)-1].Slot + 1})...)
	}
	refs = append(refs, slices.DeleteFunc(late, func(ref auction.Ref) bool { return gaps.has(ref.Slot) })...)
	rows, err = l.rowsOf(slices.DeleteFunc(refs, func(ref auction.Ref) bool { return !passes(q.BlockHash, ref.BlockHash) }))
	return slices.DeleteFunc(rows, func(row Row) bool { return !q.wants(&row) }), spansOf(unread...), err
}

// refsIn is complete from floor up. If an earlier release listed the slots, it leaves out the bids that it gave a row.
func (l *Ledger) refsIn(slots span, listed bool) (refs []auction.Ref, floor auction.Slot, err error) {
	if listed {
		if refs, err = l.config.Store.Unlisted(slots.First, slots.End-1, readBids); len(refs) < readBids {
			return refs, slots.First, err
		}
	}
	return l.config.Store.Refs(slots.First, slots.End-1, readBids)
}

// rowsOf passes over a bid that has just gone. The store tells of that as a deletion or a loss.
func (l *Ledger) rowsOf(refs []auction.Ref) (rows []Row, _ error) {
	for _, ref := range refs {
		record, err := l.config.Store.Record(ref)
		if errors.Is(err, store.ErrNotFound) {
			continue
		} else if err != nil {
			return nil, err
		}
		row, err := rowOf(record.Bid)
		if err != nil {
			return nil, err
		}
		row.ReceivedMs = record.ReceivedAt.UnixMilli()
		rows = append(rows, row)
	}
	return rows, nil
}

func (q Query) wants(row *Row) bool {
	return q.matches(row) && (q.After == nil || bytes.Compare(row.place(false), q.After.place(false)) < 0)
}

// hasAllBids reports whether this relay's store has every bid that it should, so that a quorum with it in meets every bid's holders.
// Its book must count too, since repair brings no bid that has expired, and only the book tells of those.
func (l *Ledger) hasAllBids() bool {
	if l.delivered.Counts() != nil || l.book.Counts() != nil {
		return false
	}
	view := l.delivered.View()
	claim := bigEndian(uint64(view.From)) // the same voters may come back after others have held bids
	for _, voter := range view.Roster.AllVoters() {
		claim = binary.BigEndian.AppendUint16(claim, uint16(voter))
	}
	held, err := l.table.claim(repairedKey)
	switch {
	case err == nil && bytes.Equal(held, claim):
		return true
	case view.Previous != nil || !l.isRepaired():
		return false
	}
	_ = l.table.setClaim(repairedKey, held, claim) // or else repair is asked again
	return true
}

func (l *Ledger) isRepaired() bool { return l.config.Repaired != nil && l.config.Repaired() }

func (l *Ledger) isRefilling() bool { return l.config.Refilling != nil && l.config.Refilling() }

// losses is what the ledger has seen of the damage that the store has found in this run.
type losses struct {
	mu    sync.Mutex
	times uint64
	slots span
}

// lostSlots are those of which the store may lack bids that it once had, until it is repaired.
func (l *Ledger) lostSlots() spans {
	disk, seen := l.config.Store, &l.losses
	seen.mu.Lock()
	defer seen.mu.Unlock()
	refilling, found := disk.WholeFrom() == repair.Refilling, disk.Losses()
	if found.Times != seen.times {
		seen.times, seen.slots = found.Times, span{found.First, min(found.Last, l.config.Closed()+openSlots-1) + 1}
	}
	if !seen.slots.isEmpty() && l.isRepaired() {
		seen.slots = span{}
	}
	if refilling && !isBounded(found) {
		return spansOf(seen.slots, span{0, max(l.firstSlot, disk.VouchesFrom())})
	}
	return spansOf(seen.slots)
}

// isBounded reports whether the store knows the slots that a refill is for, as after a power cut during a write.
func isBounded(found store.Losses) bool { return found.Times > 0 && !found.Unbounded }

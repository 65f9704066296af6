package ledger

import (
	"context"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
	"github.com/tollgate-relay/tollgate/internal/payload/store"
)

// Repair brings a new or refilled voter every bid that enough others have kept. So one voter's deletions
// take nothing from that voter's word, and a quorum's do. The marks' sheet therefore says who has deleted what.

// lapsedName is the entry that is no voter's.
var lapsedName = []byte{'L'}

// deletions are the entries of the marks' sheet. Each is a slot, stored inverted so that the highest stands.
type deletions struct {
	// by has the slot before which each voter has deleted bids.
	by map[roster.RelayID]auction.Slot
	// lapsed is the slot before which some bid is known to have been out of repair's reach.
	lapsed auction.Slot
	// anyone is the marks' Deleted. v0.7.0 raises only that.
	anyone auction.Slot
}

func deletionsIn(record []byte) deletions {
	s, _ := decodeSheet(record)
	d := deletions{by: map[roster.RelayID]auction.Slot{}, anyone: s.numbers[0]}
	for _, e := range s.entries {
		switch {
		case len(e.value) != 8:
		case slices.Equal(e.name, lapsedName):
			d.lapsed = ^slotIn(e.value)
		case len(e.name) == 2:
			d.by[roster.RelayID(binary.BigEndian.Uint16(e.name))] = ^slotIn(e.value)
		}
	}
	return d
}

func (d deletions) encode() []byte {
	s := marks{Deleted: d.anyone}.sheet()
	add := func(name []byte, before auction.Slot) {
		if before > 0 {
			s.entries = append(s.entries, entry{name, bigEndian(uint64(^before))})
		}
	}
	add(lapsedName, d.lapsed)
	for voter, before := range d.by {
		add(binary.BigEndian.AppendUint16(nil, uint16(voter)), before)
	}
	return s.encode()
}

// lapsedBelow returns the slot before which repair may have found too few voters that kept a bid.
func (d deletions) lapsedBelow(members *roster.Roster) auction.Slot {
	below, named := d.lapsed, d.lapsed
	for _, before := range d.by {
		kept := func(id roster.RelayID) bool { return d.by[id] < before }
		deleters := slices.DeleteFunc(slices.Collect(maps.Keys(d.by)), kept)
		// With one that has left, any two may have been too many for the roster of the time.
		if !members.IsQuorum(kept) || len(deleters) > 1 && slices.ContainsFunc(deleters, func(id roster.RelayID) bool { return !members.Votes(id) }) {
			below = max(below, before)
		}
		named = max(named, before)
	}
	if d.anyone > named {
		return d.anyone // nobody can tell how many deleted those
	}
	return below
}

// ownDeletions returns this voter's part of the marks, were it to delete the bids before a slot.
func (l *Ledger) ownDeletions(before auction.Slot) deletions {
	disk := l.config.Store
	before = max(before, disk.ExpiredBelow())
	lapsed := auction.Slot(max(disk.Bookmark(store.Missed), disk.Bookmark(store.Lapsed)))
	return deletions{by: map[roster.RelayID]auction.Slot{l.config.Self: before}, lapsed: lapsed, anyone: max(before, lapsed)}
}

// withOwnDeletions returns the marks' sheet as the book has it, and with what a full disk may have kept out of the book.
func (l *Ledger) withOwnDeletions(before auction.Slot) (held, all []byte, _ error) {
	held, err := l.book.Get(marks{}.sheet().key())
	if held == nil {
		held = marks{}.sheet().encode()
	}
	return held, union(held, l.ownDeletions(before).encode()), err
}

// Retire must come before the bids before a slot are deleted. Any voter that is then refilled from this one knows what it has missed.
func (l *Ledger) Retire(before auction.Slot) {
	if err := l.noteDeleted(before); err != nil {
		l.config.Logger.Debug("could not note a deletion yet", "before_slot", before, "error", err)
	}
}

func (l *Ledger) noteDeleted(before auction.Slot) error {
	held, all, err := l.withOwnDeletions(before)
	if err == nil && !slices.Equal(held, all) && l.votes() {
		return l.book.Absorb([][]byte{all})
	}
	return err
}

// tellDeletions has the other voters keep what a full disk cannot. Only the voter itself tells, so that no mark travels without its name.
func (l *Ledger) tellDeletions(ctx context.Context) error {
	if l.noteDeleted(0) == nil || !l.votes() {
		return nil
	}
	return l.write(ctx, [][]byte{l.ownDeletions(0).encode()})
}

// marks adds what a full disk may have kept out of the book.
func (l *Ledger) marks() (marks, error) {
	m, err := l.book.marks()
	m.Deleted = max(m.Deleted, l.ownDeletions(0).anyone)
	return m, err
}

// goneBelow returns the slot before which this store may lack bids for good, because some were deleted.
func (l *Ledger) goneBelow() (auction.Slot, error) {
	disk, view := l.config.Store, l.book.View()
	gone := max(disk.ExpiredBelow(), auction.Slot(disk.Bookmark(store.Missed)))
	// It has slots from here on at first hand. An earlier release may have noted what repair missed of the others.
	filled := max(min(disk.WholeFrom(), lastSlot-openSlots-1)+openSlots, view.From)
	if disk.Bookmark(store.MissedAt) == uint64(filled)+1 {
		return gone, nil
	}
	_, record, err := l.withOwnDeletions(0)
	d := deletionsIn(record)
	if err != nil || d.anyone <= gone && d.lapsed <= gone {
		return gone, err
	}
	// Disks that were wiped under earlier releases left no word of their deletions. Only the bids that repair brought speak against those.
	oldest, found, err := disk.NextSlot(0)
	if !found {
		oldest = lastSlot
	}
	return max(gone, min(filled, max(d.lapsedBelow(view.Roster), min(d.anyone, oldest)))), err
}

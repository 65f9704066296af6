package store

import (
	"errors"
	"maps"
	"math"
	"slices"
	"sync"
	"syscall"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// damage is what reads have found wrong with the disk.
type damage struct {
	mu sync.Mutex
	// unreadable has the slots of the packs whose reads fail. Their bids stay in the index,
	// since the fault may pass and they may be the last copies.
	unreadable map[uint64]auction.Slot
	// The slots from first to last have lost bids since they were last taken, if found is set.
	first, last auction.Slot
	found       bool
	losses      Losses
}

// Losses is what may have gone from the disk since it was opened.
type Losses struct {
	// Times counts the finds of damage, which all lie in the slots from First to Last.
	Times       uint64
	First, Last auction.Slot
	// Dropped counts those at which a valid bid was corrupt.
	Dropped uint64
	// Unbounded is set if a refill may also be for others, since the folder was in doubt or has abandoned bids.
	Unbounded bool
}

// Damaged receives a value after bids have been dropped as corrupt, or found unreadable.
// It is meant for one reader, which should have them copied back from other relays.
func (s *Store) Damaged() <-chan struct{} { return s.damaged }

// TakeDamage returns slots that include all that were damaged since the last call.
func (s *Store) TakeDamage() (first, last auction.Slot, found bool) {
	d := &s.damage
	d.mu.Lock()
	defer d.mu.Unlock()
	found, d.found = d.found, false
	return d.first, d.last, found
}

// HasNewDamage reports whether TakeDamage would find any.
func (s *Store) HasNewDamage() bool {
	d := &s.damage
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.found
}

// Losses returns them as of now.
func (s *Store) Losses() Losses {
	d := &s.damage
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.losses
}

// Doubt says that the disk may lack any bid that it once had.
func (s *Store) Doubt() {
	d := &s.damage
	d.mu.Lock()
	defer d.mu.Unlock()
	d.losses.Unbounded = true
}

func (s *Store) noteDamage(first, last auction.Slot) { s.noteFind(first, last, false) }

func (s *Store) noteFind(first, last auction.Slot, dropped bool) {
	s.damage.add(first, last, dropped)
	_ = s.ForgetKept() // SetWholeFrom tries again
	s.damaged.Raise()
}

func (d *damage) add(first, last auction.Slot, dropped bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if dropped {
		d.losses.Dropped++
	}
	if d.found {
		first, last = min(first, d.first), max(last, d.last)
	}
	d.first, d.last, d.found = first, last, true
	if d.losses.Times++; d.losses.Times == 1 || first < d.losses.First {
		d.losses.First = first
	}
	d.losses.Last = max(d.losses.Last, last)
}

func (s *Store) noteIndexDamage() {
	s.noteDamage(0, math.MaxUint64)
	_ = s.SetWholeFrom(refilling) // or repair records it, but this start may not get that far
}

// blamesFile reports whether a read failed for a reason that may last, and says nothing of the bytes.
func blamesFile(err error) bool {
	passing := errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM)
	return err != nil && !passing && !errors.Is(err, ErrCorrupt)
}

// reading runs use on a bid's pack. If a read fails, none of the pack's bids counts as a copy any more.
func (s *Store) reading(e *entry, use func(reader) error) error {
	slot, pack := e.Bid.Key.Slot, e.Place.Pack
	err := s.files.reading(slot, pack, use)
	if blamesFile(err) && s.damage.markUnreadable(e) {
		s.logger.Error("a pack cannot be read; its bids are to be restored from other relays", "slot", slot, "error", err)
		s.log.spoil(pack)
		s.noteDamage(slot, slot)
	}
	return err
}

func (d *damage) markUnreadable(e *entry) (isNew bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	_, marked := d.unreadable[e.Place.Pack]
	d.unreadable[e.Place.Pack] = e.Bid.Key.Slot
	return !marked
}

// markReadable clears the marks of a slot's packs, except some.
func (d *damage) markReadable(slot auction.Slot, except map[uint64]bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	maps.DeleteFunc(d.unreadable, func(pack uint64, of auction.Slot) bool { return of == slot && !except[pack] })
}

// UnreadableSlots returns those with a pack whose reads have failed, in order. Its bids count again once a Scrub has read it.
func (s *Store) UnreadableSlots() []auction.Slot {
	d := &s.damage
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Compact(slices.Sorted(maps.Values(d.unreadable)))
}

func (d *damage) isUnreadable(e *entry) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	_, marked := d.unreadable[e.Place.Pack]
	return marked
}

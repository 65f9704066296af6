package store

import (
	"sync"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// Cursor is the slot before which some work has seen every bid. It goes back when an earlier slot gains one.
type Cursor struct {
	mu sync.Mutex
	// reach is the lowest slot that has gained a bid during an Advance.
	at, reach auction.Slot
}

// cursors are those of one store.
type cursors struct {
	mu  sync.Mutex
	all []*Cursor
}

// NewCursor returns one at slot 0, which lasts as long as the store.
func (s *Store) NewCursor() *Cursor {
	s.cursors.mu.Lock()
	defer s.cursors.mu.Unlock()
	c := new(Cursor)
	s.cursors.all = append(s.cursors.all, c)
	return c
}

func (c *cursors) rewind(group []*put) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, cursor := range c.all {
		for _, p := range group {
			cursor.Rewind(p.entry.Bid.Key.Slot)
		}
	}
}

// At returns its slot.
func (c *Cursor) At() auction.Slot {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.at
}

// Rewind moves it back, if it is past a slot.
func (c *Cursor) Rewind(slot auction.Slot) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.at, c.reach = min(c.at, slot), min(c.reach, slot)
}

// Advance moves it as far as some work gets, but past no bid that came meanwhile. It is for one caller at a time.
func (c *Cursor) Advance(work func(from auction.Slot) (next auction.Slot)) {
	c.mu.Lock()
	from := c.at
	c.reach = ^auction.Slot(0)
	c.mu.Unlock()
	next := work(from)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.at = min(next, c.reach)
}

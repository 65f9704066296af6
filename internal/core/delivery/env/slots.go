package env

import (
	"maps"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/window"
)

// Slots is what a part remembers of each slot while that is in the window.
type Slots[T any] struct {
	// Known has only the slots that have been edited.
	Known  map[auction.Slot]T
	window *window.Window
	fresh  func() T
}

// NewSlots returns an empty table, whose entries fresh makes.
func NewSlots[T any](w *window.Window, fresh func() T) Slots[T] {
	return Slots[T]{Known: map[auction.Slot]T{}, window: w, fresh: fresh}
}

// Edit returns a slot's entry for changing. Changes to a slot that has left the window are lost.
func (s Slots[T]) Edit(slot auction.Slot) T {
	entry, known := s.Known[slot]
	if !known {
		if entry = s.fresh(); slot >= s.window.Oldest() {
			s.Known[slot] = entry
		}
	}
	return entry
}

// Forget drops the slots that have left the window.
func (s Slots[T]) Forget() {
	maps.DeleteFunc(s.Known, func(slot auction.Slot, _ T) bool { return slot < s.window.Oldest() })
}

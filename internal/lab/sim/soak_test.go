package sim

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// footprint counts the elements of every slice and map that a value can reach.
func footprint(v reflect.Value, seen map[uintptr]bool) (elements int) {
	switch v.Kind() {
	case reflect.Pointer:
		if !v.IsNil() && !seen[v.Pointer()] {
			seen[v.Pointer()] = true
			return footprint(v.Elem(), seen)
		}
	case reflect.Struct:
		for i := range v.NumField() {
			elements += footprint(v.Field(i), seen)
		}
	case reflect.Slice, reflect.Map:
		for _, element := range v.Seq2() {
			elements += 1 + footprint(element, seen)
		}
	default:
	}
	return elements
}

func TestStateStaysFlatOverManySlots(t *testing.T) {
	t.Parallel()
	s := shape{slotDuration: time.Second, linkPercent: 50, reorgRate: 0.5, junkRate: 0.2, mischiefRate: 0.5}
	s.regions = []region{{site: 0, voters: 3, followers: 1}, {site: 1, voters: 1}, {site: 2, voters: 1}}
	w := newWorld(s, newDice(1), Trace{})
	w.startAll()
	isBusy := func(r *relay) bool { return r.process.node.Status(r.process.clocks()).Tasks > 0 }
	// sizeAfter holds busy auctions up to a slot, and then quiet ones until those have left the window.
	// The search for a block that cannot be recorded may last ten slots more.
	next := auction.Slot(1)
	sizeAfter := func(last auction.Slot) (elements int) {
		for ; next <= last+5 || next <= last+15 && slices.ContainsFunc(w.relays, isBusy); next++ {
			if next <= last {
				w.planSlot(next)
			} else {
				w.open(next)
			}
			w.runUntil(w.slotStart(next))
		}
		require.False(t, slices.ContainsFunc(w.relays, isBusy), "a task never ends")
		for _, r := range w.relays {
			elements += footprint(reflect.ValueOf(r.process.node), map[uintptr]bool{})
		}
		return elements
	}
	// Some records fill only once, at a relay's first restart or change of seat, so the first slots say nothing of growth.
	early, late := sizeAfter(100), sizeAfter(190)
	require.Empty(t, w.violations)
	require.LessOrEqual(t, late, early+early/10)
}

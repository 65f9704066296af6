package aging

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/base/bubble"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

// freeFullDisks shortens retention at three full disks, two of which were refilled after the slot that it returns.
func freeFullDisks(t *testing.T, beforeRestart func(*voter, auction.Slot)) (*world, auction.Slot) {
	w := newWorld(t, 3) // with traces and no archive
	w.retention = 600 * slotTime
	w.restartInTurn(func(*voter) {})
	w.trade(8)
	slot := w.sold - 2
	for _, v := range w.voters[:2] {
		v.stop()
		v.folder = w.newFolder()
		v.start(false)
		w.settle()
	}
	w.trade(8)
	for _, v := range w.voters {
		v.full.Store(true)
		beforeRestart(v, slot)
		v.stop()
	}
	w.retention = 2 * slotTime
	for _, v := range w.voters {
		v.start(true)
	}
	w.pass(10 * slotTime)
	for _, v := range w.voters {
		v.full.Store(false)
	}
	w.pass(30 * slotTime)
	w.settle()
	return w, slot
}

func TestTracesOutlastTheBidsThatFullDisksGiveUp(t *testing.T) {
	bubble.Run(t, "three voters", func(t *testing.T) {
		w, slot := freeFullDisks(t, func(*voter, auction.Slot) {})
		require.NotEmpty(t, w.acked[slot])
		require.Greater(t, w.voters[2].store.ExpiredBelow(), slot)
		w.checkList(slot, true)
	})
}

func TestTracesOutlastTheBidsThatAreDeletedToLetARelayStart(t *testing.T) {
	bubble.Run(t, "three voters", func(t *testing.T) {
		w, slot := freeFullDisks(t, func(v *voter, slot auction.Slot) { require.NoError(t, v.store.Abandon(slot+1)) })
		require.NotEmpty(t, w.acked[slot])
		w.checkList(slot, true)
	})
}

package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tollgate-relay/tollgate/internal/core/auction"
	"github.com/tollgate-relay/tollgate/internal/core/membership"
	"github.com/tollgate-relay/tollgate/internal/core/node"
	"github.com/tollgate-relay/tollgate/internal/core/roster"
)

// Each test here has two runs that leave some relays with the same disks and nobody else in reach, and
// that have different right answers. So no rule is right in both: see journal/bugs/ on K15 and K16.

// diskOf is all that a relay finds as it boots.
type diskOf struct {
	Rosters []membership.Record
	Bids    int
}

func (w *world) disksOf(ids ...roster.RelayID) (disks []diskOf) {
	for _, r := range w.named(ids) {
		disks = append(disks, diskOf{r.disk.rosters, len(r.disk.bids) + len(r.disk.staged)})
	}
	return disks
}

// behind4 cuts relay 4 off, and then either changes the roster or has the other two voters lose power. It returns the length of relay 2's disk in between.
func behind4(t *testing.T, change bool) (w *world, backup int) {
	w = smallCoop(t)
	w.passSlots(2)
	w.partition(only(w.relays[4]), 9*w.slotDuration)
	w.passSlots(1)
	backup = len(w.relays[2].disk.log)
	if change {
		w.installAt(w.successor(1, 2, 4), 0, 1, 2)
	} else {
		w.killAll(only(w.relays[0]))
		w.stop(w.relays[2], powerLoss, 8*w.slotDuration+ms)
	}
	w.passSlots(8)
	require.Equal(t, change, len(w.rosters.epochs) > 1)
	w.partition(only(w.relays[2], w.relays[4]), never)
	w.relays[2].installed = w.rosters.epochs[0].File
	return w, backup
}

func TestASnapshotFromBeforeAChangeLooksLikeAPowerLoss(t *testing.T) {
	mustRefuse, backup := behind4(t, true)
	mustRefuse.stopAndKeep(mustRefuse.relays[2], snapshot, backup, ms)
	mustServe, _ := behind4(t, false)
	require.Equal(t, mustServe.disksOf(2, 4), mustRefuse.disksOf(2, 4))
	require.True(t, mustServe.servesFirstRoster(mustServe.relays[2]))
}

func TestAWrongWaiverLooksLikeARightOne(t *testing.T) {
	mustRefuse, _ := behind4(t, true)
	mustServe, _ := behind4(t, false)
	for _, w := range []*world{mustRefuse, mustServe} {
		w.runFor(2 * ms)
		w.rebuild(w.relays[2], ms)
	}
	require.Equal(t, mustServe.disksOf(2, 4), mustRefuse.disksOf(2, 4))
	mustServe.passSlots(1)
	mustServe.relays[4].process.step(node.Waived{Gone: []roster.RelayID{0}})
	require.True(t, mustServe.servesFirstRoster(mustServe.relays[2]))
}

func TestAPowerLossInAnAuctionLooksLikeSnapshotsThatLackItsBids(t *testing.T) {
	var key auction.Key
	mayServe, mustRefuse := smallCoop(t), smallCoop(t)
	for _, w := range []*world{mayServe, mustRefuse} {
		w.holdSlots(2)
		key = w.open(w.slotOnSale(w.now))
		w.runFor(200 * ms)
	}
	backups := map[*relay]int{}
	for _, r := range mustRefuse.list((*relay).up) {
		backups[r] = len(r.disk.log)
	}
	b := mustRefuse.newBid(key, 1, 1)
	mustRefuse.offer(b, mustRefuse.relays[0])
	mustRefuse.runWhile(func() bool { return !b.acked() && b.refusal == nil })
	require.True(t, b.acked())
	for _, r := range mustRefuse.list((*relay).up) {
		mustRefuse.stopAndKeep(r, snapshot, backups[r], ms)
		mayServe.stop(mayServe.relays[r.ID], powerLoss, ms)
	}
	require.Equal(t, mayServe.disksOf(0, 2, 4), mustRefuse.disksOf(0, 2, 4))
	mustRefuse.runUntil(mustRefuse.slotStart(key.Slot))
	require.Equal(t, auction.Unavailable, codeOf(story{mustRefuse, t}.header(mustRefuse.relays[0], key)))
}

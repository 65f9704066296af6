package load

import (
	"context"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
	"github.com/tollgate-relay/tollgate/internal/chain/eth"
	"github.com/tollgate-relay/tollgate/internal/core/auction"
)

func latest(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// waitUntil reports whether the group finished before the deadline.
func waitUntil(ctx context.Context, group *sync.WaitGroup, deadline time.Time) bool {
	waiting, finished := context.WithCancel(ctx)
	defer finished()
	go func() {
		group.Wait()
		finished()
	}()
	return !wait.Until(waiting, deadline) && ctx.Err() == nil
}

// retryPause is the wait before dialling a relay again.
const retryPause = 100 * time.Millisecond

// Heavy work stops calmAhead before a burst. It goes on calmAfter the burst,
// when the bids have settled and the payload is delivered.
const (
	calmAhead = 150 * time.Millisecond
	calmAfter = 1500 * time.Millisecond
)

// waitForCalm returns once no burst is near, since the load may share its
// machine with the relays that it measures. At least a third of every slot
// counts as calm, however long the burst. Work that a slot needs does not wait
// for that slot's own burst, or a later one; pass 0 for other work.
func waitForCalm(ctx context.Context, network *eth.Network, settings *Traffic, neededBy auction.Slot) {
	burstStart, _ := settings.BurstSpan()
	slot := network.SlotDuration
	aftermath := min(calmAfter, slot/6)
	busy := min(calmAhead+settings.Burst.Duration()+aftermath, slot*2/3)
	elapsed := time.Since(network.GenesisTime.Add(burstStart - calmAhead))
	// Slot 0 has no auction.
	if elapsed >= slot && (neededBy == 0 || auction.Slot(elapsed/slot) < neededBy) {
		wait.For(ctx, busy-elapsed%slot)
	}
}

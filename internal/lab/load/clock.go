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
func waitForCalm(ctx context.Context, network *eth.Network, config *Config, neededBy auction.Slot) {
	now, length := time.Now(), network.SlotDuration
	// Only the last burst to end, and the next, can be near. Slot 0 has no auction.
	latestEnded := network.SlotAt(now.Add(-config.Traffic.BurstEnd.Duration()))
	for slot := max(latestEnded, 1); slot <= latestEnded+1 && (neededBy == 0 || slot < neededBy); slot++ {
		start, end := config.burst(slot)
		from := network.SlotStart(slot).Add(start - calmAhead)
		if busy := min(calmAhead+end-start+min(calmAfter, length/6), length*2/3); !now.Before(from) {
			wait.Until(ctx, from.Add(busy))
		}
	}
}

package load

import (
	"context"
	"runtime"
	"runtime/debug"
	"sync"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/wait"
)

const (
	// collectAhead is how long before a burst the last collection starts.
	collectAhead = 400 * time.Millisecond
	// burstGarbage is how far memory may grow in a burst before it is collected anyway.
	burstGarbage = 1 << 30
)

// collectorPaused guards settings that belong to the whole process.
var collectorPaused sync.Mutex

// pauseCollector keeps garbage collection out of a burst. The load's heap is
// small and its payloads large, so it would otherwise collect every few tens of
// milliseconds, and each pause would count against the relays.
func pauseCollector(ctx context.Context, burstStart, burstEnd time.Time) {
	if !wait.Until(ctx, burstStart.Add(-collectAhead)) || !collectorPaused.TryLock() {
		return
	}
	defer collectorPaused.Unlock()
	runtime.GC()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	limit := debug.SetMemoryLimit(-1)
	debug.SetMemoryLimit(min(limit, int64(memory.Sys-memory.HeapIdle)+burstGarbage))
	defer debug.SetMemoryLimit(limit)
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	wait.Until(ctx, burstEnd.Add(settleTime))
}

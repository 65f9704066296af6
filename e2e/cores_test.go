package e2e

import (
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"
)

// Tests reserve cores, so that networks which run side by side do not slow each other.
// A quiet network uses about a quarter of one, and several times that under the race detector.
const quietCores, checkedCores, busyCores = 1, 3, 4

var (
	// Two cores count as four, so that they run one busy network or four quiet ones.
	allCores  = int64(min(2*runtime.GOMAXPROCS(0), max(runtime.GOMAXPROCS(0)+1, busyCores)))
	freeCores = semaphore.NewWeighted(allCores)
	reserved  sync.Map
	starting  = make(chan struct{}, max(runtime.GOMAXPROCS(0)/2, 1))
)

// sideBySide is t.Parallel for a test that has no load and no blobs.
func sideBySide(t *testing.T) {
	if *raceRelays {
		reserve(t, checkedCores)
	} else {
		reserve(t, quietCores)
	}
}

// reserve waits until so many cores are free. Only a test's first call counts.
func reserve(t *testing.T, cores int64) {
	if _, already := reserved.LoadOrStore(t, true); already {
		return
	}
	t.Parallel()
	if cores < busyCores {
		time.Sleep(100 * time.Millisecond) // busy tests take longest, so they queue first
	}
	cores, asked := min(cores, allCores), time.Now()
	require.NoError(t, freeCores.Acquire(t.Context(), cores))
	t.Cleanup(func() { freeCores.Release(cores) })
	t.Logf("waited %.0f s for %d cores", time.Since(asked).Seconds(), cores)
}

// awaitTurnToStart spaces networks' starts. Each fills two cores for a second, and two at once would hold up another test's restart.
func awaitTurnToStart() {
	starting <- struct{}{}
	time.AfterFunc(1500*time.Millisecond, func() { <-starting })
}

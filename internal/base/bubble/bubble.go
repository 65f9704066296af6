// Package bubble runs tests of clients and servers on synctest's clock, which moves only when all of them wait.
// No pause of the machine can then trip a timeout. A real socket would stop that clock, so the network is in memory.
//
// The clock also stops while a goroutine waits for a mutex or a sync.Once, so their holder must not wait for time to pass.
package bubble

import (
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tollgate-relay/tollgate/internal/base/testbuild"
)

// year is when a test runs: after the genesis of the tests' chains, and before any real clock.
const year = 2025

// oneAtATime keeps bubbles from sharing what is in a sync.Pool.
var oneAtATime sync.Mutex

// Test is synctest.Test, with time at the end for closed servers' timers to run out.
//
// Don't call it in a parallel test. Pebble and zstd pool channels, and to use one outside its bubble is fatal.
func Test(t *testing.T, test func(*testing.T)) {
	t.Helper()
	oneAtATime.Lock()
	defer oneAtATime.Unlock()
	defer runtime.GC()
	defer runtime.GC() // two empty every pool
	if testbuild.Race() {
		// Go 1.26's race detector crashes if two threads fire a fake clock's overdue timers at once.
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	}
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(time.Date(year, time.January, 1, 0, 0, 0, 0, time.UTC)))
		t.Cleanup(func() { time.Sleep(time.Minute) })
		test(t)
	})
}

// Run is Test as a subtest.
func Run(t *testing.T, name string, test func(*testing.T)) {
	t.Helper()
	t.Run(name, func(t *testing.T) { Test(t, test) })
}

// Inside reports whether the caller is on synctest's clock.
func Inside() bool { return time.Now().Year() <= year }

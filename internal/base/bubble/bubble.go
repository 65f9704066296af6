// Package bubble runs tests of clients and servers on synctest's clock, which moves only when all of them wait.
// No pause of the machine can then trip a timeout. A real socket would stop that clock, so the network is in memory.
//
// The clock also stops while a goroutine waits for a mutex or a sync.Once, so their holder must not wait for time to pass.
package bubble

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"
)

// year is when a test runs: after the genesis of the tests' chains, and before any real clock.
const year = 2025

// Test is synctest.Test, with time at the end for closed servers' timers to run out.
func Test(t *testing.T, test func(*testing.T)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(time.Date(year, time.January, 1, 0, 0, 0, 0, time.UTC)))
		t.Cleanup(func() { time.Sleep(time.Minute) })
		test(t)
	})
}

// Run is Test as a parallel subtest.
func Run(t *testing.T, name string, test func(*testing.T)) {
	t.Helper()
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		Test(t, test)
	})
}

// Alone is Test for code that pools things with channels in them, such as zstd's decoders. To use those
// outside their bubble is fatal, so no other test may run meanwhile, and the pools are emptied after.
func Alone(t *testing.T, test func(*testing.T)) {
	t.Helper()
	t.Chdir(".") // which panics in a parallel test
	defer runtime.GC()
	defer runtime.GC() // a pool's content outlasts one
	Test(t, test)
}

// Inside reports whether the caller is on synctest's clock.
func Inside() bool { return time.Now().Year() <= year }

// Package heap sets up the process's memory.
package heap

import (
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	softLimit = 400 << 20
	// hugeBytes is well under the limit, since the kernel may fill gaps in huge pages that Go counts as given back.
	hugeBytes = 256 << 20
	// warmAhead is about what a small network's first burst adds to the heap.
	warmAhead = 16 << 20
	// startUp is how long a new process has more urgent work.
	startUp = 3 * time.Second
)

var started = time.Now()

// Limit has the collector work harder as the process nears 512 MB, unless GOMEMLIMIT sets another limit.
func Limit() {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(softLimit)
	}
}

// PreferHugePages spares a busy heap most of its page faults and misses in the TLB. Call it once, early.
func PreferHugePages() { adviseNext(hugeBytes) }

// Warm has the kernel back the pages that the heap will grow into next, if PreferHugePages was called. Call it when all is calm.
// On a VM the first touch of a huge page can take milliseconds, which a burst's goroutines would spend with locks held.
func Warm() {
	if time.Since(started) < startUp {
		return
	}
	sizes := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	metrics.Read(sizes)
	populate(sizes[0].Value.Uint64() + sizes[1].Value.Uint64() + warmAhead)
}

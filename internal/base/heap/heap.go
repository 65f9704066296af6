// Package heap sets up the process's memory.
package heap

import (
	"os"
	"runtime/debug"
)

const (
	softLimit = 400 << 20
	// hugeBytes is well under the limit, since the kernel may fill gaps in huge pages that Go counts as given back.
	hugeBytes = 256 << 20
)

// Limit has the collector work harder as the process nears 512 MB, unless GOMEMLIMIT sets another limit.
func Limit() {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(softLimit)
	}
}

// PreferHugePages spares a busy heap most of its page faults and misses in the TLB. Call it once, early.
func PreferHugePages() { adviseNext(hugeBytes) }

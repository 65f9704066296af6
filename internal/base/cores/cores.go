// Package cores keeps heavy work from delaying a relay's short, urgent tasks.
//
// While every one of Go's threads is busy, it looks at the network only every
// 10 ms, and then queues the work that it finds. With threads to spare, one waits
// on the network, and the kernel gives it a core as soon as it wakes.
package cores

import (
	"os"
	"runtime"
)

const (
	spareThreads = 4
	// enough is the cores that a relay needs to itself.
	enough = 2
)

var (
	count  = runtime.GOMAXPROCS(0)
	shared bool
)

// Count is how many cores the process has. Heavy work is split that many ways at most.
func Count() int { return count }

// Shared reports whether this process's idle time is another relay's, and so not to be spent.
func Shared() bool { return shared }

// Claim takes this relay's share of a machine that runs so many relays. Call it before
// any other function here. An operator who sets GOMAXPROCS has rationed the cores already.
func Claim(relays int) {
	if shared = os.Getenv("GOMAXPROCS") != ""; shared {
		return
	}
	var threads int
	count, threads, shared = share(count, runtime.NumCPU(), relays)
	runtime.GOMAXPROCS(threads)
}

// share divides a machine's cores, of which a container may allow a relay fewer.
func share(allowed, machine, relays int) (cores, threads int, shared bool) {
	if relays > 1 && machine < enough*relays {
		return min(allowed, enough), min(allowed, enough), true
	}
	cores = min(allowed, machine/relays)
	return cores, cores + spareThreads, false
}

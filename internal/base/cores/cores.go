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

const spareThreads = 4

var (
	count  = runtime.GOMAXPROCS(0)
	shared = os.Getenv("GOMAXPROCS") != ""
)

// Count is how many cores the process has. Heavy work is split that many ways at most.
func Count() int { return count }

// Shared reports whether the operator has rationed this process with GOMAXPROCS.
// Its idle time is then taken to be another process's, and not to be spent.
func Shared() bool { return shared }

// AddSpareThreads runs more threads than there are cores, unless those are shared.
func AddSpareThreads() {
	if !shared {
		runtime.GOMAXPROCS(count + spareThreads)
	}
}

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

var count = runtime.GOMAXPROCS(0)

// Count is how many cores the process has. Heavy work is split that many ways at most.
func Count() int { return count }

// AddSpareThreads runs more threads than there are cores, unless GOMAXPROCS sets the number.
func AddSpareThreads() {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(count + spareThreads)
	}
}

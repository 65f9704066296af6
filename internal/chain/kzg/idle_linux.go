package kzg

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// inIdleTime starts work on a thread with a nice value. hurry gives that
// the process's priority again, if the system lets this user raise one.
func inIdleTime(nice int, work func()) (hurry func()) {
	const kernelBias = 20
	started := make(chan func())
	go func() {
		runtime.LockOSThread() // for good, so that the thread ends with the work
		thread := unix.Gettid()
		biased, _ := unix.Getpriority(unix.PRIO_PROCESS, thread) // a thread can always ask about itself
		_ = unix.Setpriority(unix.PRIO_PROCESS, thread, nice)
		started <- func() { _ = unix.Setpriority(unix.PRIO_PROCESS, thread, kernelBias-biased) }
		work()
	}()
	return <-started
}

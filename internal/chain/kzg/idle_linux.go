package kzg

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// mayHurry reports whether the system lets this user raise a thread's priority.
func mayHurry() bool {
	may := make(chan bool)
	go func() {
		runtime.LockOSThread() // for good, so that the thread ends here
		thread := unix.Gettid()
		may <- unix.Setpriority(unix.PRIO_PROCESS, thread, niceOf(thread)-1) == nil
	}()
	return <-may
}

func niceOf(thread int) int {
	const kernelBias = 20
	biased, _ := unix.Getpriority(unix.PRIO_PROCESS, thread) // a thread can always ask about itself
	return kernelBias - biased
}

// inIdleTime starts work on a thread with a nice value. hurry gives that
// the process's priority again, if the system lets this user raise one.
func inIdleTime(nice int, work func()) (hurry func()) {
	started := make(chan func())
	go func() {
		runtime.LockOSThread() // for good, so that the thread ends with the work
		thread := unix.Gettid()
		usual := niceOf(thread)
		_ = unix.Setpriority(unix.PRIO_PROCESS, thread, nice)
		started <- func() { _ = unix.Setpriority(unix.PRIO_PROCESS, thread, usual) }
		work()
	}()
	return <-started
}

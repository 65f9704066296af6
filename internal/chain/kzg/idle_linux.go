package kzg

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// inIdleTime starts work on a thread with a nice value.
func inIdleTime(nice int, work func()) {
	go func() {
		runtime.LockOSThread() // for good, so that the thread ends with the work
		_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), nice)
		work()
	}()
}

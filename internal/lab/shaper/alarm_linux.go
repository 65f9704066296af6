package shaper

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// alarm is a timerfd. Go's own timers wake an idle process up to a millisecond late.
type alarm struct {
	file *os.File
	raw  syscall.RawConn
}

func newAlarm() (*alarm, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	file := os.NewFile(uintptr(fd), "alarm")
	raw, err := file.SyscallConn()
	return &alarm{file, raw}, err
}

// set replaces any earlier setting. It can fail only once the alarm is closed.
func (a *alarm) set(wait time.Duration) {
	_ = a.raw.Control(func(fd uintptr) {
		_ = unix.TimerfdSettime(int(fd), 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(wait))}, nil)
	})
}

// wait returns true when the alarm rings, and false once it is closed.
func (a *alarm) wait() bool {
	return a.raw.Read(func(fd uintptr) (rang bool) {
		// A read that Go's scheduler is told of wakes its monitor thread.
		var rings uint64
		_, _, errno := unix.RawSyscall(unix.SYS_READ, fd, uintptr(unsafe.Pointer(&rings)), unsafe.Sizeof(rings)) //nolint:gosec // for the kernel
		return errno != unix.EAGAIN
	}) == nil
}

func (a *alarm) close() error { return a.file.Close() }

package shaper

import (
	"os"
	"syscall"
	"time"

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

// each calls ring whenever the alarm rings, and perhaps at other times, until it is closed.
// Go's poller reports each ring by itself, so the count of rings is never read.
func (a *alarm) each(ring func()) {
	_ = a.raw.Read(func(uintptr) (done bool) {
		ring()
		return false
	})
}

func (a *alarm) close() error { return a.file.Close() }

package devnet

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// childAttributes has the kernel kill a relay when the devnet dies, however it
// dies, and leaves Ctrl-C for the devnet to handle.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// giveWay puts the calling thread and its children behind the devnet's other threads. It cannot be undone.
func giveWay() {
	const niceness = 7
	if own, err := unix.Getpriority(unix.PRIO_PROCESS, 0); err == nil {
		_ = unix.Setpriority(unix.PRIO_PROCESS, 0, 20-own+niceness) // anybody may lower it
	}
}

// slackenTimers lets the short sleeps of the calling thread's children run a little over. A Go
// runtime's monitor naps for 20 µs at a time, and dozens of them would keep cores busy with that.
// On crowded cores a wake-up waits milliseconds for its turn anyway.
func slackenTimers(crowded bool) {
	slack := 400 * time.Microsecond
	if crowded {
		slack = 2 * time.Millisecond
	}
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack), 0, 0, 0) // only saves CPU
}

// confine leaves the calling thread and its children the first few of its cores, or with 0 all of them.
func confine(cores int) error {
	if cores == 0 {
		return nil
	}
	var own, kept unix.CPUSet
	if err := unix.SchedGetaffinity(0, &own); err != nil {
		return err
	}
	for core := 0; kept.Count() < min(cores, own.Count()); core++ {
		if own.IsSet(core) {
			kept.Set(core)
		}
	}
	return unix.SchedSetaffinity(0, &kept)
}

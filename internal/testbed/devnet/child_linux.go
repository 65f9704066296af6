package devnet

import "syscall"

// childAttributes has the kernel kill a relay when the devnet dies, however it
// dies, and leaves Ctrl-C for the devnet to handle.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

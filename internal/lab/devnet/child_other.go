//go:build !linux

package devnet

import "syscall"

// childAttributes leaves a relay in the devnet's process group, since only
// Linux can tie a child's life to its parent's.
func childAttributes() *syscall.SysProcAttr { return nil }

func slackenTimers(bool) {}

func giveWay() {}

func confine(int) error { return nil }

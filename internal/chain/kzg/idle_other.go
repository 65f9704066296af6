//go:build !linux

package kzg

// inIdleTime runs work at the usual priority, since only Linux gives a thread its own.
func inIdleTime(_ int, work func()) { go work() }

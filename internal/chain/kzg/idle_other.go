//go:build !linux

package kzg

// inIdleTime starts work. Only Linux gives each thread a priority of its own.
func inIdleTime(_ int, work func()) (hurry func()) {
	go work()
	return func() {}
}

func mayHurry() bool { return false }

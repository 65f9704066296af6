//go:build !amd64

package hashes

func sha256InLanes(int, Job) bool { return false }

// WideKeccak is nil on this processor.
func WideKeccak() func(words []uint64) { return nil }

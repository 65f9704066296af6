//go:build !linux

package heap

func adviseNext(int) {}

func populateNext(uint64) bool { return false }

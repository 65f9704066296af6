//go:build !linux

package heap

func adviseNext(int) {}

func populate(uint64) {}

//go:build !linux

package heap

func adviseNext(int) {}

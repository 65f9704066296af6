package heap

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// adviseNext asks for huge pages for the next bytes of the heap, which Go never does.
// It grows the heap by a block that is never touched, which Go then reuses before any higher address.
func adviseNext(bytes int) {
	_ = unix.Madvise(make([]byte, bytes), unix.MADV_HUGEPAGE) // only advice
	debug.FreeOSMemory()
}

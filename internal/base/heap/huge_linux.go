package heap

import (
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// blockBytes is small because Go clears all of a block if any of it has been used.
const blockBytes = 4 << 20

// adviseNext asks for huge pages for the next bytes of the heap, which Go never does.
// It grows the heap by blocks that are never touched, which Go then reuses before any higher address.
func adviseNext(bytes int) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	blocks := make([][]byte, bytes/blockBytes)
	for i := range blocks {
		blocks[i] = make([]byte, blockBytes)
		_ = unix.Madvise(blocks[i], unix.MADV_HUGEPAGE) // only advice
	}
	runtime.KeepAlive(blocks)
	debug.FreeOSMemory()
}

package heap

import (
	"reflect"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

// blockBytes is small because Go clears all of a block if any of it has been used.
const blockBytes = 4 << 20

// advised has the addresses of the blocks, of which the first few have been populated.
var advised struct {
	sync.Mutex
	starts    []uintptr
	populated int
}

// adviseNext asks for huge pages for the next bytes of the heap, which Go never does.
// It grows the heap by blocks that are never touched, which Go then reuses before any higher address.
func adviseNext(bytes int) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	blocks := make([][]byte, bytes/blockBytes)
	for i := range blocks {
		blocks[i] = make([]byte, blockBytes)
		_ = unix.Madvise(blocks[i], unix.MADV_HUGEPAGE) // only advice
		advised.starts = append(advised.starts, reflect.ValueOf(blocks[i]).Pointer())
	}
	slices.Sort(advised.starts)
	runtime.KeepAlive(blocks)
	debug.FreeOSMemory()
}

// populate backs the first bytes of the blocks, and changes none of them. It does each block once, so Go may give it back.
func populate(bytes uint64) {
	advised.Lock()
	defer advised.Unlock()
	for ; advised.populated < len(advised.starts) && bytes > blockBytes*uint64(advised.populated); advised.populated++ { //nolint:gosec // not negative
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, advised.starts[advised.populated], blockBytes, unix.MADV_POPULATE_WRITE) // from Linux 5.14 on
	}
}

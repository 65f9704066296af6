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
const blockBytes, pageBytes = 4 << 20, 2 << 20

// advised has the addresses of the blocks, and how many of their bytes have been populated.
var advised struct {
	sync.Mutex
	starts    []uintptr
	populated uint64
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

// populateNext backs one more huge page, unless the first bytes of the blocks have all been. It changes
// no byte, and does each page once, so that Go can give it back.
func populateNext(bytes uint64) (did bool) {
	advised.Lock()
	defer advised.Unlock()
	block, offset := advised.populated/blockBytes, advised.populated%blockBytes
	if advised.populated >= bytes || block >= uint64(len(advised.starts)) {
		return false
	}
	advised.populated += pageBytes
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, advised.starts[block]+uintptr(offset), pageBytes, unix.MADV_POPULATE_WRITE) // from Linux 5.14 on
	return true
}

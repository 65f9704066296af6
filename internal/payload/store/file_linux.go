package store

import (
	"runtime"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// bypassCache has writes go straight to the disk, where the file system allows that. Most
// payloads are never read again, so copying them into the page cache would be wasted.
func bypassCache(file vfs.File) {
	var stat unix.Statx_t
	fd := file.Fd()
	if fd == vfs.InvalidFd || unix.Statx(int(fd), "", unix.AT_EMPTY_PATH, unix.STATX_DIOALIGN, &stat) != nil {
		return
	}
	if max(stat.Dio_mem_align, stat.Dio_offset_align) <= blockSize {
		_, _ = unix.FcntlInt(fd, unix.F_SETFL, unix.O_DIRECT)
	}
}

// hugePage returns a buffer that lasts as long as its owner, or nil. The disk reads it as one
// segment and not as hundreds, which lets it take a third more (journal/one-launch.md).
func hugePage(owner *appender) []byte {
	memory, err := unix.Mmap(-1, 0, 2*bufferSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return nil
	}
	runtime.AddCleanup(owner, func(memory []byte) { _ = unix.Munmap(memory) }, memory)
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE) // only advice
	return aligned(memory, bufferSize)
}

// evict drops a file from the page cache, which may hold bytes whose sync has failed.
func evict(file vfs.File) {
	if fd := file.Fd(); fd != vfs.InvalidFd {
		_ = unix.Fadvise(int(fd), 0, 0, unix.FADV_DONTNEED) // only advice
	}
}
